package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// The stream takes 25 MB, and the idle peer has 31 MB.
func TestKnownAStandbyThatFitsWaitsOnADiskThatTurnsSlow(t *testing.T) {
	s := costly(t, oneStage, func(s *setup) { s.memory = 32 << 20 })
	c := s.request(longHistory, 300)
	s.awaitTokens(c, 200)
	s.eachDisk(func(d *disk) { d.readTime = 30 * time.Millisecond })
	known.Fails(t, "slow-disk-delays-failover", s.lateAfterKill(c))
}

func TestKnownAKillDuringAVeryLongCallWaitsBesideAnIdleReplica(t *testing.T) {
	known.Fails(t, "kill-during-standbys-long-call", atMost("the wait", killDuringVeryLongCall(t, 3, oneCopy), 5*time.Second))
}

// The state and its chunks take 15 MB each, of 47 MB.
func TestAnImportErrorCostsNoRebuildIfItsChunksFit(t *testing.T) {
	if err := lateAfterImportErrors(t, 1, oneStage, func(s *setup) { s.disks, s.memory = false, 48<<20 }); err != nil {
		t.Error(err)
	}
}

// Here there are 23 MB.
func TestKnownAnImportErrorCostsARebuildIfItsChunksDoNotFit(t *testing.T) {
	known.Fails(t, "import-error-costs-rebuild", lateAfterImportErrors(t, 1, oneStage, func(s *setup) { s.disks, s.memory = false, 24<<20 }))
}
