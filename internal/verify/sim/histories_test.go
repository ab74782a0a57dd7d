package sim

import (
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// This file has seeded runs whose histories take far over 5 s to compute: conversations, and questions
// on shared prompts. They suffer one loss after another, with planned changes in between. The rule of
// exposures_test.go is judged throughout, except while copies are being remade, and so is every wait
// between two tokens. A first token also waits for other prompts, which no loss is to blame for.

const (
	// longHistories is their mode. They are costly, so TestSeeds runs them only if it is asked for.
	longHistories = "long histories"
	// After a loss, or once a peer has appeared, holders get settleTime to be trusted, and copies remakeTime to be remade.
	settleTime, remakeTime = 8 * time.Second, 40 * time.Second
	// historiesLast is how long new requests and faults come.
	historiesLast = 80 * time.Second
)

type histories struct {
	*world
	exposures exposures
	// whole is since when every stage has had a peer and no fault. remaking lasts from before then until little is exposed.
	whole     clock.Time
	remaking  bool
	changedAt clock.Time // when the last planned change began
}

func TestLongHistoriesStayProtected(t *testing.T) {
	t.Parallel()
	failovers := 0
	for seed := range uint64(12) {
		r := runHistories(seed, tracer())
		if !r.OK() {
			t.Error(&r)
		}
		failovers += r.Report.Failovers
	}
	if failovers < 20 {
		t.Errorf("there were %d failovers: too few to show anything", failovers)
	}
}

func TestLongHistoriesThatOnceLostTheirProtection(t *testing.T) {
	t.Parallel()
	for seed, what := range map[uint64]string{
		5041:  "the only copy off a machine is half made, on a holder that drains",
		30573: "streams leave a slow heir whose standbys caught up while it was loading",
	} {
		if r := runHistories(seed, tracer()); !r.OK() {
			t.Errorf("when %s: %v", what, &r)
		}
	}
}

// promptAtAnHeir returns a prompt that lost its only holder after 6 s, and has two new ones.
func promptAtAnHeir(t *testing.T, change ...func(*setup)) (*script, *client) {
	t.Helper()
	s := costly(t, append(change, replicas(1))...)
	c := s.request(longHistory, 5)
	s.runFor(6 * time.Second)
	s.crash(s.at(c, 0), betweenTurns, false, false)
	s.startStage(1, 0, "", false)
	s.startStage(2, 0, "", false)
	return s, c
}

func TestAPromptThatIsComputedAgainHasAStandby(t *testing.T) {
	s, c := promptAtAnHeir(t, oneStage)
	s.runFor(4800 * time.Millisecond)
	s.expect(s.exposed(c) == nil, "measured: %v", s.exposed(c))
	s.crash(s.at(c, 0), betweenTurns, false, false)
	rebuilt := s.finish().RebuiltPositions
	s.expect(rebuilt < 7000, "measured: two losses had %d positions rebuilt, and one costs 6,000", rebuilt)
}

func TestAStandbyDoesNotRepeatItsHeirsDivergence(t *testing.T) {
	s, c := promptAtAnHeir(t)
	s.await("the heir", func() bool { return !s.at(c, 0).dead })
	heir := s.at(c, 0)
	s.flaws = append(s.flaws, flaw{replica: heir.info.Replica, share: 1})
	s.awaitClients()
	measured(t, "the request ended with: %v", c.err)
	s.expect(c.err == nil && heir.holder.Stats().Diverged == 1, "want it to outlast one divergence")
	s.expect(slices.Equal(c.request.Seen, c.want), "its tokens are wrong")
}

func drawHistoriesSetup(random *rand.Rand) setup {
	s := setup{
		stages: oneOf(random, 1, 2, 2, 3), replicas: oneOf(random, 2, 2, 3, 4), gateways: oneOf(random, 1, 2), hosts: oneOf(random, 0, 0, 2, 4),
		standby: oneOf(random, placement.ByBudget, placement.ByBudget, placement.Always),
		window:  holder.DefaultWindow, memory: plenty, permit: steer.DefaultPermit, stepDelay: 200 * time.Millisecond,
		cost:    between(random, 2*time.Millisecond, 8*time.Millisecond),
		latency: between(random, 200*time.Microsecond, 5*time.Millisecond),
		vouches: random.IntN(4) > 0, disks: random.IntN(4) > 0, keepTurns: oneOf(random, 0, 5*time.Minute, 5*time.Minute, 5*time.Minute),
		stateBytes: oneOf(random, 64, 1024, 4096), stateIgnoresSampling: true, maxPositions: 1 << 14, allFaults: true, eventLimit: 10 * maxEvents,
	}
	s.device.callCost = oneOf(random, 0, 5*time.Millisecond, 20*time.Millisecond)
	if random.IntN(4) == 0 {
		s.activationBytes = max(s.stateBytes*3/2, 256)
	}
	return s
}

func runHistories(seed uint64, trace io.Writer) (result Result) {
	random := rand.New(rand.NewPCG(seed, 0x5ec))
	h := &histories{world: newWorld(drawHistoriesSetup(random), random, trace)}
	h.say("%s: %+v", longHistories, h.setup)
	defer func() {
		if cause := recover(); cause != nil {
			h.problem("panic: %v\n%s", cause, debug.Stack())
		}
		result.Seed, result.Mode, result.Problems, result.Digest, result.Events = seed, longHistories, h.problems, h.digest, h.events
	}()
	h.watch = h.exposures.note
	h.warmUp()
	for range 1 + random.IntN(2) {
		h.after(h.upTo(20*time.Second), h.readDocument)
	}
	h.after(h.upTo(30*time.Second), h.strike)
	h.look()
	h.runFor(historiesLast)
	h.awaitClients()
	h.awaitZeroState()
	result.Report = h.checker.Finish(h.now)
	for _, c := range h.clients {
		if c.err != nil && !c.refused || c.longestWait > 5*time.Second {
			h.problem("client %d waited up to %v between tokens, and ended with: %v", c.number, c.longestWait, c.err)
		}
	}
	return result
}

// readDocument sends a long prompt. Others ask about it, while it runs or later, and each starts a conversation.
func (h *histories) readDocument() {
	document := randomPrompt(h.random, int(between(h.random, 3*time.Second, 14*time.Second)/h.cost))
	first := h.converse(document, nil)
	for range h.random.IntN(3) {
		burst := oneOf(h.random, 1, 1, 3)
		h.after(h.upTo(historiesLast-h.now), func() {
			for range burst {
				h.converse(document, first)
			}
		})
	}
}

// converse adds a turn to a history, and goes on from its answer for as long as the run lasts.
func (h *histories) converse(history []model.Token, follows *client) *client {
	c := h.send(0, owner.Request{
		Prompt: slices.Concat(history, randomPrompt(h.random, 1+h.random.IntN(70))), MaxTokens: 1 + h.random.IntN(150/h.stages),
		Sampling: model.Sampling{Seed: uint64(h.random.Uint32())}, Resumable: true,
	})
	if c.follows = follows; follows == nil {
		c.follows = c // it may come after a question on its document
	}
	var await func()
	await = func() {
		switch {
		case h.now > historiesLast || c.err != nil:
		case c.done:
			h.converse(slices.Concat(c.request.Prompt, c.request.Seen), c)
		default:
			h.after(h.upTo(8*time.Second), await)
		}
	}
	await()
	return c
}

func (h *histories) some(is func(*process) bool) bool {
	return slices.ContainsFunc(h.processes, func(p *process) bool { return p.runsStage() && is(p) })
}

func (h *histories) lossCost(p *process) time.Duration {
	return h.exposures.worst(p, h.exposures.lacking)
}

// look judges the rule, unless copies are being remade.
func (h *histories) look() {
	switch {
	case h.some(func(p *process) bool { return p.healthyPeers() == 0 }):
		h.whole, h.remaking = max(h.whole, h.now), true
	case h.remaking && h.now-h.whole < remakeTime:
		h.remaking = h.now-h.whole < settleTime || h.exposures.repairing() || h.some(func(p *process) bool { return p.draining || h.lossCost(p) > mostExposed/2 })
	case h.some(func(p *process) bool { return !h.exposures.judge(p) }):
		h.whole, h.remaking = clock.Never, true // what followed would show nothing new
		return
	default:
		h.remaking = false
	}
	h.after(50*time.Millisecond, h.look)
}

// strike does a loss or a planned change, once the copies that the last loss cost have been remade.
func (h *histories) strike() {
	victim := h.pick(func(p *process) bool { return p.runsStage() && !p.draining && !p.holder.Empty() })
	switch {
	case h.now > historiesLast:
		return
	case h.remaking || victim == nil:
	case h.chance(0.5):
		h.lose(victim)
	default:
		h.changedAt = h.now
		f := oneOf(h.random, namedFault{"drain", drain}, namedFault{"move", move}, namedFault{"join", join}, gatewayDrain)
		h.say("FAULT %s: %v", f.name, victim)
		h.undoSoon(f.do(h.world, victim))
	}
	h.after(between(h.random, 200*time.Millisecond, 15*time.Second), h.strike)
}

// lose kills or freezes a process, its replica or its machine, if that leaves a healthy peer of each.
// It spares one that is over the limit, which either look has reported or is a known issue.
func (h *histories) lose(victim *process) {
	with := oneOf(h.random,
		func(p *process) bool { return p == victim },
		func(p *process) bool {
			return p.info.Replica == victim.info.Replica && !p.draining
		},
		func(p *process) bool { return !apart(p, victim) },
	)
	lost := slices.DeleteFunc(slices.Clone(h.processes), func(p *process) bool { return !p.runsStage() || !with(p) })
	if slices.ContainsFunc(lost, func(p *process) bool { return p.healthyPeers() == 0 || h.lossCost(p) > mostExposed }) {
		return
	}
	h.say("FAULT loss: %v", lost)
	freezes, silent := h.chance(0.3), h.chance(0.5)
	h.whole, h.remaking = clock.Never, true
	undo := forAll(lost, func(p *process) func() {
		if freezes {
			return h.freeze(p, betweenTurns, false)
		}
		return h.crash(p, betweenTurns, silent, false)
	})
	h.undoSoon(func() {
		undo()
		h.whole = h.now
	})
}

func (h *histories) undoSoon(undo func()) {
	if undo != nil {
		h.after(between(h.random, 500*time.Millisecond, 8*time.Second), undo)
	}
}
