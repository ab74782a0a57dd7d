package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// standbyOnLoan runs a stream that takes 26 MB, beside an idle peer that has 31 MB.
func standbyOnLoan(t *testing.T) (*script, *client) {
	t.Helper()
	s := costly(t, oneStage, func(s *setup) { s.memory = 32 << 20 })
	c := s.request(longHistory, 600)
	s.awaitTokens(c, 200)
	return s, c
}

func TestAStandbyThatFitsDoesNotWaitOnADiskThatTurnsSlow(t *testing.T) {
	t.Parallel()
	s := costly(t, oneStage, func(s *setup) { s.memory = 32 << 20 })
	c := s.request(longHistory, 300)
	s.awaitTokens(c, 200)
	s.eachDisk(func(d *disk) { d.readTime = 30 * time.Millisecond })
	if err := s.lateAfterKill(c); err != nil {
		t.Error(err)
	}
}

// The request and the kill come at any point of the standby's loading.
func TestALoanEndsAtOnceAndCostsNoStandby(t *testing.T) {
	t.Parallel()
	for i := range 8 {
		s := costly(t, oneStage, func(s *setup) { s.memory = 32 << 20 })
		c := s.request(longHistory, 300)
		s.awaitTokens(c, 1)
		s.runFor(time.Duration(i*i) * 70 * time.Millisecond)
		began := s.now
		other := s.unrefused(0, 4000, 2)
		if s.runFor(time.Millisecond); i%2 == 1 {
			s.awaitTokens(other, 1)
			s.expect(s.now-began < 4300*time.Millisecond, "a prefill of 4 s took %v", s.now-began)
		}
		s.expect(s.count(record.Lost, s.gateway()) == 0, "a standby was dropped")
		s.finishAfterKill(c)
	}
}
