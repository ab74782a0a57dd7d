package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has streams of one completion that go different ways, as an inexact model's can.

var forksMode = mode{name: "forks", maxFaults: 6, healing: 1, replicas: 2, forks: true, faults: []namedFault{
	{"unheard failover", unheardFailover}, {"unheard failover", unheardFailover}, {"unheard failover", unheardFailover},
	{"kill", kill}, {"drain", drain}, {"resume", resume}, {"cancel", cancel}, {"meddling", meddle},
}}

func runForks(seed uint64, trace io.Writer) Result { return runMode(&forksMode, seed, trace) }

// unheardFailover cuts a stream's gateway off from its route. The client misses what the heirs compute, and resumes at
// the other gateway, which may be late to reach them. Then some of the route goes, so that they are heirs again.
func unheardFailover(w *world, _ *process) func() {
	c := oneOf(w.random, w.clients...)
	unheard := c.stream
	if unheard == nil || !c.request.Resumable || len(c.request.Seen) == 0 {
		return nil
	}
	var route, others []*process
	for _, p := range w.processes {
		if slices.ContainsFunc(unheard.route, func(id link.Identity) bool { return id.Name == p.name }) {
			route = append(route, p)
		} else if p.holder != nil {
			others = append(others, p)
		}
	}
	c.stream = nil
	w.after(8*w.permit, w.part(unheard.gateway, route))
	length, until := unheard.generation.Length()+2+w.random.IntN(4), w.now+8*w.permit
	var look func()
	look = func() {
		if !unheard.ended && unheard.generation.Length() < length && w.now < until {
			w.after(w.latency, look)
			return
		}
		c.stream, c.refusedBy, c.resumedFrom = unheard, unheard.gateway, len(c.request.Seen)
		c.hangUp(0)
		if other := w.pick(func(p *process) bool { return p.owner != nil && p != unheard.gateway }); other != nil && w.chance(0.7) {
			w.after(between(w.random, w.permit, 6*w.permit), w.part(other, others))
		}
		c.connect()
		w.after(w.upTo(10*w.permit), func() {
			for _, p := range route {
				if !c.done && !p.dead && !p.draining && w.chance(0.7) {
					w.after(w.upTo(time.Second), oneOf(w.random, kill, drain)(w, p))
				}
			}
		})
	}
	look()
	return nil
}

func TestForkedCompletions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		if r := runForks(seed, tracer()); !r.OK() {
			t.Fatal(&r)
		}
	}
}

func TestForkedSeedsThatOnceFailed(t *testing.T) {
	for bug, seed := range map[string]uint64{
		"a resume did not wait for a holder whose neighbour had died": 8474,
		"the checker missed a cut that began during a search":         9903,
		"a simulated twin did not say that it had notes":              6682,
		"an input that was never run counted as a result":             71003393,
	} {
		if r := runForks(seed, nil); !r.OK() {
			t.Errorf("%s:\n%v", bug, &r)
		}
	}
}

// forks is a completion whose gateway lost its way to the first replica, and got some tokens from the second.
// The client has missed those. Its resume at another gateway goes on at the first replica, and is now further.
type forks struct {
	*script
	client        *client
	first, second []*process
}

func newForks(t *testing.T, missed int, change ...func(*setup)) *forks {
	s := newScript(t, append(change, replicas(2), twoGateways, inexact)...)
	c := s.streaming(20)
	f, unheard := &forks{script: s, client: c}, c.stream
	for stage := range s.stages {
		holder := s.at(c, stage)
		f.first = append(f.first, holder)
		f.second = append(f.second, s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == stage && p != holder }))
	}
	c.stream = nil
	other := s.pick(func(p *process) bool { return p.owner != nil && p != unheard.gateway })
	s.after(3*time.Second, s.part(unheard.gateway, f.first))
	length := unheard.generation.Length() + missed
	s.await("the second replica's tokens", func() bool { return unheard.generation.Length() >= length })
	unheard.gateway.turn(func(now clock.Time) { unheard.gateway.owner.Cancel(unheard.generation, owner.ErrHandedOff, now) })
	heal := s.part(other, f.second)
	c.refusedBy = unheard.gateway
	c.connect()
	s.awaitTokens(c, missed+3)
	heal()
	return f
}

// part cuts a gateway off from some stages, whichever way it tries.
func (w *world) part(gateway *process, stages []*process) (heal func()) {
	return w.network.partition(&cut{total: true, blocks: linksBetween(gateway, stages)})
}

func linksBetween(gateway *process, stages []*process) func(from, to *process) bool {
	return func(from, to *process) bool {
		return from == gateway && slices.Contains(stages, to) || to == gateway && slices.Contains(stages, from)
	}
}

// adopt makes what the second replica has the resume's standbys.
func (f *forks) adopt() {
	gateway, g := f.client.stream.gateway, f.client.stream.generation
	gateway.turn(func(now clock.Time) {
		for _, p := range gateway.owner.Peers() {
			if p.Address.Instance == f.second[p.Stage].links.Instance() {
				gateway.owner.AddSpare(g, p.Stage, p, owner.Spare{Copy: true, Adopt: true}, now)
			}
		}
	})
	for stage, p := range f.second {
		f.await("the adoption", func() bool { return f.count(record.Reused, p) > 0 })
		f.expect(g.Current(stage).Peer().Address.Instance == f.first[stage].links.Instance(), "stage %d is not on the first replica", stage)
	}
}

// The standbys take over after they could be compared with their sources, or before.
func TestAResumeGoesOnFromNoStandbyOfAnotherFork(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*script, *process){"kill": (*script).kill, "drain": func(_ *script, p *process) { p.drain() }}
	for name, change := range map[string]func(*setup){"small logs": func(*setup) {}, "large logs": wideActivations} {
		for fault, inject := range faults {
			for _, stages := range []int{1, 2, 3} {
				for _, after := range []int{0, 40} {
					for _, lost := range []int{0, stages - 1, stages} { // the last means all
						t.Run(fmt.Sprint(name, "/", fault, "/", stages, "/", after, "/", lost), func(t *testing.T) {
							f := newForks(t, 5, change, func(s *setup) { s.stages = stages })
							f.adopt()
							f.awaitTokens(f.client, after)
							for stage, p := range f.first {
								f.expect(after == 0 || f.second[stage].holder.Stats().Spares == 0, "measured: the other fork still passes for stage %d's standby", stage)
								if lost == stage || lost == stages {
									inject(f.script, p)
								}
							}
							f.awaitClients()
							f.expect(f.client.err == nil && len(f.problems) == 0, "measured: %d problems; it ended with %v: %q",
								len(f.problems), f.client.err, f.problems[:min(len(f.problems), 1)])
						})
					}
				}
			}
		}
	}
}

// The next turn starts from what the second replica has stored.
func TestNoForkIsStoredUnderTheNamesOfAnother(t *testing.T) {
	for name, leave := range map[string]func(*forks){
		"by a standby": func(f *forks) {
			f.adopt()
			f.awaitClients()
			f.runFor(time.Second)
			f.kill(f.first[0])
		},
		"by a resume that is left at once": func(f *forks) {
			c := f.client
			c.hangUp(0)
			f.kill(f.first[0])
			f.runFor(50 * time.Millisecond)
			c.connect()
			f.await("a route to the fork", func() bool {
				return !c.stream.generation.Seeks(0) && c.stream.generation.Routed()
			})
			c.cancel()
		},
	} {
		f := newForks(t, 50, func(s *setup) { s.stages, s.keepTurns = 1, time.Minute })
		leave(f)
		f.runFor(time.Second)
		last := f.client.request
		next := f.send(0, owner.Request{Prompt: slices.Concat(last.Prompt, last.Seen)[:70], MaxTokens: 5, Sampling: last.Sampling})
		f.awaitClients()
		f.expect(len(next.generations) == 1, "%s: the next turn found another history stored, and began again", name)
		f.expect(next.err == nil && len(f.problems) == 0, "%s: the next turn ended with %v: %q", name, next.err, f.problems)
	}
}

// The last stage's heir gives other tokens, which stand because the first ones' notes are lost. The
// earlier stages and their standbys have all followed the first ones.
func TestAResumeThatGoesAnotherWayDoesNotFail(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*setup){"small logs": func(*setup) {}, "large logs": wideActivations} {
		for _, stages := range []int{2, 3} {
			s := newScript(t, inexact, standbys, change, func(s *setup) { s.stages, s.notes = stages, true })
			request := owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: 200, Resumable: true}
			request.Sampling.Seed = 1
			c := s.send(0, request)
			s.awaitTokens(c, 30)
			unheard := c.stream
			c.stream = nil
			s.runFor(time.Second)
			for _, p := range s.processes {
				if p.holder != nil && p.info.Stage == stages-1 && !p.holder.Empty() {
					s.kill(p)
				}
			}
			s.runFor(time.Second)
			c.stream = unheard
			c.hangUp(0)
			s.runFor(50 * time.Millisecond)
			c.connect()
			s.awaitClients()
			s.expect(c.err == nil && len(s.problems) == 0, "%s, %d stages: it ended with %v: %q", name, stages, c.err, s.problems)
		}
	}
}

func TestAHintNamesTheModeThatItsSeedDoesNotPick(t *testing.T) {
	for mode, want := range map[string]string{modeOf(7).name: "make sim SEED=7", forksMode.name: "make sim SEED=7 MODE='forks'"} {
		if text := (&Result{Seed: 7, Mode: mode}).String(); !strings.HasSuffix(text, want) {
			t.Errorf("want %q at the end of\n%s", want, text)
		}
	}
}

// The holder that the cursor names gets an input once its permit has lapsed. Its heir has run that step, and no more.
func TestAResumePrefersAResultToAnInputThatWasNeverRun(t *testing.T) {
	t.Parallel()
	resumeAfterLateInput(t, true)
	resumeAfterLateInput(t, false)
}

func resumeAfterLateInput(t *testing.T, beforeEviction bool) {
	t.Helper()
	s := newScript(t, replicas(2), twoGateways, func(s *setup) { s.stages = 1 })
	c := s.streaming(20)
	unheard, first := c.stream, s.at(c, 0)
	c.stream = nil
	healInputs, healAnswers := s.block(unheard.gateway, first), s.block(first, unheard.gateway)
	length := unheard.generation.Length()
	deliver := func() {
		accepted := s.count(record.Accepted, first)
		healInputs()
		s.await("the late input", func() bool { return s.count(record.Accepted, first) > accepted })
		healInputs = s.block(unheard.gateway, first)
	}
	if beforeEviction {
		s.runFor(500 * time.Millisecond) // so that the input comes with no permit, and before the work is taken back
		deliver()
	}
	s.await("the heir's step", func() bool {
		return slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Stepped && e.by != first })
	})
	s.expect(unheard.generation.Length() == length, "the first holder got the input in time")
	unheard.gateway.turn(func(now clock.Time) { unheard.gateway.owner.Cancel(unheard.generation, owner.ErrHandedOff, now) })
	if !beforeEviction {
		deliver()
	}
	c.refusedBy = unheard.gateway
	c.connect()
	s.awaitTokens(c, 2)
	healInputs()
	healAnswers()
	redone := s.finish().RedoneSteps
	s.expect(redone == 0, "measured: %d steps ran again", redone)
}

// The later stages of the client's fork are lost, so its next resume finds only the other fork's.
func TestAResumeTakesNoLaterStagesOfAnotherFork(t *testing.T) {
	t.Parallel()
	for _, missed := range []int{2, 20} {
		for _, stages := range []int{2, 3} {
			f := newForks(t, missed, func(s *setup) { s.stages = stages })
			f.runFor(time.Second) // in which the other replica is heard again
			f.client.cutWithNoRest()
			f.kill(f.first[stages-1])
			if stages > 2 {
				f.kill(f.first[1])
			}
			f.runFor(50 * time.Millisecond)
			f.client.connect()
			f.awaitClients()
			f.expect(f.client.err == nil && len(f.problems) == 0, "it ended with %v: %q", f.client.err, f.problems)
		}
	}
}
