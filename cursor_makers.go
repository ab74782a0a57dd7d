package baton

import (
	"encoding/binary"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file has the part of a cursor that names earlier holders, so that no gateway resumes an answer in
// which a machine that computes wrongly took part. The fields before it are whole words, and it is not.

const (
	makerCountBytes = 2
	maxCursorMakers = 4 * model.MaxStages // more than any generation remembers
)

func appendMakers(raw []byte, makers wire.Makers) []byte {
	if len(makers) == 0 {
		return raw
	}
	for _, maker := range makers {
		raw = binary.LittleEndian.AppendUint32(raw, maker)
	}
	return binary.LittleEndian.AppendUint16(raw, uint16(len(makers)))
}

// cutMakers returns a cursor's makers and the size of the fields before them, which is below headBytes if it is malformed.
func cutMakers(raw []byte) (size int, makers wire.Makers) {
	end := len(raw) - checkBytes - signatureBytes
	if (end-headBytes)%4 != makerCountBytes {
		return end, nil
	}
	end -= makerCountBytes
	count := int(binary.LittleEndian.Uint16(raw[end:]))
	if size = end - 4*count; size < headBytes || count > maxCursorMakers {
		return 0, nil
	}
	for at := size; at < end; at += 4 {
		makers = append(makers, binary.LittleEndian.Uint32(raw[at:]))
	}
	return size, makers
}
