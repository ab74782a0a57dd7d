package placement

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

const (
	// maxHints bounds each half of the index, at about 15 MB.
	maxHints = 256 << 10
	// A prefix that commonAfter replicas have stored, such as a system prompt, draws no request anywhere.
	commonAfter = 3
	// Nor does one that has claimed maxClaims requests for its cell. A conversation's claims one, and a popular one would claim the fleet's.
	maxClaims = 8
	// maxHolders bounds those of one prefix. Beyond it they are forgotten, since most will have exited.
	maxHolders = 4096
)

// Prefixes is a gateway's index of where prompt prefixes are stored, made from what holders announce.
// It is only a hint: a holder that lacks a prefix computes it. The zero value is empty.
type Prefixes struct{ newer, older map[uint64]prefix }

type prefix struct {
	holders []uint32 // by stage; shared with other entries
	all     []uint32 // in ascending order; nil while holders has them all
	expires clock.Time
	stored  int32 // by how many replicas
	claims  int32
}

// remember adds to all, before the holders of an announcement take the place of the last ones.
func (p *prefix) remember(holders []uint32) {
	for stage, bits := range holders {
		if last := p.holders[stage]; p.all == nil && bits != 0 && last != 0 && bits != last || len(p.all) >= maxHolders {
			p.all = slices.Sorted(slices.Values(p.holders))
		}
	}
	p.insert(holders)
}

// rememberStandbys adds to all those that have the prefix, and that draw a request only if its holder cannot.
func (p *prefix) rememberStandbys(standbys []uint32) {
	if p.all == nil && len(standbys) > 0 {
		p.all = slices.Sorted(slices.Values(p.holders))
	}
	p.insert(standbys)
}

func (p *prefix) insert(holders []uint32) {
	for _, bits := range holders {
		if at, found := slices.BinarySearch(p.all, bits); p.all != nil && !found {
			p.all = slices.Insert(p.all, at, bits)
		}
	}
}

func (p *Prefixes) get(hint uint64, now clock.Time) (prefix, bool) {
	entry, ok := p.newer[hint]
	if !ok {
		entry, ok = p.older[hint]
	}
	return entry, ok && now < entry.expires
}

func (p *Prefixes) put(hint uint64, entry prefix) {
	if p.newer == nil || len(p.newer) >= maxHints {
		p.newer, p.older = map[uint64]prefix{}, p.newer
	}
	p.newer[hint] = entry
}

// Add takes an announcement.
func (p *Prefixes) Add(m *wire.Kept, now clock.Time) {
	whole := !slices.Contains(m.Holders, 0)
	for _, hint := range m.Hints {
		entry, known := p.get(hint, now)
		if known {
			entry.remember(m.Holders)
		}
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
		entry.rememberStandbys(m.Standbys)
		entry.expires = max(entry.expires, now+m.For)
		p.put(hint, entry)
	}
}

// Keepers returns the holders that have stored a hint's prefix, or none if it is unknown.
func (p *Prefixes) Keepers(hint uint64, now clock.Time) []uint32 {
	entry, _ := p.get(hint, now)
	if entry.all == nil {
		return entry.holders
	}
	return entry.all
}

// Prefix is the first Positions of a prompt, and the low bits of the instances that have stored them.
type Prefix struct {
	Positions int
	Holders   []uint32
	// Copies has all that have stored them, if Holders has only one for each stage.
	Copies []uint32
}

// At reports whether a holder has a prefix whose holders are in ascending order.
func (p Prefix) At(h *Holder) bool {
	_, has := slices.BinarySearch(p.Holders, uint32(h.Instance))
	return has
}

// Find returns two prefixes of a request, whose chunks have some size. latest is the longest, unless that
// is common, with its last holder of each stage. several is the longest that a stage has twice, with all
// its holders in ascending order, until the next Add.
func (p *Prefixes) Find(keys []wire.Key, size int, now clock.Time) (latest, several Prefix) {
	for i, key := range slices.Backward(keys) {
		entry, ok := p.get(key.Hint(), now)
		if ok && latest.Positions == 0 && entry.stored < commonAfter {
			latest = Prefix{(i + 1) * size, entry.holders, entry.all}
		}
		if ok && entry.all != nil {
			return latest, Prefix{Positions: (i + 1) * size, Holders: entry.all}
		}
	}
	return latest, Prefix{}
}

// Claim is for a request that some cell is to get. It counts its hints up to the last whose prefix is with a holder
// that takes work, and says whether that prefix is common.
func (p *Prefixes) Claim(hints []uint64, f *Fleet, now clock.Time) (count int, common bool) {
	takesWork := func(bits uint32) bool { return f.byBits[bits] != nil && !f.byBits[bits].Foreign }
	for i, hint := range slices.Backward(hints) {
		entry, ok := p.get(hint, now)
		if ok && (slices.ContainsFunc(entry.holders, takesWork) || slices.ContainsFunc(entry.all, takesWork)) {
			entry.claims = min(entry.claims, maxClaims) + 1
			p.put(hint, entry)
			return i + 1, entry.stored >= commonAfter || entry.claims > maxClaims
		}
	}
	return 0, false
}
