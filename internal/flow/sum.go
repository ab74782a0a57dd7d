package flow

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Extend returns the checksum of a log after more bytes. That of an empty log is 0.
func Extend(sum uint32, more []byte) uint32 {
	if len(more) >= minFolded {
		sum, more = extendByFolding(sum, more)
	}
	return crc32.Update(sum, castagnoli, more)
}

// minFolded is the size from which folding is the quicker way.
const minFolded = 1024
