package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
)

// secrecy encrypts the file under a key that is only in this process's memory, since its blocks outlive the
// process. The store's checksums catch damage, so nothing is added to a chunk.
type secrecy struct {
	block  cipher.Block
	sealed []byte // belongs to the goroutine that writes

	mu     sync.Mutex
	writes uint64
	latest map[int64]uint64 // the number of the last write, for each of the store's slots
}

func newSecrecy() *secrecy {
	key := make([]byte, 32)
	rand.Read(key)
	block, _ := aes.NewCipher(key) // only a key of another size fails
	return &secrecy{block: block, latest: map[int64]uint64{}}
}

// seal returns what to write at an offset. That lasts until the next call.
func (s *secrecy) seal(offset int64, plain []byte) []byte {
	s.mu.Lock()
	s.writes++
	s.latest[offset] = s.writes
	s.mu.Unlock()
	s.sealed = slices.Grow(s.sealed[:0], len(plain))[:len(plain)]
	s.stream(offset).XORKeyStream(s.sealed, plain)
	return s.sealed
}

// open decrypts in place what was read from an offset.
func (s *secrecy) open(offset int64, bytes []byte) { s.stream(offset).XORKeyStream(bytes, bytes) }

// stream differs for each write, because a disk may keep a slot's earlier contents too.
func (s *secrecy) stream(offset int64) cipher.Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	var start [aes.BlockSize]byte
	binary.BigEndian.PutUint64(start[:], s.latest[offset])
	return cipher.NewCTR(s.block, start[:])
}
