package sim

import (
	"math"
	"slices"
	"strconv"
	"time"

	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has machines that compute wrongly and raise no error, and judges what becomes of them.

// newsTime is how long a conviction may take to reach every gateway, on a network with no fault.
const newsTime = 200 * time.Millisecond

// notANumber is an activation that no engine can compute with.
const notANumber = math.MaxUint32

// flaw makes one stage of one replica compute wrongly, in every process that runs it.
type flaw struct {
	replica, stage int
	// share is that of the positions that go wrong. With 1, the same input gives the same wrong output.
	share float64
	// spares, if set, picks the generations that are computed rightly, by their seed.
	spares func(seed uint32) bool
}

// guilt is what the simulator knows of one process's flaw.
type guilt struct {
	bound      map[uint64]bool // the generations that it has had a part in
	lastProbed uint32          // the seed of its latest check
	served     bool            // it has computed wrongly for a request
	outAt      clock.Time      // when it was shut out, or 0
}

func (g *guilt) note(generation uint64) {
	if g.bound == nil {
		g.bound = map[uint64]bool{}
	}
	g.bound[generation] = true
}

func (p *process) noteProbe(seed uint32) {
	if probed := &p.world.probed[p.info.Stage]; seed != p.guilt.lastProbed && !slices.Contains(*probed, seed) {
		*probed = append(*probed, seed)
	}
	p.guilt.lastProbed = seed
}

// miscompute gives a running stage a flaw, which shows always or now and then.
func (w *world) miscompute(p *process) {
	w.flaws = append(w.flaws, flaw{replica: p.info.Replica, stage: p.info.Stage, share: oneOf(w.random, 1, 1, 0.2, 0.02)})
	w.say("FAULT miscomputing: %+v", w.flaws)
}

// drawFlaw spoils a stage that has work, or starts a replica that is wrong from the start.
func (w *world) drawFlaw() {
	w.after(w.upTo(2*time.Second), func() {
		if p := w.pick(func(p *process) bool { return p.holder != nil && p.live() > 0 }); p != nil && w.chance(0.75) {
			w.miscompute(p)
			return
		}
		const newcomer = 100
		w.flaws = append(w.flaws, flaw{replica: newcomer, stage: w.random.IntN(w.stages), share: 1})
		w.join(newcomer)
	})
}

func (p *process) flaw() *flaw {
	for i, f := range p.world.flaws {
		if p.owner == nil && f.replica == p.info.Replica && f.stage == p.info.Stage {
			return &p.world.flaws[i]
		}
	}
	return nil
}

// slip is what the engine adds to a position's state by mistake.
func (e *engine) slip(seed uint32) uint32 {
	p := e.process
	if p.job == nil || p.job.Empty() {
		p.noteProbe(seed)
	}
	f := p.flaw()
	if f == nil || f.spares != nil && f.spares(seed) {
		return 0
	}
	slip := uint32(1)
	if f.share < 1 {
		if !p.world.chance(f.share) {
			return 0
		}
		slip |= p.world.random.Uint32()
	}
	p.guilt.served = p.guilt.served || p.job != nil && !p.job.Empty()
	return slip
}

// takeSample is what a real stage does before it claims a name.
func (p *process) takeSample() *warmup.Sample {
	if !p.world.checked {
		return nil
	}
	sample := warmup.TakeSample(&p.engine, p.world.spec, p.info.Stage)
	busy, idle := p.engine.elapsed()
	sample.Took = (busy + idle) / time.Duration(p.engine.job.states)
	p.info.Sample = strconv.FormatUint(sample.Answer, 16)
	return sample
}

// noteStanding follows each turn of a stage.
func (p *process) noteStanding() {
	w := p.world
	switch {
	case p.holder.Miscomputes() == nil:
		p.guilt.outAt = 0
	case p.guilt.outAt == 0:
		p.guilt.outAt = w.now
		w.say("%v is shut out", p)
		if p.flaw() == nil && !w.mayOutvote(p) {
			w.problem("%v computes rightly, and is shut out", p)
		}
	}
}

// mayOutvote reports whether a sound stage that has done no work has no sound peer to back it against a flawed one.
func (w *world) mayOutvote(p *process) bool {
	flawed, sound := false, false
	for _, peer := range w.processes {
		if peer.holder == nil || peer.info.Stage != p.info.Stage || peer.info.Host == p.info.Host {
			continue
		}
		flawed = flawed || peer.flaw() != nil
		sound = sound || peer.flaw() == nil && peer.wellSince(w.now-newsTime)
	}
	return flawed && !sound && p.holder.Stats().Steps == 0
}

func (p *process) wellSince(at clock.Time) bool {
	troubled := p.dead || p.draining || p.pausedAt > 0
	return !troubled && p.unleased[0].until < at
}

// mayBeWrong reports whether a machine has computed wrongly for a request, and may not be known for it yet.
func (w *world) mayBeWrong() bool {
	return slices.ContainsFunc(w.processes, func(p *process) bool {
		return p.guilt.served && (p.guilt.outAt == 0 || w.now < p.guilt.outAt+newsTime)
	})
}

// servedWrongly reports whether a stream may have to fail for the flaw of a machine that was in its route,
// or in that of the request whose cached prefix it began with.
func (w *world) servedWrongly(c *client) bool {
	lent := func(other *client) bool { return c.found > 0 && other.couldLend(c, c.found) && w.passedFlaw(other) }
	return w.passedFlaw(c) || slices.ContainsFunc(w.clients, lent)
}

func (w *world) passedFlaw(c *client) bool {
	return slices.ContainsFunc(w.processes, func(p *process) bool {
		return p.flaw() != nil && slices.ContainsFunc(c.generations, func(id uint64) bool { return p.guilt.bound[id] })
	})
}

// judgeAnswer is for a client that has completed.
func (c *client) judgeAnswer() {
	seen := c.request.Seen
	if c.want != nil && !c.world.mayBeWrong() && !slices.Equal(seen, c.want[:min(len(seen), len(c.want))]) {
		c.world.problem("client %d completed with a wrong answer, though the machine that gave it was known", c.number)
	}
}
