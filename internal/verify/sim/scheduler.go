package sim

import (
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/stage/schedule"
	"fernhollow.example/baton/internal/sys/clock"
)

// randomScheduler is a stage's own scheduler, until [meddle] has it fill jobs at random. The real
// one still fills those that chance leaves empty, so that streams go on.
type randomScheduler struct {
	holder.Scheduler
	world  *world
	holder *holder.Holder
	// eager has it ask for a job even if no work is on offer.
	eager bool
	// What it has been told of lately, and which may be long gone.
	bindings []*holder.Binding
	exports  []holder.Export
}

func (p *process) newScheduler(h *holder.Holder) holder.Scheduler {
	p.scheduler = &randomScheduler{Scheduler: schedule.New(h), world: p.world, holder: h}
	return p.scheduler
}

func remember[T any](recent []T, item T) []T { return append(recent[max(len(recent)-7, 0):], item) }

func (s *randomScheduler) Bound(b *holder.Binding, now clock.Time) {
	s.bindings = remember(s.bindings, b)
	s.Scheduler.Bound(b, now)
}

func (s *randomScheduler) QueueExport(e holder.Export) {
	if s.world.randomJobs > 0 {
		s.exports = remember(s.exports, e)
	}
	s.Scheduler.QueueExport(e)
}

func (s *randomScheduler) HasWork(now clock.Time) bool { return s.eager || s.Scheduler.HasWork(now) }

func (s *randomScheduler) Fill(now clock.Time) (expected time.Duration) {
	if w := s.world; !s.eager && (w.randomJobs == 0 || !w.chance(w.randomJobs)) {
		return s.Scheduler.Fill(now)
	}
	s.eager = false
	s.callVerbs(now)
	if s.holder.Job().Empty() {
		return s.Scheduler.Fill(now)
	}
	s.world.reach(randomJob)
	return 0
}

func (s *randomScheduler) FillSide(now clock.Time) (expected time.Duration) {
	if w := s.world; w.randomJobs > 0 && w.chance(w.randomJobs) {
		s.callVerbs(now)
	}
	return s.Scheduler.FillSide(now)
}

// interrupt calls verbs when no job is being filled, and asks to fill one.
func (s *randomScheduler) interrupt(now clock.Time) {
	s.eager = true
	s.callVerbs(now)
}

func (s *randomScheduler) callVerbs(now clock.Time) {
	h, random := s.holder, s.world.random
	for range random.IntN(40) {
		bindings := h.Bindings()
		if len(bindings) == 0 || random.IntN(8) == 0 {
			bindings = s.bindings
		}
		if len(bindings) == 0 {
			return
		}
		b, most := oneOf(random, bindings...), oneOf(random, -1, 0, 1, 2, 7, 50, 1<<30)
		switch verb := random.IntN(32); {
		case verb < 22:
			h.AddSteps(b, holder.Work(random.IntN(int(holder.Prompt)+1)), most, random.IntN(2) == 0)
		case verb < 26:
			h.AddImport(b, most)
		case verb < 30 && len(s.exports) > 0:
			e := oneOf(random, s.exports...)
			if first := h.AddExport(e, most); first > 0 && h.AddExport(e, most) > 0 {
				s.world.problem("the same positions were exported twice at once") // and held twice, beyond Holder.ExportRoom
			}
		case verb < 31:
			h.Requeue(b)
		case random.IntN(8) == 0:
			cost := holder.Cost{Fixed: float64(s.world.upTo(10 * time.Millisecond)), Slope: float64(s.world.upTo(time.Millisecond))}
			h.SetCosts(holder.Costs{Run: cost, Import: cost, Bulk: cost.Of(1), Slice: random.IntN(100)})
			h.ReportSoon(now)
		}
	}
}
