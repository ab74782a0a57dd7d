package sim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// draftsMode runs the other modes with drafts.
const draftsMode = "drafts"

func runWithDrafts(seed uint64, trace io.Writer) Result {
	m := *modeOf(seed)
	switch rand.New(rand.NewPCG(seed, 66)).IntN(12) {
	case 0, 1:
		m = resumesMode
	case 2:
		m = flawsMode
	case 3: // a crowd with poison fails innocent requests, with drafts or without: see journal/several-tokens-a-pass.md
		m.crowds, m.tiered = !m.poisons, seed%2 == 0 && !m.covered && !m.gentle && !m.poisons
	}
	m.name, m.drafts = draftsMode, true
	return runMode(&m, seed, trace)
}

func TestDraftsKeepThePromisesThroughFaults(t *testing.T) {
	t.Parallel()
	kept, steps := 0, 0
	for seed := range uint64(150) {
		r := runWithDrafts(seed, tracer())
		if !r.OK() {
			t.Fatal(&r)
		}
		kept, steps = kept+r.keptDrafts, steps+r.Report.Steps
	}
	if t.Logf("%d of %d steps were drafts", kept, steps); kept < steps/20 {
		t.Error("that is too few to show anything")
	}
}

// drafting gives engines dear calls and four drafts. One token in so many is a surprise, or all are with 0.
func drafting(surprise uint32) func(*setup) {
	return func(s *setup) {
		s.stepDelay, s.cost, s.surprise, s.device = 0, 200*time.Microsecond, surprise, device{callCost: 5 * time.Millisecond, drafts: 4}
	}
}

func TestDraftsSpeedUpOnlyWhatRepeats(t *testing.T) {
	t.Parallel()
	took := func(surprise uint32, drafts int) float64 {
		s := newScript(t, drafting(surprise), func(s *setup) { s.device.drafts = drafts })
		c, began := s.request(20, 400), s.now
		s.await("the end", func() bool { return c.done })
		took := s.now - began
		s.finishSmoothly()
		return took.Seconds()
	}
	if gain := took(1<<20, 0) / took(1<<20, 4); gain < 4 {
		t.Errorf("a reply that repeats itself is %.2f times as fast with drafts, want 4", gain)
	}
	if gain := took(0, 0) / took(0, 4); gain < 0.99 {
		t.Errorf("a reply that repeats nothing is %.3f times as fast with drafts, want 0.99", gain)
	}
}

// Each stage fails at each point of a pass: as it or another computes drafts, as the gateway accepts them, and as they are kept.
func TestAFaultInMidPassRunsNoAcceptedDraftTwice(t *testing.T) {
	t.Parallel()
	type point struct {
		kind  record.Kind
		stage int
	}
	points := []point{{record.Drafted, 0}, {record.Drafted, 1}, {record.Drafted, 2}, {record.Foreseen, 3}, {record.Kept, 0}, {record.Kept, 1}, {record.Kept, 2}}
	for name, fault := range map[string]func(*script, *process){
		"kill":   (*script).kill,
		"freeze": func(s *script, p *process) { s.freezeFor(p, betweenTurns, time.Second) },
		"drain":  func(_ *script, p *process) { p.drain() },
	} {
		for _, at := range points {
			for victim := range 3 {
				for _, copies := range []func(*setup){standbys, replicas(3)} {
					s := newScript(t, drafting(16), copies)
					c := s.streaming(20)
					s.awaitTokens(c, 30)
					s.next(at.kind, at.stage)
					fault(s, s.at(c, victim))
					if f := s.finish(); f.RedoneSteps > 0 && name == "drain" || t.Failed() {
						t.Fatalf("with a %s of stage %d after %+v, %d steps were redone", name, victim, at, f.RedoneSteps)
					}
				}
			}
		}
	}
}

func TestStreamsWithDraftsGoOnWhenTheirStagesBecomeGuests(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := withJuries(t, seed, 3, replicas(1), drafting(16))
		host := s.gateway()
		for range 3 {
			c := s.newClient(s.upTo(time.Second), 20, 400)
			c.via, c.request.Resumable = host, false
		}
		s.runFor(1500 * time.Millisecond)
		_, heal := s.splitWithOneGateway(host)
		s.awaitClients()
		heal()
		s.verdict()
		s.expect(countFailed(s.clients)+s.stepsAgain() == 0, "seed %d: a stream has failed, or a step ran again", seed)
	}
}

func TestAMachineThatOnlyDeclinedAResumeFailsNoneByItsConviction(t *testing.T) {
	t.Parallel()
	if r := runWithDrafts(40337, tracer()); !r.OK() {
		t.Error(&r)
	}
}
