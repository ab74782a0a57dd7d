package owner

import (
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file follows whose engines a generation rests on, and ends it if one is convicted of computing wrongly.

// ErrMiscomputed ends a generation that may have a wrong token, and refuses its resume. It is an ErrDiverged.
var ErrMiscomputed error = miscomputedError{}

type miscomputedError struct{}

func (miscomputedError) Error() string {
	return "a machine that computes wrongly took part in this answer; discard it and send the request again"
}
func (miscomputedError) Unwrap() error { return ErrDiverged }

// maker is a holder on which the history's tokens may rest, from a length on.
type maker struct {
	id    uint32
	from  int
	stage int // or 0, if only a cursor has named it
	// heir is set if the holder first came in as that replacement, when its reader already had consumed positions.
	heir     *Binding
	consumed int
}

// AllMakers returns the holders on which the tokens before a cursor may rest.
func (w Whereabouts) AllMakers() wire.Makers {
	return slices.Concat(w.Makers, w.Holders[:len(w.Holders)/2])
}

// MaxMakers is how many a generation can name, since its cursors have them all. Beyond that, any conviction ends it.
const MaxMakers = 4 * model.MaxStages

// anyConvicted reports whether one of some makers may compute wrongly.
func (o *Owner) anyConvicted(ids ...uint32) bool {
	return len(o.convicted) > 0 && (o.convicted.HasAny(ids...) || slices.Contains(ids, wire.Forgotten))
}

// Convicted returns the holders that are known to compute wrongly.
func (o *Owner) Convicted() wire.Makers { return o.convicted }

// Vouch returns ErrMiscomputed if one of the tokens that a client has seen before a cursor may be wrong.
func (o *Owner) Vouch(where Whereabouts, seen int) error {
	if seen > 0 && o.anyConvicted(where.AllMakers()...) {
		return ErrMiscomputed
	}
	return nil
}

// Convict fails every generation that may have a token from some holders. One that only has state from them
// computes that again.
func (o *Owner) Convict(makers wire.Makers, now clock.Time) {
	before := o.convicted
	if o.convicted = before.With(wire.MaxConvictions, makers...); slices.Equal(before, o.convicted) {
		return
	}
	for _, g := range o.Generations() {
		o.purge(g, now)
	}
}

// purge reports whether a generation had a convicted maker, and so must take no token from its last stage.
func (o *Owner) purge(g *Generation, now clock.Time) bool {
	g.tainted = false
	convicted := func(m maker) bool { return o.anyConvicted(m.id) }
	switch {
	case !slices.ContainsFunc(g.makers, convicted):
		return false
	case slices.ContainsFunc(g.makers, func(m maker) bool { return m.from < g.Length() && convicted(m) }):
		o.end(g, ErrMiscomputed, false, now)
		return true
	}
	first := len(g.slots)
	for _, m := range g.makers {
		if convicted(m) {
			first = min(first, m.stage)
		}
	}
	if first > 0 && g.Routed() && !g.preempted {
		o.spoilFrom(g, first, now)
		return true
	}
	g.makers = slices.DeleteFunc(g.makers, convicted)
	for _, s := range g.slots {
		if s.current != nil && s.current.phase != lost {
			o.recordLoss(s.current, record.CallFailed, now)
		}
	}
	o.startAfresh(g, wire.Unbind{}, now)
	return true
}

// spoilFrom recalls a stage and the later ones, which have read its outputs. Earlier stages keep their state.
func (o *Owner) spoilFrom(g *Generation, first int, now clock.Time) {
	g.tainted = true
	g.afresh = g.afresh || g.Fresh() // a wrong prefix that a later stage has stored would make every stage start again
	for stage := first; stage < len(g.slots); stage++ {
		g.slots[stage].current.spoilt = true
	}
	for stage := first; stage < len(g.slots); stage++ {
		o.HandOver(g, stage, reasons[wire.Tainted], true, now)
	}
	o.discardSpoilt(g, now)
}

// discardSpoilt gives such stages up with their copies, once all are fenced. It reports whether none is left.
func (o *Owner) discardSpoilt(g *Generation, now clock.Time) bool {
	first := slices.IndexFunc(g.slots, func(s slot) bool { return s.current.spoilt })
	if first < 0 {
		return true
	}
	if slices.ContainsFunc(g.slots[first:], func(s slot) bool { return s.current.phase < yielded }) {
		return false
	}
	for _, s := range g.slots[first:] {
		for _, b := range slices.Clone(s.copies) {
			o.unbind(b, wire.Unbind{}, now)
		}
		if s.current.phase != lost {
			o.recordLoss(s.current, record.CallFailed, now)
			o.unbind(s.current, wire.Unbind{}, now)
		}
		s.current.phase, s.current.spoilt = lost, false
	}
	g.makers = slices.DeleteFunc(g.makers, func(m maker) bool { return m.stage >= first && m.from >= g.Length() && o.anyConvicted(m.id) })
	o.config.Policy.Changed(g)
	return true
}

// addMakers notes that the tokens from a length on may rest on some holders.
func (o *Owner) addMakers(g *Generation, from int, ids ...uint32) { o.addMakersAt(g, 0, from, ids...) }

func (o *Owner) addMakersAt(g *Generation, stage, from int, ids ...uint32) (added bool) {
	if o.config.Spec.Inexact {
		return false
	}
	for _, id := range ids {
		if !slices.ContainsFunc(g.makers, func(m maker) bool { return m.id == id }) {
			g.makers, added = append(g.makers, maker{id: id, from: from, stage: stage}), true
		}
	}
	g.tainted = g.tainted || o.anyConvicted(ids...)
	for len(g.makers) > MaxMakers {
		g.makers = slices.Replace(g.makers, 0, 2, maker{id: wire.Forgotten, from: min(g.makers[0].from, g.makers[1].from)})
	}
	return added
}

// Maker is the holder's entry in a wire.Makers.
func (p *Peer) Maker() uint32 { return uint32(p.Address.Instance) }

// RestsOn reports whether a holder has computed some of the generation's state or tokens.
func (g *Generation) RestsOn(p *Peer) bool {
	return slices.ContainsFunc(g.makers, func(m maker) bool { return m.id == p.Maker() })
}

// LatestMakers returns the holders that have most recently begun to compute for the generation.
func (g *Generation) LatestMakers() wire.Makers {
	return g.makersBeside(nil).With(len(g.slots) + wire.MaxMakers)
}

// noteMaker is for a binding that becomes current.
func (o *Owner) noteMaker(b *Binding) {
	g := b.generation
	o.addMakersAt(g, b.stage, g.Length(), b.makers...)
	o.addMakersAt(g, b.stage, g.Length(), b.peer.Maker())
}

// takeMakers learns who made the state that a binding began with. Tokens may have overtaken that news.
func (o *Owner) takeMakers(b *Binding, makers wire.Makers) {
	g := b.generation
	// Only the generation's own state can have passed more holders than it names, and the generation knows those.
	makers = slices.DeleteFunc(slices.Clone(makers), func(id uint32) bool { return id == wire.Forgotten })
	b.makers = b.makers.With(MaxMakers, makers...)
	o.noteReusedMakers(b.stage, makers)
	if b.role == wire.Current && o.addMakersAt(g, b.stage, g.known, makers...) && g.resumable {
		o.announceRoute(g)
	}
}

func (o *Owner) noteReusedMakers(stage int, makers wire.Makers) {
	if o.reusedFrom == nil {
		o.reusedFrom = map[uint32]int{}
	}
	for _, maker := range makers {
		o.reusedFrom[maker] = stage
	}
}

// TakeReusedMakers returns the holders whose state bindings have begun with elsewhere since the last call, each with its stage.
func (o *Owner) TakeReusedMakers() (stages map[uint32]int) {
	stages, o.reusedFrom = o.reusedFrom, nil
	return stages
}

func (o *Owner) takeDivergence(b *Binding, m *wire.Dropped) {
	o.config.Policy.Diverged(b)
	b.notePassedOn(m.Positions.To, m.Positions.To)
}

// noteHeir is for a replacement that is about to become current.
func (o *Owner) noteHeir(b *Binding, consumed int) {
	g := b.generation
	if !b.makers.HasAny(b.peer.Maker()) && o.addMakersAt(g, b.stage, g.Length(), b.peer.Maker()) {
		m := &g.makers[len(g.makers)-1]
		m.heir, m.consumed = b, consumed
	}
}

// notePassedOn takes how many positions others may have from a binding that has ended, and how many of those as copies
// of its state. A conviction of its holder spares the stream if there are none, or if it only repeated checksummed outputs.
func (b *Binding) notePassedOn(positions, copied int) {
	if b.role != wire.Current {
		return
	}
	g := b.generation
	g.makers = slices.DeleteFunc(g.makers, func(m maker) bool {
		unused := positions == 0 && copied == 0 || m.heir == b && positions <= m.consumed && (copied == 0 || !b.exported)
		return unused && m.id == b.peer.Maker() && m.from == g.Length() && m.stage == b.stage
	})
}

// makersBeside returns the generation's makers that are not among some holders.
func (g *Generation) makersBeside(holders []uint32) (others wire.Makers) {
	for _, m := range g.makers {
		if !slices.Contains(holders, m.id) {
			others = append(others, m.id)
		}
	}
	return others
}
