package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

func hangReads(d *disk)   { d.readTime = 10 * time.Minute }
func damageReads(d *disk) { d.damaging = 1 }
func slowReads(d *disk)   { d.readTime = 150 * time.Millisecond }

// waitInTurns has four streams take turns on the disks of 16 stages, each of which rebuilds one in about half a second.
// Then the disks go bad. It returns an error if a stream fails, or waits for longer than a limit.
func waitInTurns(t *testing.T, seed uint64, activationBytes int, fault func(*disk), limit time.Duration) error {
	t.Helper()
	s := newSeededScript(t, seed, replicas(1), func(s *setup) {
		s.stages, s.disks, s.stateBytes, s.activationBytes, s.memory = 16, true, 512, activationBytes, 520<<10
		s.cost, s.stepDelay, s.latency, s.keepTurns = 4*time.Millisecond, 0, 200*time.Microsecond, 0
	})
	for range 4 {
		s.newClient(s.upTo(time.Second), 130, 200).request.Resumed = true // so it is not refused
	}
	s.expect(s.runUntil(time.Minute, func() bool { return s.firstStage().holder.Stats().Preemptions > 4 }), "seed %d: no turns", seed)
	s.runFor(s.upTo(time.Second))
	s.runUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(s.clients, func(c *client) bool { return len(c.request.Seen) < 3 })
	})
	s.runFor(s.upTo(time.Second))
	for _, c := range s.clients {
		c.longestWait = 0
	}
	s.eachDisk(fault)
	s.runFor(20 * time.Second)
	s.expect(s.stepsAgain() == 0, "seed %d: %d steps ran again", seed, s.stepsAgain())
	for _, c := range s.clients {
		if wait := max(c.longestWait, s.now-c.tokenAt); c.err != nil || wait > limit {
			return fmt.Errorf("seed %d: client %d waited %v, and has the error %v", seed, c.number, wait, c.err) //nolint:errorlint // it may be nil
		}
	}
	return nil
}

// One after another, the rebuilds alone would take 9 s.
func TestStagesLeaveTheirBadDisksTogether(t *testing.T) {
	for name, fault := range map[string]func(*disk){"hung": hangReads, "damaging": damageReads, "slow": slowReads} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range []uint64{2, 3, 12} { // in some, an heir must also keep its place among the rebuilds
				if err := waitInTurns(t, seed, 64, fault, 5*time.Second); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func TestKnownTurnsOnABadDiskWaitBehindLargeLogs(t *testing.T) {
	t.Parallel()
	var verdict error
	for seed := uint64(2); seed < 24 && verdict == nil; seed++ {
		verdict = waitInTurns(t, seed, 600, slowReads, 5*time.Second)
	}
	known.Fails(t, "bad-disk-slows-turns", verdict)
}
