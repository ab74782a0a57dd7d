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
// hung call counts, since its generations keep theirs at every stage.
func (w *world) heldUpByEngines(c *client) bool {
	var held time.Duration
	from := c.endedAt - stallTime
	for _, h := range w.hangs {
		if name := h.process.name; w.memory < plenty || slices.Contains(c.holders, name) || slices.Contains(c.holders, roster.Incoming(name)) {
			from = max(from, h.from)
			span := max(min(h.until(), c.endedAt)-from, 0)
			held, from = held+span, from+span
		}
	}
	return held > stallTime-healTime
}
