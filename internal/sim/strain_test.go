package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/audit"
	"fernhollow.example/baton/internal/placement"
)

func busyScript(t *testing.T, generations int) (*script, []*client) {
	t.Helper()
	s := newScript(t, replicas(20), func(s *setup) { s.cost, s.stepDelay = 20*time.Microsecond, 100*time.Millisecond })
	return s, s.crowd(generations, 200)
}

// refusalsWithin counts how often a new request would be refused, of ten a second.
func (s *script) refusalsWithin(d time.Duration) (refusals int) {
	for range d / (100 * time.Millisecond) {
		s.runFor(100 * time.Millisecond)
		if gateway := s.gateway(); errors.Is(gateway.owner.Admits(gateway.clock()), placement.ErrOverloaded) {
			refusals++
		}
	}
	return refusals
}

func TestGatewayThatIsBehindTakesOnlyResumes(t *testing.T) {
	s, clients := busyScript(t, 120)
	s.network.lag = 700 * time.Millisecond
	s.expect(s.refusalsWithin(time.Second) == 0, "it refused work after less than a second")
	s.runFor(2 * time.Second)
	s.expect(s.refusalsWithin(2*time.Second) == 20, "it took work while its links queued")
	clients[0].resume()
	s.runFor(time.Second)
	s.network.lag = 0
	s.runFor(time.Second)
	s.expect(s.refusalsWithin(time.Second) == 0, "it refused work after it had caught up")
	s.finish()
}

func TestGatewayWithLittleWorkIsNeverBehind(t *testing.T) {
	s, _ := busyScript(t, 20)
	s.network.lag = 700 * time.Millisecond
	s.expect(s.refusalsWithin(5*time.Second) == 0, "it refused work because of the network")
	s.finish()
}

func TestHiccupStartsNoRebuilds(t *testing.T) {
	s, _ := busyScript(t, 120)
	gateway := s.gateway()
	placed := s.count(audit.Placed, gateway)
	// One replica still answers, so the others' generations have somewhere to go.
	s.after(800*time.Millisecond, s.network.partition(&cut{blocks: func(from, to *process) bool { return to == gateway && from.info.Replica > 0 }}))
	s.runFor(time.Second)
	s.expect(gateway.owner.Stats().Suspicions >= 9, "it suspected only %d holders", gateway.owner.Stats().Suspicions)
	s.expect(s.count(audit.Placed, gateway) == placed, "it placed %d spares", s.count(audit.Placed, gateway)-placed)
	s.finishSmoothly()
}
