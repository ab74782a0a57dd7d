package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

// withDeadLink returns two replicas, of which one has lost the link between its stages under a stream.
func withDeadLink(t *testing.T) *script {
	t.Helper()
	s := newScript(t, replicas(2), func(s *setup) { s.stages = 2 })
	first := s.request(10, 100)
	s.awaitTokens(first, 5)
	a, b := s.at(first, 0), s.at(first, 1)
	s.block(a, b)
	s.block(b, a)
	s.await("the first stream's end", func() bool { return first.done })
	return s
}

func (s *script) expectLaterRequestsServed() {
	s.runFor(5 * time.Second)
	for i := range 20 {
		s.newClient(time.Duration(i)*50*time.Millisecond, 10, 20)
	}
	s.awaitClients()
	for _, c := range s.clients {
		s.expect(c.err == nil, "a request failed beside a healthy replica: %v", c.err)
	}
}

func TestNewRequestsAvoidADeadLink(t *testing.T) {
	withDeadLink(t).expectLaterRequestsServed()
}

func TestGatewayThatRejoinsAvoidsADeadLink(t *testing.T) {
	s := withDeadLink(t)
	s.freezeFor(s.gateway(), betweenTurns, 3*time.Second) // longer than its lease
	s.expectLaterRequestsServed()
	s.expect(s.restarts > 0, "the gateway never lost its name")
}

func TestSourcesStayPutWhileTheirOnlyReaderIsCutOff(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.hosts = 4 })
	s.crowd(20, 300)
	s.crash(s.pick(func(p *process) bool { return p.name == "m/r0/s1" }), betweenTurns, false, false)
	s.runFor(500 * time.Millisecond)
	only := s.pick(func(p *process) bool { return p.name == "m/r1/s1" })
	s.after(5*time.Second, s.network.partition(&cut{blocks: func(from, to *process) bool {
		return from.holder != nil && to.holder != nil && (from == only || to == only)
	}}))
	s.finish()
	placed := s.count(record.Current, s.gateway())
	s.expect(placed < 10*len(s.clients), "%d streams had %d bindings", len(s.clients), placed)
}

// The standby of stage 0 has no log for a reader that has got nothing, so it is rebuilt where it is.
func TestAForgottenLogSendsNoStageBackToADeadLink(t *testing.T) {
	for seed := range uint64(20) {
		s := newSeededScript(t, seed, replicas(2), standbys, wideActivations, func(s *setup) { s.stages = 2 })
		s.crowd(8, 10) // opens the links
		c := s.request(100, 10)
		source := s.at(c, 0)
		s.network.partition(&cut{blocks: func(from, to *process) bool { return from == source && to.holder != nil && to.info.Stage == 1 }})
		began := s.now
		s.finish()
		s.expect(c.endedAt-began < 5*time.Second, "seed %d: the stream took %v", seed, c.endedAt-began)
	}
}

// running counts the generations of all gateways.
func (s *script) running() (n int) {
	for _, p := range s.processes {
		if p.owner != nil && !p.dead {
			n += p.owner.Live()
		}
	}
	return n
}

// overfull returns two replicas that have been offered more than their memory holds for 2 s, and will be for 6 s more.
func overfull(t *testing.T, seed uint64) *script {
	t.Helper()
	s := newSeededScript(t, seed, replicas(2), func(s *setup) {
		s.gateways, s.disks, s.stateBytes, s.activationBytes, s.memory = 2, seed%2 == 0, 2048, 64, 4<<20
		s.cost, s.stepDelay, s.latency, s.standby = 100*time.Microsecond, 4*time.Millisecond, 200*time.Microsecond, placement.ByBudget
	})
	for i := range 200 {
		delay := time.Duration(i) * 40 * time.Millisecond
		var c *client
		// Admission would keep one replica's memory free. Resumes fill both, and a little more.
		s.after(delay, func() { c.request.Resumed = s.running() < 14 })
		c = s.newClient(delay, 20+s.random.IntN(300), 100)
	}
	s.runFor(2 * time.Second)
	ranOut := func(p *process) bool { return p.holder != nil && p.holder.Stats().Preemptions > 0 }
	t.Cleanup(func() { s.expect(slices.ContainsFunc(s.processes, ranOut), "seed %d: memory never ran out", seed) })
	return s
}

// The holder that is cut off soon has all the room, and its peer none.
func TestAHolderThatIsCutOffGetsNoWorkForItsRoom(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := overfull(t, seed)
		victim := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == int(seed/2) })
		heal := s.network.partition(&cut{blocks: func(from, to *process) bool {
			return from.holder != nil && to.holder != nil && (from == victim || to == victim)
		}})
		s.runFor(2500 * time.Millisecond)
		since := len(s.record)
		s.runFor(4 * time.Second)
		given := 0
		for _, e := range s.record[since:] {
			if e.Kind == record.Placed && e.Name == victim.name {
				given++
			}
		}
		heal()
		s.verdict()
		measured(t, "seed %d: %d bindings for the holder that is cut off, and a worst wait of %v", seed, given, longestWait(s.clients))
		s.expect(given == 0 && longestWait(s.clients) < 3*time.Second, "want none, and under 3 s")
	}
}

func TestNoStageReturnsToADeadLinkForItsRoom(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 26, 30} { // in the last three, neighbours move at the same time
		s := overfull(t, seed)
		a, b := s.pick(func(p *process) bool { return p.name == "m/r0/s0" }), s.pick(func(p *process) bool { return p.name == "m/r0/s1" })
		s.block(a, b)
		s.block(b, a)
		s.runFor(1500 * time.Millisecond)
		since := len(s.record)
		s.verdict()
		placed, route, returns := map[uint64]string{}, map[stageOf]string{}, 0
		for i, e := range s.record {
			switch at := (stageOf{e.Generation, e.Stage}); e.Kind {
			case record.Placed:
				placed[e.Binding] = e.Name
			case record.Current:
				moved := route[at] != "" && e.Stage < 2
				route[at] = placed[e.Binding]
				if i >= since && moved && route[stageOf{e.Generation, 0}] == a.name && route[stageOf{e.Generation, 1}] == b.name {
					returns++
				}
			default:
			}
		}
		measured(t, "seed %d: %d moves on to the dead link, and a worst wait of %v", seed, returns, longestWait(s.clients))
		s.expect(returns == 0, "want none")
	}
}
