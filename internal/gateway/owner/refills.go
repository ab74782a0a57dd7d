package owner

import (
	"slices"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
)

// This file lets the first stage read the history a second time, to recompute a log that it has forgotten.
// Each such reader is a Binding that has only a feed. See [wire.Subscribe].

func (o *Owner) subscribeRefill(p *Peer, m *wire.Subscribe) {
	o.unsubscribe(m.Pair)
	if g := o.byID.Get(m.Source); g != nil {
		reader := &Binding{id: m.Reader, generation: g, feed: flow.NewFeed(p.link, m)}
		g.refills = append(g.refills, reader)
		o.pump(reader)
	}
}

// historyReader returns the binding or the refill that a subscription is for, or nil.
func (o *Owner) historyReader(pair wire.Pair) *Binding {
	if g := o.byID.Get(pair.Source); g != nil {
		if i := slices.IndexFunc(g.refills, func(r *Binding) bool { return r.id == pair.Reader }); i >= 0 {
			return g.refills[i]
		}
	}
	return o.bindings[pair.Reader]
}

// unsubscribe stops feeding a reader of the history, and forgets it if it is a refill.
func (o *Owner) unsubscribe(pair wire.Pair) {
	if b := o.historyReader(pair); b != nil {
		b.feed.Link = nil
		b.generation.refills = slices.DeleteFunc(b.generation.refills, func(r *Binding) bool { return r == b })
	}
}
