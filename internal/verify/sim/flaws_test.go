package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/wire"
)

var flawsMode = mode{name: "flaws", maxFaults: 3, healing: 1, replicas: 3, stagesOnly: true, flaws: true, faults: []namedFault{
	{"kill", kill}, {"pause", pause}, {"drain", drain}, {"join", join}, {"resume", resume}, {"resume", resume}, gatewayDrain,
}}

func runFlaws(seed uint64, trace io.Writer) Result { return runMode(&flawsMode, seed, trace) }

// A standby takes over during a prompt, with a stored prefix that rests on a machine convicted since.
func TestAStandbysWrongHeadStartFailsNoPrompt(t *testing.T) {
	if r := runFlaws(4228, tracer()); !r.OK() {
		t.Fatal(&r)
	}
}

func TestSeedsWithAMachineThatComputesWrongly(t *testing.T) {
	t.Parallel()
	failed := 0
	for seed := range uint64(100) {
		r := runFlaws(seed, tracer())
		if failed += r.Report.Failed; !r.OK() {
			t.Fatal(&r)
		}
	}
	if measured(t, "%d streams failed", failed); failed == 0 {
		t.Error("no flaw was found while it had a stream")
	}
}

// newChecked starts some machines, each with one replica whose engines are checked.
func newChecked(t *testing.T, machines int, change ...func(*setup)) *script {
	t.Helper()
	checked := func(s *setup) { s.replicas, s.stages, s.checked, s.ownHosts = machines, 2, true, true }
	s := newScript(t, append([]func(*setup){checked}, change...)...)
	t.Cleanup(func() { measured(t, "%q are out at %v", s.out(), s.now) })
	return s
}

func (s *script) spoil(p *process, share float64) {
	s.flaws = append(s.flaws, flaw{replica: p.info.Replica, stage: p.info.Stage, share: share})
}

// joinChecked starts a replica, and returns its first stage.
func (s *script) joinChecked(replica int, flawed bool) *process {
	if flawed {
		s.flaws = append(s.flaws, flaw{replica: replica, share: 1})
	}
	s.join(replica)
	p := s.processes[len(s.processes)-s.stages]
	s.runFor(500 * time.Millisecond)
	return p
}

// out returns the holders that a gateway names as computing wrongly.
func (s *script) out() (names []string) {
	for _, h := range s.gateway().owner.Holders() {
		if h.Miscomputes && h.State == "broken" && strings.Contains(h.Reason, "on "+h.Host) {
			names = append(names, h.Name)
		}
	}
	return names
}

func (s *script) expectOut(names ...string) {
	s.t.Helper()
	s.expect(slices.Equal(s.out(), names), "%q are out, and not %q", s.out(), names)
}

func (s *script) awaitConviction(p *process) (took time.Duration) {
	s.t.Helper()
	began := s.now
	s.await("a conviction", func() bool { return p.guilt.outAt > 0 })
	s.runFor(newsTime)
	return p.guilt.outAt - began
}

func (s *script) expectMiscomputed(c *client) {
	s.t.Helper()
	s.await("an ending", func() bool { return c.done })
	s.expect(errors.Is(c.err, owner.ErrMiscomputed), "a stream that may be wrong ended with %v", c.err)
}

// expectService demands right answers to more requests than there are replicas.
func (s *script) expectService() {
	s.t.Helper()
	first := len(s.clients)
	for range 12 {
		s.request(20, 30)
	}
	s.verdict()
	for _, c := range s.clients[first:] {
		s.expect(c.err == nil && slices.Equal(c.request.Seen, c.want), "client %d has no right answer: %v", c.number, c.err)
	}
}

func TestANewcomerThatComputesWronglyGetsNoWork(t *testing.T) {
	for machines := 1; machines <= 3; machines++ {
		s := newChecked(t, machines, standbys)
		bad := s.joinChecked(9, true)
		s.runFor(20 * time.Second)
		s.expectService()
		s.expectOut(bad.name)
		s.expect(s.count(record.Bound, bad) == 0, "it got work or state beside %d machines", machines)
		s.expect(len(s.gateway().owner.Convicted()) == 0, "it was admitted for a moment")
	}
}

func TestAMachineThatWasKeptOutDoesNotWinByBeingLeftAlone(t *testing.T) {
	s := newChecked(t, 1)
	good, bad := s.processes[0], s.joinChecked(9, true)
	s.crash(good, betweenTurns, false, false)
	s.runFor(5 * time.Second)
	s.expectOut(bad.name)
	s.replace(good)
	s.runFor(5 * time.Second)
	s.expectService()
	s.expectOut(bad.name)
}

func TestASilentMachineLetsNoWrongNewcomerIn(t *testing.T) {
	s := newChecked(t, 1)
	c := s.streaming(10)
	s.after(10*time.Second, s.block(s.at(c, 0), s.gateway()))
	s.runFor(6 * time.Second)
	bad := s.joinChecked(9, true)
	s.runFor(wire.LongCall)
	s.expectOut(bad.name)
	s.runFor(10 * time.Second)
	s.verdict()
	s.expect(s.count(record.Bound, bad) == 0, "it got work while its only peer was out of reach")
}

func TestMostMachinesOutvoteTheFirst(t *testing.T) {
	s := newChecked(t, 0)
	bad, second := s.joinChecked(0, true), s.joinChecked(1, false)
	s.expectOut(second.name)
	c := s.streaming(10)
	s.joinChecked(2, false)
	s.expectMiscomputed(c)
	s.expectService()
	s.expectOut(bad.name)
}

// With two machines it is the older that goes wrong, so that only its changed answer can tell.
func TestAMachineThatGoesWrongIsFoundAndItsStreamsFail(t *testing.T) {
	for _, machines := range []int{2, 3, 7} {
		for stage := range 2 {
			for _, share := range []float64{1, 0.1} {
				s := newChecked(t, 1, standbys, func(s *setup) { s.gateways = 2 })
				c := s.request(20, 3000)
				for replica := 1; replica < machines; replica++ {
					s.joinChecked(replica, false)
				}
				bad := s.at(c, stage)
				s.spoil(bad, share)
				took := s.awaitConviction(bad)
				measured(t, "of %d machines, one that gets %v of its positions wrong is found in %v", machines, share, took)
				s.expect(share < 1 || took < 2500*time.Millisecond, "that is too long")
				s.expectMiscomputed(c)
				s.expectService()
				s.expectOut(bad.name)
			}
		}
	}
}

func TestAFlawThatTheFirstInputMissesIsOutvoted(t *testing.T) {
	s := newChecked(t, 3)
	s.flaws = append(s.flaws, flaw{share: 1, spares: func(seed uint32) bool { return seed == warmup.FirstInput }})
	s.awaitConviction(s.processes[0])
	s.expectService()
	s.expectOut(s.processes[0].name)
}

func TestALoneReplicaServesUntilItChangesItsAnswer(t *testing.T) {
	s := newChecked(t, 1)
	s.runFor(10 * time.Second)
	s.expectService()
	c := s.request(20, 3000)
	s.awaitTokens(c, 1)
	s.spoil(s.at(c, 1), 1)
	s.expectMiscomputed(c)
}

func TestASilentOrSlowPeerDelaysNoVote(t *testing.T) {
	for name, hinder := range map[string]func(*script, *process){
		"frozen": func(s *script, p *process) { s.freeze(p, betweenTurns, false) },
		"slow":   func(_ *script, p *process) { p.engine.slowness = 2000 },
	} {
		s := newChecked(t, 3)
		hinder(s, s.processes[2])
		s.join(3)
		s.runFor(100 * time.Millisecond)
		serves := func(h steer.HolderView) bool { return h.Name == "m/r3/s0" && h.State == "serving" }
		s.expect(slices.ContainsFunc(s.gateway().owner.Holders(), serves), "a newcomer waits for a %s peer", name)
		s.flaws = append(s.flaws, flaw{share: 1, spares: func(seed uint32) bool { return seed == warmup.FirstInput }})
		took := s.awaitConviction(s.processes[0])
		s.expect(took < 2500*time.Millisecond+wire.LongCall && len(s.problems) == 0, "beside a %s peer, a conviction took %v: %q", name, took, s.problems)
	}
}

// The slow peer could turn the vote into a tie, so nobody is convicted yet.
func TestASlowPeerKeepsNoDisputedMachineAtWork(t *testing.T) {
	s := newChecked(t, 3)
	s.processes[2].engine.slowness = 2000
	s.join(3)
	s.runFor(100 * time.Millisecond)
	s.spoilSlyly(0)
	s.runFor(2500*time.Millisecond + wire.LongCall)
	serves := func(h steer.HolderView) bool { return h.Name == "m/r0/s0" && h.State == "serving" }
	s.expect(!slices.ContainsFunc(s.gateway().owner.Holders(), serves), "the wrong machine still serves")
}

// The engine is so slow that no check is due for 30 s.
func TestADivergenceStartsACheckAtOnce(t *testing.T) {
	s := newChecked(t, 3, func(s *setup) { s.cost = 20 * time.Millisecond })
	c := s.streaming(10)
	bad := s.at(c, 0)
	s.spoil(bad, 1)
	s.awaitTokens(c, 3)
	s.freezeFor(bad, betweenTurns, 400*time.Millisecond)
	took := s.awaitConviction(bad)
	s.expect(took < 3*time.Second, "it was found after %v", took)
}

func TestAStreamOutlivesAWrongHolderThatWasLostBeforeItGaveAnything(t *testing.T) {
	s := newChecked(t, 2, func(s *setup) { s.cost = 20 * time.Millisecond })
	c := s.request(10, 1500)
	s.next(record.Stepped, 0)
	bad := s.at(c, 0)
	s.freezeFor(bad, betweenTurns, 600*time.Millisecond)
	s.awaitTokens(c, 5)
	s.expect(s.at(c, 0) != bad, "it has kept its work")
	s.flaws = append(s.flaws, flaw{replica: bad.info.Replica, share: 1})
	s.awaitConviction(bad)
	s.runFor(time.Second)
	s.expect(!c.done, "measured: the stream ended with %v", c.err)
	s.finish()
}

func TestAStreamOutlivesAnHeirThatComputesWrongly(t *testing.T) {
	s := newChecked(t, 2, func(s *setup) { s.cost = 20 * time.Millisecond })
	c := s.request(10, 1500)
	s.awaitTokens(c, 5)
	good := s.at(c, 0)
	bad := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 0 && p != good })
	s.flaws = append(s.flaws, flaw{replica: bad.info.Replica, share: 1, spares: func(seed uint32) bool { return seed != c.seed() }})
	s.freezeFor(good, betweenTurns, 400*time.Millisecond)
	s.awaitTokens(c, 10)
	s.expect(bad.holder.Stats().Diverged == 1, "the heir diverged %d times", bad.holder.Stats().Diverged)
	s.flaws[0].spares = nil
	s.awaitConviction(bad)
	s.expect(!c.done, "the stream ended with %v", c.err)
	s.finish()
}

// The heir is frozen when it is chosen, and is given up before anyone has read from it.
func TestAStreamOutlivesTheConvictionOfAnHeirThatGaveItNothing(t *testing.T) {
	t.Parallel()
	for stage := range 2 {
		s := newChecked(t, 3)
		c := s.request(100, 1500)
		s.awaitTokens(c, 5)
		first, wakes := s.at(c, stage), map[*process]func(){}
		for _, p := range s.stagesWhere(func(p *process) bool { return p.info.Stage == stage && p != first }) {
			wakes[p] = s.freeze(p, betweenTurns, false)
		}
		s.kill(first)
		s.await("an heir", func() bool { return s.at(c, stage) != first })
		bad := s.at(c, stage)
		for p, wake := range wakes {
			if p != bad {
				wake()
			}
		}
		s.awaitTokens(c, 5)
		wakes[bad]()
		s.spoil(bad, 1)
		s.awaitConviction(bad)
		s.expect(!c.done, "measured: stage %d: the stream ended with %v", stage, c.err)
		s.finish()
	}
}

// movedOff returns a stream that has wrong tokens from a holder, and has gone on from a copy of its state.
func (s *script) movedOff(tokens int) (*client, *process) {
	c := s.request(100, tokens)
	bad := s.at(c, 0)
	s.flaws = append(s.flaws, flaw{replica: bad.info.Replica, share: 1, spares: func(seed uint32) bool { return seed != c.seed() }})
	s.awaitTokens(c, 5)
	s.flaws[0].spares = func(uint32) bool { return true }
	s.runFor(3 * time.Second)
	s.freezeFor(bad, betweenTurns, 500*time.Millisecond)
	s.runFor(time.Second)
	s.expect(s.at(c, 0) != bad && !c.done && c.request.Seen[0] != c.want[0], "the stream did not go on elsewhere with wrong tokens: %v", c.err)
	return c, bad
}

func TestAStreamFailsThoughItHasLeftTheMachine(t *testing.T) {
	s := newChecked(t, 3, standbys)
	c, bad := s.movedOff(3000)
	s.flaws[0].spares = nil
	s.awaitConviction(bad)
	s.expectMiscomputed(c)
	s.expectService()
}

func TestAWrongAnswerCannotBeResumedEvenAtANewGateway(t *testing.T) {
	s := newChecked(t, 3, standbys)
	c, bad := s.movedOff(600)
	c.hangUp(0)
	s.flaws[0].spares = nil
	s.awaitConviction(bad)
	s.crash(bad, betweenTurns, false, false)
	s.crash(s.gateway(), betweenTurns, false, false)()
	s.runFor(10 * time.Second)
	c.connect()
	s.expectMiscomputed(c)
	s.expectService()
}

func TestTurnsThatCameFromAMachineAreDroppedEverywhere(t *testing.T) {
	s := newChecked(t, 3, standbys, func(s *setup) { s.keepTurns, s.disks = time.Hour, true })
	c, bad := s.movedOff(300)
	s.awaitClients()
	s.flaws[0].spares = nil
	s.awaitConviction(bad)
	for _, p := range s.processes {
		s.expect(p.holder == nil || p.info.Stage > 0 || p.holder.Stats().KeptBytes == 0, "%v keeps a turn", p)
	}
	// Each holder of the later stage may have the turn too, and must replace it when it is first used.
	for range 6 {
		next := s.askAbout(c, 100, 5)
		s.awaitClients()
		s.runFor(time.Second)
		s.expect(slices.Equal(next.request.Seen, next.want), "a later turn is wrong: %v", next.err)
	}
	s.expect(s.clients[len(s.clients)-1].reused > 0, "the prompt is not stored again")
	s.verdict()
}

func TestChecksCostTheSameInAnyFleet(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]int{{1, 1}, {3, 1}, {40, 6}} {
		for _, cost := range []time.Duration{50 * time.Microsecond, 5 * time.Millisecond} {
			t.Run(fmt.Sprint(shape, cost), func(t *testing.T) {
				s := newChecked(t, shape[0], func(s *setup) { s.gateways, s.cost = shape[1], cost })
				messages := 0
				s.overhear = func(m wire.Message) {
					switch m.(type) {
					case *wire.Pages, *wire.Answers, *wire.Draft, *wire.Check, *wire.Checked:
						messages++
					}
				}
				const span = 10 * time.Minute
				s.runFor(span)
				most, fewest := 0.0, ^uint64(0)
				for _, p := range s.processes[:s.replicas*s.stages] {
					most, fewest = max(most, p.holder.Stats().Checking.Seconds()/span.Seconds()), min(fewest, p.holder.Stats().Checks)
				}
				rate := float64(messages) / span.Seconds() / float64(s.replicas*s.stages)
				measured(t, "at most %.2f%% of an engine, at least %d answers, and %.2f messages a second for each", 100*most, fewest, rate)
				s.expect(most <= 0.01 && fewest >= 40 && rate < 3, "checks are too dear or too rare")
			})
		}
	}
}

func TestAnEngineRationsTheChecksThatItIsAskedFor(t *testing.T) {
	s := newChecked(t, 1)
	const span = 2 * time.Minute
	p, gateway := s.processes[0], s.gateway()
	for s.now < span {
		gateway.turn(func(now time.Duration) { gateway.owner.Advise(s.peerOf(p), &wire.Check{}, now) })
		s.runFor(20 * time.Millisecond)
	}
	const burst = 10 * 8 * time.Millisecond
	s.expect(p.holder.Stats().Checking < span/100+burst, "checks took %v of %v", p.holder.Stats().Checking, span)
}
