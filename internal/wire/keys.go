package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"unsafe"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/model"
)

const (
	// SumBytes is the size of a position's checksum in a copy or a chunk.
	SumBytes = 4
	// MaxKeys is the most chunks of one history that get a name.
	MaxKeys = 1 << 16
	// HintEvery is the most positions between two chunks of a turn that owners are told of.
	HintEvery = 512

	maxChunkPositions = 64
	maxChunkBytes     = 256 << 10
	// smallOutput is too little to be worth the messages that leaving it out takes.
	smallOutput = 128
)

// CopiesLog reports whether a stage's copies and chunks have its outputs. They do unless those would add over half to the state.
func CopiesLog(spec model.Spec, stage int) bool {
	return stage == spec.Stages-1 || spec.OutBytes(stage) <= max(spec.StateBytes/2, smallOutput)
}

// LogBytes is what a copy or a chunk has of one position's output: all of it, or the log's checksum up to there.
func LogBytes(spec model.Spec, stage int) int {
	if CopiesLog(spec, stage) {
		return spec.OutBytes(stage)
	}
	return SumBytes
}

// CopyBytes is the size of one position of a stage in a copy or a chunk.
func CopyBytes(spec model.Spec, stage int) int {
	return spec.StateBytes + LogBytes(spec, stage) + SumBytes
}

// ChunkPositions is the unit in which state is stored and named. It is a power of two.
func ChunkPositions(spec model.Spec) int {
	fitting := min(max(maxChunkBytes/CopyBytes(spec, 0), 1), maxChunkPositions)
	return 1 << (bits.Len(uint(fitting)) - 1)
}

// PromptKeys returns those of a history's keys that name only its prompt.
func PromptKeys(spec model.Spec, keys []Key, prompt int) []Key {
	return keys[:min(len(keys), prompt/ChunkPositions(spec))]
}

// Key names a chunk by all that its contents depend on: who asked, and every token up to its end.
type Key [2]uint64

// Next returns the key that follows when some bytes are added.
func (k Key) Next(more []byte) Key {
	var start [16]byte
	binary.LittleEndian.PutUint64(start[:], k[0])
	binary.LittleEndian.PutUint64(start[8:], k[1])
	return KeyOf(start[:], more)
}

// KeyOf returns the hash of some bytes that come in two parts.
func KeyOf(head, tail []byte) Key {
	var sum [sha256.Size]byte
	hash := sha256.New()
	hash.Write(head)
	hash.Write(tail)
	hash.Sum(sum[:0])
	return Key{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// BytesOf returns tokens as logs and hashes have them, lowest byte first. The result may be the tokens' own memory.
func BytesOf(tokens []model.Token) []byte {
	if binary.NativeEndian.Uint16([]byte{1, 0}) == 1 {
		return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(tokens))), len(tokens)*model.TokenBytes)
	}
	bytes, _ := binary.Append(nil, binary.LittleEndian, tokens) // it fails only for other types
	return bytes
}

// Hint is enough of a key to route by. A wrong guess costs only a recomputation.
func (k Key) Hint() uint64 { return k[0] }

func keyFields(c *codec.Codec, k *Key) {
	c.Uint64(&k[0])
	c.Uint64(&k[1])
}
