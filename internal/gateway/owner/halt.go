package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file takes generations off a holder whose drain has timed out, whether or not they have an heir.
//
// An output is not safe once the next stage has it, since that may be leaving too. So the stages that leave stop in
// their order. One with no heir is let go once it is flushed: all that it has computed has come out of the last stage.

// haltTogether is how long a halting stage goes on for an earlier one that drains, whose time may be up next.
// That one could otherwise leave only once this one had an heir.
const haltTogether = 2500 * time.Millisecond

// departure is what a holder has said of its drain.
type departure struct {
	draining, halting bool
	haltedAt          clock.Time
}

// Halting reports whether the holder's drain has timed out, so that it would hand any work straight back.
func (p *Peer) Halting() bool { return p.halting }

// followDeparture takes a holder's report. Those come for as long as it has a current binding.
func (o *Owner) followDeparture(p *Peer, m *wire.Report, now clock.Time) {
	p.draining = m.Draining
	o.passDeposits(p, now)
	if !m.Halting {
		return
	}
	if !p.halting {
		p.halting, p.haltedAt = true, now
	}
	for _, b := range slices.Clone(p.bindings) {
		if b.isCopy() {
			o.Drop(b, now)
			o.config.Policy.Changed(b.generation)
		}
		o.halt(b, now)
	}
}

func (o *Owner) halt(b *Binding, now clock.Time) {
	if b.index < 0 || b.role != wire.Current || b.Serving() && b.flushesEarlier(now) {
		return
	}
	// A copy that has caught up is worth the wait for its tail, which every earlier stage might have to recompute.
	heir := b.generation.Spare(b.stage)
	abrupt := heir == nil || !heir.Ready()
	if abrupt && b.flushed() {
		// Tokens that a resume came with do not count, or a client could hold a halt for ever by resuming.
		madeToken := b.final >= b.generation.prompt+b.generation.seen.Length
		stays := madeToken && b.generation.hasCursor && !b.generation.tokensStay()
		o.send(b.peer, &wire.Flushed{Ref: wire.Ref{Binding: b.id}, Linger: stays}, now)
	}
	o.HandOver(b.generation, b.stage, "its drain timed out", abrupt, now)
	o.repair(b.generation, now)
}

func (b *Binding) flushed() bool { return b.phase == yielded && b.generation.in.Cursor >= b.final }

// tokensStay reports whether a stage that is not leaving could give a resume all the tokens. The first and the last know them.
func (g *Generation) tokensStay() bool {
	stays := func(b *Binding) bool { return b.Serving() && !b.peer.draining && !b.Unproven() }
	return stays(g.Current(0)) || stays(g.Current(len(g.slots)-1))
}

// flushesEarlier reports whether a binding must go on, for an earlier stage that is leaving or has just left.
func (b *Binding) flushesEarlier(now clock.Time) bool {
	g := b.generation
	for stage := b.stage - 1; stage >= 0 && !g.Current(stage).Lost(); stage-- {
		switch earlier := g.Current(stage); {
		case g.in.Cursor < earlier.resume: // what a lost predecessor had delivered
			return true
		case earlier.flushed():
		case !earlier.Serving(), earlier.peer.halting:
			return true
		case earlier.peer.draining && now-b.peer.haltedAt < haltTogether:
			return true
		}
	}
	return false
}
