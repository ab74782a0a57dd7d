package sim

import (
	"testing"
	"time"
)

// Pauses that must cost no stage its work.

// expectNoEviction runs to the end, and demands that no step was redone and no work taken back.
func (s *script) expectNoEviction() {
	s.t.Helper()
	f := s.finish()
	stats := s.gateway().owner.Stats()
	measured(s.t, "%d suspicions, %d evictions, %d steps redone", stats.Suspicions, stats.Evictions, f.RedoneSteps)
	s.expect(stats.Evictions == 0 && f.RedoneSteps == 0, "a healthy stage lost work")
}

func twoMachines(t *testing.T) *script {
	t.Helper()
	s := newScript(t, replicas(2), func(s *setup) { s.hosts, s.cost, s.maxPositions = 2, 100*time.Microsecond, 2000 })
	for range 8 {
		s.request(10, 1000)
	}
	return s
}

func TestGatewaysPauseOfAnyLengthCostsNoStageItsWork(t *testing.T) {
	for _, at := range []point{betweenTurns, beforeFlush, beforeSend} {
		s := twoMachines(t)
		for length := s.permit / 2; length < 2*s.permit; length += s.permit / 120 {
			s.after(length, s.freeze(s.gateway(), at, false))
			s.runFor(length + 150*time.Millisecond + s.upTo(s.permit))
		}
		s.expectNoEviction()
	}
}

func TestMachinesPauseWithinAPermitCostsItNoWork(t *testing.T) {
	s := twoMachines(t)
	for range 20 {
		for _, p := range s.processes {
			if p.holder != nil && p.info.Host == "0" {
				s.freezeFor(p, betweenTurns, s.permit-time.Millisecond)
			}
		}
		s.runFor(1200*time.Millisecond + s.upTo(s.permit))
	}
	s.expectNoEviction()
}

// The stage's answer comes while the gateway cannot read it.
func TestPausesOfAStageAndItsGatewayDoNotAddUp(t *testing.T) {
	s := twoMachines(t)
	for range 20 {
		s.freezeFor(s.at(s.clients[0], 1), betweenTurns, s.permit-time.Millisecond)
		s.runFor(s.permit - 5*time.Millisecond)
		s.after(s.permit, s.freeze(s.gateway(), betweenTurns, false))
		s.runFor(1200*time.Millisecond + s.upTo(s.permit))
	}
	s.expectNoEviction()
}

// The stage's pause is longer than a permit, but the gateway could have heard an answer for less than that.
func TestAPollsTimeDoesNotRunWhileItsGatewayStalls(t *testing.T) {
	const stall = 70 * time.Millisecond
	evictions := 0
	for short := time.Millisecond; short < 12*time.Millisecond; short += 4 * time.Millisecond {
		for phase := time.Duration(0); phase < 60*time.Millisecond; phase += 2 * time.Millisecond { // of the heartbeat
			s := newScript(t, replicas(2), func(s *setup) { s.hosts, s.cost, s.maxPositions = 1, time.Millisecond, 2000 })
			c := s.request(10, 1000)
			s.runFor(300*time.Millisecond + phase)
			s.freezeFor(s.at(c, 1), betweenTurns, s.permit-short+stall/2)
			s.runFor(s.permit - short)
			s.after(stall, s.freeze(s.gateway(), betweenTurns, false))
			s.runFor(400 * time.Millisecond)
			evictions += int(s.gateway().owner.Stats().Evictions)
		}
	}
	if measured(t, "%d evictions", evictions); evictions > 0 {
		t.Error("want none")
	}
}

// Hiccups come one after another, in the clusters and loads that seeds draw.
func TestSeededHiccupsRedoNoStep(t *testing.T) {
	t.Parallel()
	hiccups := mode{name: "hiccups", maxFaults: 12, healing: 1, replicas: 2, faults: []namedFault{
		{"pause of a gateway", pauseGateway}, {"pause of a machine", pauseMachine},
	}}
	for seed := range uint64(600) {
		r := runMode(&hiccups, seed, tracer())
		if !r.OK() {
			t.Fatal(&r)
		}
	}
}

func pauseGateway(w *world, _ *process) func() {
	gateway := w.pick(func(p *process) bool { return p.owner != nil })
	if wake := pause(w, gateway); wake != nil {
		w.after(w.upTo(3*w.permit), wake)
	}
	return nil
}

// pauseMachine stops a host, or else a replica, for just under a permit.
func pauseMachine(w *world, victim *process) func() {
	for _, p := range w.processes {
		together := p.info.Host == victim.info.Host && (w.hosts > 0 || p.info.Replica == victim.info.Replica)
		rested := len(p.pauses) == 0 || w.now-p.pauses[len(p.pauses)-1].until > w.permit // or two would make a long one
		if p.holder == nil || p.dead || !together || !rested {
			continue
		}
		if wake := w.freeze(p, betweenTurns, false); wake != nil {
			w.after(w.permit-w.upTo(w.permit/4)-time.Millisecond, wake)
		}
	}
	return nil
}

// The idle stage last reported during a hiccup, and its busy neighbour has shown since that this is over.
func TestAnIdleStagesLossIsFoundSoonAfterAHiccup(t *testing.T) {
	s := newScript(t, replicas(4), oneStage, func(s *setup) { s.hosts, s.maxPositions, s.lease = 2, 20000, longLease })
	heal := raise(&s.network.lag, 100*time.Millisecond)
	for range 8 {
		s.newClient(0, 10, 8)
	}
	s.awaitClients()
	heal()
	busy := s.at(s.request(10, 10000), 0)
	s.runFor(5 * time.Second)
	s.freezeFor(s.pick(func(p *process) bool { return p.holder != nil && p != busy && p.info.Host == busy.info.Host }), betweenTurns, time.Minute)
	began, before := s.now, len(s.clients)
	for range 12 {
		s.newClient(0, 10, 1)
	}
	for _, c := range s.clients[before:] {
		s.await("its end", func() bool { return c.done })
	}
	measured(t, "new requests took %v", s.now-began)
	s.expect(s.gateway().owner.Stats().Evictions == 1, "none of them met the frozen stage")
	s.expect(s.now-began < 400*time.Millisecond, "want at most 400 ms")
}
