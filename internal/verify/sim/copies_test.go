package sim

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
)

// The mechanisms that decide how much is copied, and what. See mechanisms_test.go.

// cableWorkload has machines whose cable carries about three times their usual traffic.
func cableWorkload(fault faultPlan) *workload {
	file := fleetWorkload("auto", fault)
	file.Cluster.Work, file.Cluster.StateBytes, file.Cluster.Machines.Mbit = 500, 2048, 300
	file.Traffic[0].Streams, file.Traffic[0].Output = 360, lengths{200, 0.5, 600}
	return file
}

func TestCopiesLeaveTheCableToTokens(t *testing.T) {
	t.Parallel()
	const runs, limit = 12, 90 * time.Millisecond
	var mean time.Duration
	for run := range uint64(runs) {
		file := cableWorkload(faultPlan{Do: "term", Target: "machine"})
		file.Seed += run
		got := expectHarm(t, file, harm{extra: 120 * time.Millisecond})
		if got.failovers > 0 {
			t.Errorf("%d stages failed over", got.failovers)
		}
		mean += got.extra / runs
	}
	if mean > limit {
		t.Errorf("the worst extra wait was %v on average, want at most %v", mean, limit)
	}
}

// The sender always has more. Pausing at long queues would by itself keep this one near 20 ms.
func TestPacedCopiesKeepACablesQueueShort(t *testing.T) {
	const piece, runTime = 64 << 10, 10 * time.Second
	line, rate := cable{bytesPerSecond: 40e6}, pace.Rate{}
	var queued time.Duration
	pieces := 0
	for now := time.Second; now < time.Second+runTime; now = max(now, rate.FreeAt(pace.Sending)) {
		wait, _ := line.queue(piece, now)
		rate.Spend(pace.Sending, piece, 0, now)
		rate.Observe(pace.Trip{Queueing: wait}, now)
		queued, pieces = queued+wait, pieces+1
	}
	mean, busy := queued/time.Duration(pieces), line.timeFor(pieces*piece)
	measured(t, "a piece queued for %v on average, and the cable was busy for %v", mean, busy)
	if mean > 8*time.Millisecond || busy < runTime/2 {
		t.Error("want at most 8 ms, and half of the cable")
	}
}

func TestBusyMachineDrainsUnnoticed(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("packed", faultPlan{Do: "term", Target: "machine"})
	file.Cluster.Work, file.Traffic[0].Streams, file.Traffic[0].Output, file.Duration = 100, 1200, lengths{400, 0.5, 800}, 26
	if got := expectHarm(t, file, harm{extra: 50 * time.Millisecond}); got.moves == 0 || got.failovers > 0 {
		t.Errorf("got %+v, want handovers only", got)
	}
}

// One run's worst wait depends more on the seed than on the mechanism, so means are judged, and so is what it holds back.
// Runs differ by about 300 ms, so a mean of six crossed the limit by chance.
func TestNewStandbysDoNotHoldUpRepairs(t *testing.T) {
	t.Parallel()
	const runs, maxWait, maxCopied = 18, 1500 * time.Millisecond, 20_000
	const maxOneWait = 2 * maxWait // so that the mean hides no outlier
	var waits, copies atomic.Int64
	var group sync.WaitGroup
	for run := range uint64(runs) {
		group.Go(func() {
			wait, copied := loseTwoMachines(t, run)
			if wait > maxOneWait {
				t.Errorf("run %d had an extra wait of %v, want at most %v", run, wait, maxOneWait)
			}
			waits.Add(int64(wait))
			copies.Add(int64(copied))
		})
	}
	group.Wait()
	wait, copied := time.Duration(waits.Load()/runs), copies.Load()/runs
	measured(t, "on average, the worst extra wait was %.0f ms, and %d positions were copied during the rebuilds", ms(wait), copied)
	if wait > maxWait || copied > maxCopied {
		t.Errorf("want at most %v and %d", maxWait, maxCopied)
	}
}

// One stream waits, which is too few for the gateway to hold all its copies back.
func TestNoStandbyIsMadeAtAHolderThatRebuilds(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(4), oneStage, standbys, func(s *setup) { s.cost, s.stateBytes, s.maxPositions = 100*time.Microsecond, 4096, 30_000 })
	long := s.streaming(20_000)
	s.forStages(func(p *process) {
		if stats := p.holder.Stats(); stats.Live+stats.Spares > 0 {
			s.kill(p)
		}
	})
	s.runFor(300 * time.Millisecond)
	seen, short := len(long.request.Seen), s.request(100, 400)
	copied := func() bool {
		return slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Copied && e.Generation == short.generations[0] })
	}
	s.runFor(time.Second)
	s.expect(len(long.request.Seen) == seen && len(short.request.Seen) > 0, "the rebuild is over, or the other stream has not begun")
	s.expect(!copied(), "measured: a standby was made during the rebuild")
	s.await("the standby", copied)
	s.finish()
}

// loseTwoMachines returns the worst extra wait, and the positions copied until three quarters of the rebuilding was done.
func loseTwoMachines(t *testing.T, run uint64) (wait time.Duration, copied int) {
	file := fleetWorkload("packed", faultPlan{Do: "power-loss", Target: "machine", Count: 2})
	file.Seed, file.Duration = file.Seed+run, 21
	file.Cluster.Work, file.Cluster.StateBytes, file.Traffic[0].Streams = 500, 4096, 480
	if err := file.validate(); err != nil {
		t.Error(err)
		return 0, 0
	}
	r := newReplay(file, replayOptions{shrink: 8, trace: tracer()})
	var done []work
	for at := file.Faults[0].At; at < file.Duration; at += 0.02 {
		r.after(r.startAt+at.duration()-r.now, func() { done = append(done, r.counts.work) })
	}
	r.run()
	if len(r.problems) > 0 || r.waits.between(0, 60).endings[failed] > 0 {
		t.Errorf("seed %d: want no problem and no failure: %q, %v", file.Seed, r.problems, r.waits.causes)
	}
	first, last := done[0], done[len(done)-1]
	most := slices.IndexFunc(done, func(w work) bool { return w.rebuilt-first.rebuilt >= (last.rebuilt-first.rebuilt)*3/4 })
	return r.fired[0].worstExtra, done[most].copied - first.copied
}

// A standby that passes for ready may be handed the stage, when its holder only looks slow.
func TestStandbyOfAnHeirIsNotReadyWhileItIsEmpty(t *testing.T) {
	s := newScript(t, standbys)
	c := s.streaming(2000)
	g, first := c.stream.generation, s.at(c, 1)
	ready := func() bool { return g.Spare(1) != nil && g.Spare(1).Role() == wire.Copying && g.Spare(1).Ready() }
	s.await("a standby", ready)
	s.kill(first)
	s.await("a move", func() bool { return s.at(c, 1) != first })
	since := len(s.record)
	s.await("the heir's standby", ready)
	copied := 0
	for _, e := range s.record[since:] {
		if e.Kind == record.Copied && e.Stage == 1 {
			copied += e.Count
		}
	}
	s.expect(copied >= 2000, "it was ready with %d of 2,000 positions", copied)
	s.finish()
}

// nextCopies runs until standbys have taken more positions, and returns how many.
func (s *script) nextCopies() (positions int) {
	since := len(s.record)
	s.next(record.Copied, 0)
	for _, e := range s.record[since:] {
		if e.Kind == record.Copied {
			positions += e.Count
		}
	}
	return positions
}

func TestLongestRebuildIsCopiedFirst(t *testing.T) {
	s := newScript(t, replicas(1), standbys, func(s *setup) {
		s.stages, s.stateBytes, s.cost, s.stepDelay = 1, 8192, time.Millisecond, time.Second
	})
	for range 20 {
		s.awaitTokens(s.request(200, 300), 1)
	}
	s.awaitTokens(s.request(2000, 60), 1)
	s.startStage(1, 0, "", false)
	for sent := 0; sent < 2400; { // of about 6,000
		sent += s.nextCopies()
	}
	lengths, copied := map[uint64]int{}, map[uint64]int{}
	for _, e := range s.record {
		switch e.Kind {
		case record.Stepped:
			lengths[e.Generation] += e.Count
		case record.Copied:
			copied[e.Generation] += e.Count
		default:
		}
	}
	worst, total := 0, 0
	for generation, length := range lengths {
		worst, total = max(worst, length-copied[generation]), total+length-copied[generation]
	}
	measured(t, "%d positions have no copy, and at most %d of one generation", total, worst)
	s.expect(total > 3000 && worst < 1000, "want most positions still to be copied, and most of the long generation's done")
	s.finish()
}
