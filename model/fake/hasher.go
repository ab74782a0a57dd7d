package fake

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

type digest = [sha256.Size]byte

// savedHash is a hash that can show its inner state, as crypto/sha256's is documented to.
type savedHash interface {
	hash.Hash
	encoding.BinaryAppender
}

// hasher computes SHA-256 with less overhead than sha256.Sum256 has on short messages. It pads the
// message itself and writes whole blocks, after which the hash's inner state is the digest.
type hasher struct {
	hash   savedHash
	buffer []byte
	saved  []byte
}

func newHasher() *hasher {
	h, _ := sha256.New().(savedHash)
	return &hasher{hash: h}
}

// message returns an empty buffer to append a message to.
func (h *hasher) message() []byte { return h.buffer[:0] }

// sum hashes a message that was built on [hasher.message].
func (h *hasher) sum(message []byte) digest {
	h.buffer = pad(message)
	return *h.sumBlocks(h.buffer)
}

// chain hashes a digest again and again. The padding is the same each time.
func (h *hasher) chain(sum digest, rounds int) digest {
	if rounds == 0 {
		return sum
	}
	h.buffer = pad(append(h.message(), sum[:]...))
	link := (*digest)(h.buffer)
	for range rounds {
		*link = *h.sumBlocks(h.buffer)
	}
	return *link
}

func (h *hasher) sumBlocks(padded []byte) *digest {
	const magicBytes = 4 // the saved form starts with these, then the state, big-endian
	h.hash.Reset()
	h.hash.Write(padded)
	h.saved, _ = h.hash.AppendBinary(h.saved[:0])
	return (*digest)(h.saved[magicBytes:])
}

var padding = [sha256.BlockSize]byte{0x80}

// pad appends the padding of FIPS 180-4, section 5.1.1.
func pad(message []byte) []byte {
	const lengthBytes = 8
	size := len(message)
	message = append(message, padding[:sha256.BlockSize-(size+lengthBytes)%sha256.BlockSize]...)
	return binary.BigEndian.AppendUint64(message, uint64(size)*8)
}
