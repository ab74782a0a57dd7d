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

// Prefixes is a gateway's index of where prompt prefixes are stored, made from what holders announce.
// It is only a hint: a holder that lacks a prefix computes it. The zero value is empty.
type Prefixes struct{ newer, older map[uint64]prefix }

type prefix struct {
	holders []uint32 // by stage; shared with other entries
	expires clock.Time
	stored  int // by how many replicas
}

func (p *Prefixes) get(hint uint64, now clock.Time) (prefix, bool) {
	entry, ok := p.newer[hint]
	if !ok {
		entry, ok = p.older[hint]
	}
	return entry, ok && now < entry.expires
}

// Add takes an announcement.
func (p *Prefixes) Add(m *wire.Kept, now clock.Time) {
	whole := !slices.Contains(m.Holders, 0)
	for _, hint := range m.Hints {
		if p.newer == nil || len(p.newer) >= maxHints {
			p.newer, p.older = map[uint64]prefix{}, p.newer
		}
		entry, known := p.get(hint, now)
		switch {
		case !known:
			entry = prefix{holders: m.Holders, stored: 1}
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
		p.newer[hint] = entry
	}
}

// Find returns where the most of a request's chunks are stored, and how many that is.
func (p *Prefixes) Find(keys []wire.Key, now clock.Time) (holders []uint32, chunks int) {
	for i, key := range slices.Backward(keys) {
		if entry, ok := p.get(key.Hint(), now); ok && entry.stored < commonAfter {
			return entry.holders, i + 1
		} else if ok {
			break
		}
	}
	return nil, 0
}
