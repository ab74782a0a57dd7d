package placement

import (
	"slices"

	"fernhollow.example/baton/internal/wire"
)

// This file charges a prompt's start once to each holder whose engine shares it among generations.

// Prompt names the chunks of a prompt, but for its last position. The zero value shares nothing.
type Prompt struct {
	Keys           []wire.Key
	ChunkPositions int
	// Repeated is how many of the chunks a running generation of this gateway has too.
	Repeated int
	// found is the most positions that a holder which has been charged for it shares.
	found int
}

// SharedAt is the positions that would take neither memory nor time at a holder.
func (p *Prompt) SharedAt(h *Holder) int {
	chunks := 0
	for _, prefix := range h.Report.Sharing.Prefixes {
		if prefix.Chunks > chunks && prefix.Begins(p.Keys) {
			chunks = prefix.Chunks
		}
	}
	return chunks * p.ChunkPositions
}

// sharedBytes is what a request would be spared at a holder, of the memory for some positions.
func (f *Fleet) sharedBytes(h *Holder, request *Request, positions int) int64 {
	if len(h.Report.Sharing.Prefixes) == 0 {
		return 0
	}
	return wire.SharedBytes(f.spec, h.Stage, request.Prompt.SharedAt(h), positions)
}

// expectShared is for a holder that has been charged for a prompt. Until its next report, it is taken to
// share what that repeats, so a burst of such requests is charged for it once.
func (f *Fleet) expectShared(h *Holder, p *Prompt) {
	s := &h.Report.Sharing
	if s.Unit == 0 {
		return
	}
	p.found = max(p.found, p.SharedAt(h))
	positions := p.Repeated * p.ChunkPositions / s.Unit * s.Unit
	if positions > p.SharedAt(h) && len(s.Prefixes) < 2*wire.MaxSharedPrefixes && timeFor(h, positions) < wire.MaxFollowing/2 {
		s.Prefixes = append(slices.Clip(s.Prefixes), wire.PrefixOf(p.Keys[:positions/p.ChunkPositions]))
	}
}

// sharesAsMuch reports whether a route shares about all that a request's warm holders have.
func (r *Request) sharesAsMuch(route []*Holder) bool {
	return !r.Accepted && !slices.ContainsFunc(route, func(h *Holder) bool {
		shared := r.Prompt.SharedAt(h)
		return shared == 0 || shared+max(wire.HintEvery, h.Report.Sharing.Unit) <= r.Stored
	})
}
