package sim

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// stallTime is how long a generation has made no progress when it ends as stalled.
	stallTime = 29 * time.Second
	// healTime is the longest that a fault lasts, if it is healed in time.
	healTime = 10 * time.Second
	// recoveryTime is how long the cluster may take to go on when nothing is wrong any more.
	recoveryTime = 5 * time.Second
)

// span is the time of a fault. until is clock.Never while it lasts.
type span struct{ from, until clock.Time }

func (s *span) covers(at clock.Time) bool { return s.from <= at && at < s.until }

// hang is a call that an injected fault has held up. If lasts is 0, it ends only with its process.
type hang struct {
	process *process
	from    clock.Time
	lasts   time.Duration
}

// noteHang looks at the call that a process has just begun.
func (w *world) noteHang(p *process) {
	if p.engine.job.hangs {
		w.hangs = append(w.hangs, hang{p, w.now, 0})
	} else if p.engine.stuckFor > 0 {
		w.hangs = append(w.hangs, hang{p, w.now, p.engine.stuckFor})
	}
}

// covers reports whether the call still ran at a time, or had only just lost its process, whose name was not yet free.
func (h hang) covers(at clock.Time) bool {
	p := h.process
	return h.from <= at && (h.lasts == 0 || at < h.from+h.lasts) && (!p.dead || at < p.diedAt+p.world.lease)
}

// heldUpByEngines reports whether the stall of a client is explained by hung calls on its own routes.
// No healing ends such a call, and its steps may not run elsewhere meanwhile. Where memory is short, any
// hung call counts, since its generations keep theirs at every stage.
//
// Time in which a stage had no holder is nobody's doing. The hangs must outweigh the rest, which together
// is at most as long as one other fault, and has at most one recovery with nothing wrong.
func (w *world) heldUpByEngines(c *client) bool {
	var hung, ailing, calm time.Duration
	for at := c.endedAt - stallTime; at < c.endedAt; at += time.Millisecond {
		switch {
		case slices.ContainsFunc(w.hangs, func(h hang) bool { return h.covers(at) && w.holdsUp(h, c) }):
			hung += time.Millisecond
		case w.lacksStage(at):
		case slices.ContainsFunc(w.faults, func(f *span) bool { return f.covers(at) }):
			ailing += time.Millisecond
		default:
			calm += time.Millisecond
		}
	}
	return ailing+calm < min(hung, healTime) && calm < recoveryTime
}

func (w *world) holdsUp(h hang, c *client) bool {
	name := h.process.name
	return w.memory < plenty || slices.Contains(c.holders, name) || slices.Contains(c.holders, roster.Incoming(name))
}

// lacksStage reports whether all processes of some stage were dead, paused or without a lease at a time, or cut off from every gateway.
func (w *world) lacksStage(at clock.Time) bool {
	lives := func(p *process) bool { return p.bornAt <= at && (!p.dead || at < p.diedAt) }
	served := make([]bool, w.stages)
	for _, p := range w.processes {
		reaches := func(gateway *process) bool {
			between := func(c *cut) bool { return c.covers(at) && (c.blocks(gateway, p) || c.blocks(p, gateway)) }
			return gateway.info.Role == roster.Gateway && lives(gateway) && !slices.ContainsFunc(w.network.everyCut, between)
		}
		covers := func(s span) bool { return s.covers(at) }
		out := slices.ContainsFunc(p.pauses, covers) || slices.ContainsFunc(p.unleased, covers)
		if p.info.Role == roster.Stage && lives(p) && !out && slices.ContainsFunc(w.processes, reaches) {
			served[p.info.Stage] = true
		}
	}
	return slices.Contains(served, false)
}
