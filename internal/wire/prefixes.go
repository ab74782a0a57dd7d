package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/model"
)

// MaxSharedPrefixes is the most that a [Report] lists.
const MaxSharedPrefixes = 8

// SharedPrefix is the start of a prompt that a holder has in its engine, or soon will. A new generation that
// begins with it takes neither memory nor time for it.
type SharedPrefix struct {
	// Hint is that of the last of its Chunks.
	Hint   uint64
	Chunks int
}

// PrefixOf names the prefix that has some keys.
func PrefixOf(keys []Key) SharedPrefix { return SharedPrefix{keys[len(keys)-1].Hint(), len(keys)} }

// Begins reports whether a history with some keys begins with the prefix.
func (p SharedPrefix) Begins(keys []Key) bool {
	return p.Chunks > 0 && p.Chunks <= len(keys) && keys[p.Chunks-1].Hint() == p.Hint
}

// Sharing is the part of a [Report] from a holder whose engine can fork.
type Sharing struct {
	// Unit is the positions that are shared as a whole. It is 0 if the engine cannot fork.
	Unit int
	// Prefixes are those that save the most.
	Prefixes []SharedPrefix
}

func (s *Sharing) fields(c *codec.Codec) {
	c.Count(&s.Unit)
	codec.List(c, &s.Prefixes, func(c *codec.Codec, p *SharedPrefix) {
		c.Uint64(&p.Hint)
		c.Count(&p.Chunks)
	})
}

// MaxFollowing is the longest that a new binding waits for another to get a prefix of theirs. Its owner sees no progress meanwhile.
const MaxFollowing = 15 * time.Second

// SharedBytes is the part of the [Reservation] of some positions that a binding is spared if the first of them are shared.
func SharedBytes(spec model.Spec, stage, shared, positions int) int64 {
	most := LogPositions(spec, stage)
	outputs := min(positions, most) - min(positions-shared, most)
	return int64(shared)*int64(spec.StateBytes) + int64(outputs)*int64(spec.OutBytes(stage))
}

// MaxHeirs is the most peers that are taken to share a lost holder's streams. Each would rebuild a shared prefix once.
const MaxHeirs = 10
