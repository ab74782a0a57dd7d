package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// emptyWorld has no processes, and its threads wake up at almost no cost.
func emptyWorld() *world { return newWorld(setup{stages: 1}, rand.New(rand.NewPCG(1, 1)), nil) }

// burn gives a new process on a host some work, and returns where the time of its end will be.
func burn(h *host, work time.Duration) (p *process, doneAt *time.Duration) {
	p, doneAt = (&process{world: h.world}).runOn(h), new(time.Duration)
	p.main.add(func() { p.charge(work) })
	p.main.add(func() { *doneAt = h.world.now })
	return p, doneAt
}

func expectNear(t *testing.T, what string, got, want, margin time.Duration) {
	t.Helper()
	if (got - want).Abs() > margin {
		t.Errorf("%s: got %v, want %v give or take %v", what, got, want, margin)
	}
}

func TestBusyProcessesShareCoresEqually(t *testing.T) {
	w := emptyWorld()
	h := w.newHost("m", 2)
	var ends []*time.Duration
	for range 6 {
		_, doneAt := burn(h, 100*time.Millisecond)
		ends = append(ends, doneAt)
	}
	w.runFor(time.Second)
	for _, doneAt := range ends {
		expectNear(t, "the end of one of six on two cores", *doneAt, 300*time.Millisecond, 3*timeSlice)
	}
	expectNear(t, "the host's busy time", h.busy, 600*time.Millisecond, time.Microsecond)
}

func TestSleeperWaitsForOneSliceAtMost(t *testing.T) {
	w := emptyWorld()
	h := w.newHost("m", 1)
	for range 8 {
		burn(h, time.Second)
	}
	const wakesAt = 100 * time.Millisecond
	w.runFor(wakesAt)
	_, doneAt := burn(h, 0)
	w.runFor(time.Second)
	if wait := *doneAt - wakesAt; wait < time.Microsecond || wait > timeSlice {
		t.Errorf("it waited %v for the core, want some of a slice", wait)
	}
}

func TestSqueezeTakesItsShareFromAnyNumberOfProcesses(t *testing.T) {
	w := emptyWorld()
	h := w.newHost("m", 1)
	h.squeeze(0.8)
	var last *time.Duration
	for range 4 {
		_, last = burn(h, 100*time.Millisecond)
	}
	w.runFor(5 * time.Second)
	expectNear(t, "400 ms of work with a fifth of a core", *last, 2*time.Second, 8*hogPeriod)
}

func TestPausedProcessGetsNoCore(t *testing.T) {
	w := emptyWorld()
	h := w.newHost("m", 1)
	paused, pausedDone := burn(h, 10*time.Millisecond)
	_, otherDone := burn(h, 10*time.Millisecond)
	paused.paused = true
	w.runFor(time.Second)
	expectNear(t, "the other's end", *otherDone, 10*time.Millisecond, time.Microsecond)
	paused.paused = false
	paused.main.rouse()
	w.runFor(time.Second)
	expectNear(t, "the paused one's end", *pausedDone, 1010*time.Millisecond, time.Microsecond)
}

func TestCutDelaysFramesUntilTheNextTimeout(t *testing.T) {
	w := emptyWorld()
	from, to := (&process{world: w}).runOn(w.newHost("a", 1)), (&process{world: w}).runOn(w.newHost("b", 1))
	p := newPipe(&end{sockets: &sockets{process: to}, other: &end{sockets: &sockets{process: from}}})
	w.after(time.Second, w.network.partition(&cut{blocks: around(from)}))
	p.send([]byte{1})
	p.send([]byte{2})
	w.runUntil(time.Minute, func() bool { return p.arrived.Len() == 2 })
	expectNear(t, "the arrival, after timeouts of 200, 400 and 800 ms", w.now, 1400*time.Millisecond, time.Millisecond)
	if first := p.arrived.Pop(); first[0] != 1 {
		t.Error("the second frame overtook the first")
	}
}
