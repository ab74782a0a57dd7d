package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

// A gateway judges stages only while it is in touch with the cluster, and only by fresh evidence.

func ownMachines(s *setup) { s.ownHosts = true }

func (s *script) machineOf(p *process) []*process {
	return s.stagesWhere(func(other *process) bool { return other.info.Replica == p.info.Replica })
}

// The stall makes permits so long that the cut heals before the last one ends.
func TestAStageThatAnswersWithinItsPermitKeepsItsWork(t *testing.T) {
	t.Parallel()
	for gap := time.Second; gap < 1600*time.Millisecond; gap += 50 * time.Millisecond {
		s := newScript(t, ownMachines)
		c := s.crowd(9, 150)[0]
		s.after(250*time.Millisecond, forAll(s.stagesWhere(anyStage), func(p *process) func() { return s.freeze(p, betweenTurns, false) }))
		s.runFor(gap)
		s.after(400*time.Millisecond, s.partFrom(s.machineOf(s.at(c, 0))...))
		s.finish()
		s.expect(s.gateway().owner.Counts().Evictions == 0, "measured: a cut %v after the stall cost a stage its work", gap)
	}
}

// Its witnesses are cut off with it, and miss the other machines too.
func TestAGatewayOnTheSmallerSideOfASplitBlamesNobody(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{1, 3} {
		for _, length := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond, 2500 * time.Millisecond} {
			s := withJuries(t, 1, gateways, replicas(7), ownMachines)
			gateway := s.crowd(21, 200)[0].stream.gateway
			s.after(length, s.partFrom(append(s.stagesWhere(func(p *process) bool { return p.info.Replica < 2 }), gateway)...))
			s.runFor(length + linkSpread)
			blamed := slices.ContainsFunc(s.record, func(e recorded) bool {
				return e.Kind == record.GaveUp && e.by == gateway && s.pick(func(p *process) bool {
					return p.holder != nil && p.info.Replica >= 2 && p.links.Instance() == e.Value
				}) != nil
			})
			s.expect(!blamed, "measured: one of %d gateways gave up a healthy stage in a split of %v", gateways, length)
		}
	}
}

// All that the gateway runs is on its own side, so no stage that it watches falls silent.
func TestAGatewayThatIsCutOffWithItsStagesStopsAndSendsItsClientsAway(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s := withJuries(t, seed, 3, replicas(5), ownMachines)
		c := s.streaming(20)
		s.runFor(s.upTo(time.Second))
		gateway, last := c.stream.gateway, s.at(c, 2)
		heal := s.partFrom(append(s.machineOf(last), gateway)...)
		s.runFor(900 * time.Millisecond)
		steps := s.count(record.Stepped, last)
		s.expect(s.runUntil(3*time.Second, func() bool { return c.sentAway }), "measured: seed %d: it has kept its client", seed)
		s.expect(s.count(record.Stepped, last) == steps, "measured: seed %d: the stream went on, though a resume might have too", seed)
		heal()
		s.awaitClients()
		s.expect(c.err == nil && s.stepsAgain() == 0, "measured: seed %d: it ended with %v, and %d steps ran again", seed, c.err, s.stepsAgain())
	}
}

// The cut heals after the leases have ended, and before anybody is a guest. So all start anew, and drop what was on its way.
func TestAZoneThatIsCutOffWithItsGatewayEndsItsStepsInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, machines := range []int{2, 4} { // of six
			if again := stepsAgainInCutZone(t, seed, machines, 37*time.Millisecond); again != 0 {
				t.Fatalf("measured: seed %d, %d machines: %d steps ran again", seed, machines, again)
			}
		}
	}
}

func TestAGatewaySaysWhyItHoldsItsStreamsBack(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(6), twoGateways, ownMachines, slowSteps)
	c := s.streamingVia(s.liveGateways()[0], 400)
	gateway := c.stream.gateway
	before, cutAt := gateway.owner.LatestHold(), gateway.clock()
	heal := s.partFrom(gateway)
	s.await("a hold", gateway.owner.Withholds)
	s.runFor(100 * time.Millisecond)
	hold := gateway.owner.LatestHold()
	s.expect(before.To < cutAt && hold.From > cutAt && hold.To-hold.From >= 80*time.Millisecond && hold.Why == "most machines were silent",
		"the cut was at %v, and the holds are %+v and %+v", cutAt, before, hold)
	heal()
	s.awaitRightAnswer(c)
}

// stepsAgainInCutZone cuts a gateway off with some machines, for longer than a lease.
func stepsAgainInCutZone(t *testing.T, seed uint64, machines int, stepDelay time.Duration) int {
	t.Helper()
	s := withJuries(t, seed, 3, replicas(6), ownMachines, func(s *setup) { s.stepDelay = stepDelay })
	s.runFor(s.upTo(time.Second))
	c := s.newClient(0, 20, 60)
	c.request.Resumable = false
	s.awaitTokens(c, 3)
	own := s.at(c, 0).info.Replica
	zone := s.stagesWhere(func(p *process) bool { return (p.info.Replica-own+6)%6 < machines })
	s.after(2500*time.Millisecond, s.partFrom(append(zone, c.stream.gateway)...))
	s.awaitRightAnswer(c)
	return s.unusedStepsAgain()
}

func TestAnIdleGatewayWithNoDirectoryRefusesWorkForAStageThatIsGone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s := withJuries(t, seed, 1, replicas(6), ownMachines)
		s.directory.outage()
		s.runFor(3*time.Second + s.upTo(time.Second))
		for _, p := range s.stagesWhere(func(p *process) bool { return p.info.Stage == 1 }) {
			s.freeze(p, betweenTurns, false)
		}
		gateway, lostAt := s.gateway(), s.now
		s.runUntil(10*time.Second, func() bool { return errors.Is(gateway.owner.Admits(gateway.clock()), placement.ErrNoLiveStage) })
		s.expect(s.now-lostAt < 3*time.Second, "measured: seed %d: it accepted requests for %v", seed, s.now-lostAt)
	}
}

// The new instance's handshake with one machine is slow, as among hundreds. Its peers reach it.
func TestAWokenGatewayPreparesNoHeirForAStageThatHasYetToAnswer(t *testing.T) {
	t.Parallel()
	s := newScript(t, ownMachines)
	c, gateway := s.streaming(100), s.gateway()
	thaw := s.freeze(gateway, betweenTurns, false)
	s.runFor(3 * time.Second)
	s.after(400*time.Millisecond, s.part(gateway, s.machineOf(s.at(c, 0))))
	thaw()
	s.finish()
	bindings := s.count(record.Placed, gateway)
	s.expect(bindings == 2*s.stages, "measured: it made %d bindings, want one for each stage and instance", bindings)
}

func TestAStageIsHeardWhileANewConnectionIsGreeted(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(1))
	stage := s.at(s.streaming(20), 0)
	gateway, session := s.gateway(), s.peerOf(stage).Session()
	thaw := s.freeze(stage, betweenTurns, false)
	s.runFor(50 * time.Millisecond)
	stage.readsLateBy = 300 * time.Millisecond // so its heartbeat comes before its welcome
	gateway.turn(func(time.Duration) { session.TryNewConnection() })
	s.await("the hello", session.AwaitsWelcome)
	greetedAt := gateway.clock()
	thaw()
	s.await("a frame", func() bool { return session.Connected() || session.HeardSince(greetedAt) })
	s.expect(!session.Connected(), "measured: no heartbeat on the old connection counted")
}
