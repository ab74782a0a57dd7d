package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/verify/audit"
)

// script is a world in which a test, and no nemesis, decides what goes wrong.
type script struct {
	*world
	t         *testing.T
	record    []recorded
	exposures exposures
	rests     rests
}

type recorded struct {
	record.Event
	by *process
}

type stageOf struct {
	generation uint64
	stage      int
}

// newScript starts three replicas of three stages and one gateway, unless change says otherwise.
func newScript(t *testing.T, change ...func(*setup)) *script {
	t.Helper()
	return newSeededScript(t, 1, change...)
}

func newSeededScript(t *testing.T, seed uint64, change ...func(*setup)) *script {
	t.Helper()
	config := setup{
		stages: 3, replicas: 3, gateways: 1, standby: placement.Never, window: holder.DefaultWindow, memory: plenty,
		permit: steer.DefaultPermit, stepDelay: 10 * time.Millisecond, cost: time.Millisecond, latency: time.Millisecond, vouches: true,
	}
	for _, f := range change {
		f(&config)
	}
	s := &script{world: newWorld(config, rand.New(rand.NewPCG(seed, 1)), tracer()), t: t}
	s.watch = func(p *process, e *record.Event) {
		for _, e := range s.rests.rename(*e) {
			s.record = append(s.record, recorded{e, p})
		}
		s.exposures.note(p, e)
	}
	s.warmUp()
	return s
}

func replicas(n int) func(*setup) { return func(s *setup) { s.replicas = n } }

func standbys(s *setup) { s.standby = placement.Always }

// request returns once the gateway has accepted a generation.
func (s *script) request(prompt, tokens int) *client {
	s.t.Helper()
	c := s.newClient(0, prompt, tokens)
	s.await("a route", func() bool { return c.stream != nil && c.stream.route != nil })
	return c
}

// streaming returns a client that has had a few tokens, and wants many more.
func (s *script) streaming(prompt int) *client {
	s.t.Helper()
	c := s.request(prompt, 200)
	s.awaitTokens(c, 5)
	return c
}

func (s *script) await(what string, done func() bool) {
	s.t.Helper()
	if !s.runUntil(time.Minute, done) {
		s.t.Fatalf("waited a minute for %s", what)
	}
}

func (s *script) awaitTokens(c *client, more int) {
	s.t.Helper()
	want := len(c.request.Seen) + more
	s.await("tokens", func() bool { return len(c.request.Seen) >= want })
}

// next runs until the record has a new event of a kind at a stage.
func (s *script) next(kind record.Kind, stage int) recorded {
	s.t.Helper()
	i := len(s.record)
	s.await("an event", func() bool {
		for ; i < len(s.record); i++ {
			if s.record[i].Kind == kind && s.record[i].Stage == stage {
				return true
			}
		}
		return false
	})
	return s.record[i]
}

// count is the number of events of a kind that a process has recorded.
func (s *script) count(kind record.Kind, p *process) (n int) {
	for _, e := range s.record {
		if e.Kind == kind && e.by == p {
			n++
		}
	}
	return n
}

// at returns the process that runs a stage of a client's generation.
func (s *script) at(c *client, stage int) *process {
	name := c.stream.route[stage]
	i := slices.IndexFunc(s.record, func(e recorded) bool { return e.Kind == record.Claimed && e.Name == name.Name && e.Epoch == name.Epoch })
	return s.record[i].by
}

func (s *script) gateway() *process { return s.pick(func(p *process) bool { return p.owner != nil }) }

// peerOf returns a gateway's handle on a stage.
func (s *script) peerOf(stage *process) *owner.Peer {
	peers := s.gateway().owner.Peers()
	return peers[slices.IndexFunc(peers, func(p *owner.Peer) bool { return p.Address.Instance == stage.links.Instance() })]
}

// kill and freeze are faults that the 5 s promise covers.
func (s *script) kill(p *process) { s.crash(p, betweenTurns, false, true) }

func (s *script) freezeFor(p *process, at point, d time.Duration) { s.after(d, s.freeze(p, at, true)) }

// block holds up what one process sends to another, until heal.
func (s *script) block(a, b *process) (heal func()) {
	return s.network.partition(&cut{total: true, blocks: func(from, to *process) bool { return from == a && to == b }})
}

func (s *script) expect(ok bool, format string, args ...any) {
	s.t.Helper()
	if !ok {
		s.t.Errorf(format, args...)
	}
}

// verdict runs to the end, and demands every promise, the right tokens and zero state.
func (s *script) verdict() audit.Figures {
	s.t.Helper()
	s.awaitClients()
	s.awaitZeroState()
	r := s.checker.Finish(s.now)
	s.expect(r.OK() && len(s.problems) == 0, "%q\n%v", s.problems, r)
	return r.Figures
}

// finish is verdict, and also demands that no generation failed and no request was refused.
func (s *script) finish() audit.Figures {
	s.t.Helper()
	figures := s.verdict()
	s.expect(figures.Failed == 0, "%d generations failed", figures.Failed)
	for _, c := range s.clients {
		s.expect(c.refusals == 0, "client %d was refused", c.number)
	}
	return figures
}

// finishSmoothly is finish, and also demands that no state was lost and no step redone.
func (s *script) finishSmoothly() audit.Figures {
	s.t.Helper()
	f := s.finish()
	s.expect(f.LostPositions+f.RedoneSteps == 0, "%d positions were lost and %d steps redone", f.LostPositions, f.RedoneSteps)
	return f
}
