package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

func busyScript(t *testing.T, generations int, change ...func(*setup)) (*script, []*client) {
	t.Helper()
	busy := func(s *setup) { s.replicas, s.cost, s.stepDelay = 20, 20*time.Microsecond, 100*time.Millisecond }
	s := newScript(t, append([]func(*setup){busy}, change...)...)
	return s, s.crowd(generations, 200)
}

// refusalsWithin counts how often a new request is refused, of ten a second.
func (s *script) refusalsWithin(d time.Duration) (refusals int) {
	for range d / (100 * time.Millisecond) {
		c := s.newClient(0, 1, 1)
		c.refusals = maxRefusals // it tries once
		if s.runFor(100 * time.Millisecond); c.refused {
			s.expect(errors.Is(c.err, placement.ErrOverloaded), "it refused work with %v", c.err)
			refusals++
		}
		c.refusals = 0 // the caller judges this one
	}
	return refusals
}

func TestGatewayThatIsBehindTakesOnlyResumes(t *testing.T) {
	t.Parallel()
	s, clients := busyScript(t, 120)
	s.network.lag = 700 * time.Millisecond
	s.expect(s.refusalsWithin(time.Second) == 0, "it refused work after less than a second")
	s.runFor(2 * time.Second)
	s.expect(s.refusalsWithin(2*time.Second) == 20, "it took work while its links queued")
	s.expect(s.gateway().owner.Admits(s.gateway().clock()) != nil, "it says that it is ready")
	clients[0].resume()
	s.runFor(time.Second)
	s.network.lag = 0
	s.runFor(time.Second)
	s.expect(s.refusalsWithin(time.Second) == 0, "it refused work after it had caught up")
	s.finish()
}

func TestGatewayWithLittleWorkIsNeverBehind(t *testing.T) {
	t.Parallel()
	s, _ := busyScript(t, 20)
	s.network.lag = 700 * time.Millisecond
	s.expect(s.refusalsWithin(5*time.Second) == 0, "it refused work because of the network")
	s.finish()
}

func TestOneSlowReplicaOfTwoIsNotTheGatewaysFault(t *testing.T) {
	s, _ := busyScript(t, 120, replicas(2), func(s *setup) { s.permit = 2 * time.Second })
	for _, p := range s.processes {
		if p.holder != nil && p.info.Replica == 0 {
			p.readsLateBy = 400 * time.Millisecond
		}
	}
	s.expect(s.refusalsWithin(4*time.Second) == 0, "it refused work that the other replica could take")
	s.finish()
}

func TestHiccupStartsNoRebuilds(t *testing.T) {
	t.Parallel()
	s, _ := busyScript(t, 120)
	gateway := s.gateway()
	placed := s.count(record.Placed, gateway)
	// One replica still answers, so the others' generations have somewhere to go.
	s.after(800*time.Millisecond, s.network.partition(&cut{blocks: func(from, to *process) bool { return to == gateway && from.info.Replica > 0 }}))
	s.runFor(time.Second)
	s.expect(gateway.owner.Stats().Suspicions >= 9, "it suspected only %d holders", gateway.owner.Stats().Suspicions)
	s.expect(s.count(record.Placed, gateway) == placed, "it placed %d spares", s.count(record.Placed, gateway)-placed)
	s.finishSmoothly()
}
