package sim

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/internal/runtime/clock"
)

// A stall lasts stallTime. It is the engines' doing if they hung for all of that but healTime,
// which is as long as any other fault lasts.
const stallTime, healTime = 29 * time.Second, 10 * time.Second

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

// until is when the call ended, or when another process could have had the name.
func (h hang) until() clock.Time {
	switch p := h.process; {
	case h.lasts > 0:
		return h.from + h.lasts
	case p.dead:
		return p.diedAt + p.world.lease
	}
	return clock.Never
}

// heldUpByEngines reports whether a client's stall is explained by hung calls on its own routes.
// No healing ends such a call, and its steps may not run elsewhere meanwhile. Where memory is short, any
// hung call counts, since its generations keep theirs at every stage. So does the time before it in which
// no gateway could reach any holder of some stage, since faults that follow each other can outlast healTime.
func (w *world) heldUpByEngines(c *client) bool {
	var hung, held time.Duration
	for at := c.endedAt - stallTime; at < c.endedAt; at += time.Millisecond {
		switch {
		case slices.ContainsFunc(w.hangs, func(h hang) bool { return h.from <= at && at < h.until() && w.holdsUp(h, c) }):
			hung += time.Millisecond
		case w.lacksStage(at):
			held += time.Millisecond
		}
	}
	return hung > 0 && hung+held > stallTime-healTime
}

func (w *world) holdsUp(h hang, c *client) bool {
	name := h.process.name
	return w.memory < plenty || slices.Contains(c.holders, name) || slices.Contains(c.holders, roster.Incoming(name))
}

// lacksStage reports whether all processes of some stage were dead or paused at a time, or cut off from every gateway.
func (w *world) lacksStage(at clock.Time) bool {
	lives := func(p *process) bool {
		paused := slices.ContainsFunc(p.pauses, func(pause [2]clock.Time) bool { return pause[0] <= at && at < pause[1] })
		return p.bornAt <= at && (!p.dead || at < p.diedAt) && !paused
	}
	served := make([]bool, w.stages)
	for _, gateway := range w.processes {
		for _, p := range w.processes {
			between := func(c *cut) bool {
				return c.from <= at && at < c.until && (c.blocks(gateway, p) || c.blocks(p, gateway))
			}
			if gateway.info.Role == roster.Gateway && p.info.Role == roster.Stage && lives(gateway) && lives(p) && !slices.ContainsFunc(w.network.everyCut, between) {
				served[p.info.Stage] = true
			}
		}
	}
	return slices.Contains(served, false)
}
