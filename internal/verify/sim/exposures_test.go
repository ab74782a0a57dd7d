package sim

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
)

// This file judges the rule behind the 5 s promise from the record, and not from any gateway's figure.

// mostExposed leaves a second to notice a loss and to switch.
const mostExposed = 4 * time.Second

// exposures follows what the loss of each process or its machine would leave to compute again.
type exposures struct {
	bindings    map[uint64]*exposedBinding // until their state is freed, or their owner gives them up
	generations map[uint64]*exposedGeneration
	completions map[uint64]*exposedCompletion
}

// exposedCompletion is a request and its resumes.
type exposedCompletion struct {
	tokens int
}

type exposedGeneration struct {
	*exposedCompletion
	ended bool
}

type exposedBinding struct {
	*exposedGeneration
	stage      int
	holder     *process
	has, found int
	resume     int
	rebuilds   bool
	current    bool
}

func (x *exposures) note(p *process, e *record.Event) {
	if x.bindings == nil {
		x.bindings, x.generations, x.completions = map[uint64]*exposedBinding{}, map[uint64]*exposedGeneration{}, map[uint64]*exposedCompletion{}
	}
	switch g, b := x.generations[e.Generation], x.bindings[e.Binding]; {
	case e.Kind == record.Began:
		if x.completions[e.Binding] == nil {
			x.completions[e.Binding] = &exposedCompletion{}
		}
		x.generations[e.Generation] = &exposedGeneration{exposedCompletion: x.completions[e.Binding]}
	case e.Kind == record.Placed:
		x.bindings[e.Binding] = &exposedBinding{exposedGeneration: g, stage: e.Stage}
	case e.Kind == record.Emitted:
		g.tokens++
	case e.Kind == record.Ended:
		g.ended = true
	case b == nil:
	case e.Kind == record.Bound:
		b.holder = p
	case e.Kind == record.Current:
		b.current, b.resume = true, e.From
	case e.Kind == record.Reused:
		b.has, b.found = max(b.has, e.Count), e.Count
	case e.Kind == record.Copied, e.Kind == record.Produced:
		b.has = max(b.has, e.From+e.Count)
	case e.Kind == record.Rebuilt:
		b.rebuilds = true
	case e.Kind == record.Lost:
		delete(x.bindings, e.Binding)
	case e.Kind == record.Freed, e.Kind == record.Dropped && !b.ended:
		delete(x.bindings, e.Binding)
	}
}

// lacking is how many of a binding's positions no other machine has. Those of a prompt that the next stage has yet to use hold nothing up.
func (x *exposures) lacking(b *exposedBinding) int {
	needed, elsewhere := b.has, 0
	for _, other := range x.bindings {
		switch {
		case other.exposedCompletion != b.exposedCompletion || other.holder == nil || other.holder.dead:
		case other.stage == b.stage && apart(other.holder, b.holder):
			elsewhere = max(elsewhere, other.has)
		case other.stage == b.stage+1 && other.current && !other.ended && b.tokens == 0:
			needed = min(needed, other.has)
		}
	}
	return max(needed-elsewhere, 0)
}

// owed is the part of lacking that the rule is known to cover. It leaves out what a request has found stored, until its first
// token (kill-before-held-first-token).
func (x *exposures) owed(b *exposedBinding) int {
	if b.tokens == 0 {
		return min(x.lacking(b), b.has-b.found)
	}
	return x.lacking(b)
}

// repairing reports whether some heir has yet to get back to where its generation was, or has a peer that races it.
func (x *exposures) repairing() bool {
	for _, b := range x.bindings {
		if !b.ended && (b.current && b.has < b.resume || !b.current && b.rebuilds) {
			return true
		}
	}
	return false
}

// worst is the longest that the loss of a process and its machine would make a stream wait, if its peers shared the rebuilds.
func (x *exposures) worst(p *process, positions func(*exposedBinding) int) time.Duration {
	longest, sum, peers := 0, 0, p.healthyPeers()
	for _, b := range x.bindings {
		if b.holder != nil && b.stage == p.info.Stage && !apart(b.holder, p) && b.current && !b.ended && peers > 0 {
			own := positions(b)
			longest, sum = max(longest, own), sum+own
		}
	}
	return time.Duration(max(longest, sum/max(peers, 1))) * p.world.cost
}

// judge reports whether a process keeps the rule.
func (x *exposures) judge(p *process) bool {
	worst := x.worst(p, x.owed)
	if worst > mostExposed {
		p.world.problem("the loss of %v would cost a stream %v of rebuilding", p, worst)
	}
	return worst <= mostExposed
}

func apart(a, b *process) bool { return a != b && (a.info.Host == "" || a.info.Host != b.info.Host) }

func (p *process) runsStage() bool { return p.holder != nil && !p.dead && !p.paused }

// healthyPeers counts the processes that would take a stage's work if its machine were lost.
func (p *process) healthyPeers() (count int) {
	for _, other := range p.world.processes {
		if other.runsStage() && other.lease != nil && !other.draining && other.info.Stage == p.info.Stage && apart(other, p) {
			count++
		}
	}
	return count
}

// judgeExposure demands, from now until stop is called, that no one loss would cost a stream 5 s.
func (s *script) judgeExposure() (stop func()) {
	stopped := false
	var look func()
	look = func() {
		breaks := func(p *process) bool { return p.runsStage() && !s.exposures.judge(p) }
		if !stopped && !slices.ContainsFunc(s.processes, breaks) {
			s.after(20*time.Millisecond, look)
		}
	}
	look()
	return func() { stopped = true }
}
