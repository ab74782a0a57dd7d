package placement

import (
	"slices"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

const (
	// maxHints bounds each half of the index, at about 15 MB.
	maxHints = 256 << 10
	// A prefix that commonAfter replicas have stored, such as a system prompt, draws no request anywhere.
	commonAfter = 3
)

// Turns is a gateway's index of where finished turns are stored, made from what holders announce.
// It is only a hint: a holder that lacks a prefix computes it. The zero value is empty.
type Turns struct{ newer, older map[uint64]turn }

type turn struct {
	holders []uint32 // by stage; shared with other entries
	expires clock.Time
	stored  int // by how many replicas
}

func (t *Turns) get(hint uint64, now clock.Time) (turn, bool) {
	entry, ok := t.newer[hint]
	if !ok {
		entry, ok = t.older[hint]
	}
	return entry, ok && now < entry.expires
}

// Add takes an announcement.
func (t *Turns) Add(m *wire.Kept, now clock.Time) {
	whole := !slices.Contains(m.Holders, 0)
	for _, hint := range m.Hints {
		if t.newer == nil || len(t.newer) >= maxHints {
			t.newer, t.older = map[uint64]turn{}, t.newer
		}
		entry, known := t.get(hint, now)
		switch {
		case !known:
			entry = turn{holders: m.Holders, stored: 1}
		case whole:
			if entry.holders[0] != m.Holders[0] {
				entry.stored++
			}
			entry.holders = m.Holders
		default:
			entry.holders = slices.Clone(entry.holders)
			for stage, bits := range m.Holders {
				if bits != 0 {
					entry.holders[stage] = bits
				}
			}
		}
		entry.expires = max(entry.expires, now+m.For)
		t.newer[hint] = entry
	}
}

// Find returns where the most of a request's chunks are stored, and how many that is.
func (t *Turns) Find(keys []wire.Key, now clock.Time) (holders []uint32, chunks int) {
	for i, key := range slices.Backward(keys) {
		if entry, ok := t.get(key.Hint(), now); ok && entry.stored < commonAfter {
			return entry.holders, i + 1
		} else if ok {
			break
		}
	}
	return nil, 0
}
