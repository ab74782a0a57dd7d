// Package worker loads a stage's engine, and runs its holder's jobs on it.
package worker

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// lastWords is how long a stage outlives its engine, so that its report of a crash arrives before its exit does.
const lastWords = 10 * time.Millisecond

// StopSoon stops a stage whose engine is lost.
func StopSoon(stop func(error), err error) { time.AfterFunc(lastWords, func() { stop(err) }) }

// Worker is a holder with the goroutines that call its model: one for its main job, and one for its side job
// if the engine overlaps. They hold no lock during a call, so heartbeats and I/O go on beside them.
type Worker struct {
	*holder.Holder
	drivers []*driver
	stop    func(error) // guarded by the node's lock
}

// driver runs one of a holder's jobs, again and again.
type driver struct {
	holder   *holder.Holder
	hasWork  func(clock.Time) bool
	next     func(clock.Time) (job *holder.Job, tick bool)
	idle     bool // guarded by the node's lock
	wake     chan struct{}
	appetite appetite
}

// New returns a worker that runs nothing until Compute.
func New(h *holder.Holder) *Worker {
	w := &Worker{Holder: h, drivers: []*driver{{holder: h, hasWork: h.HasWork, next: h.Next, wake: make(chan struct{}, 1)}}}
	if h.Config().Overlaps {
		w.drivers = append(w.drivers, &driver{holder: h, hasWork: h.HasSideWork, next: h.NextSide, wake: make(chan struct{}, 1)})
	}
	return w
}

// Tick implements [node.Machine].
func (w *Worker) Tick(now clock.Time) {
	w.Holder.Tick(now)
	if err := w.Failure(); err != nil && w.stop != nil {
		StopSoon(w.stop, err)
		w.stop = nil
	}
	for _, d := range w.drivers {
		if d.idle && d.hasWork(now) {
			d.idle = false
			d.wake <- struct{}{}
		}
	}
}

// Compute runs jobs until the node has stopped and every state is closed.
func (w *Worker) Compute(n *node.Node, engine model.Engine) {
	n.Inspect(func(clock.Time) { w.stop = n.Stop })
	var group sync.WaitGroup
	for _, d := range w.drivers {
		group.Go(func() { d.drive(n, engine) })
	}
	group.Wait()
	// One driver may have ended while its job was held, and a side job leaves states for the main one to close.
	for _, d := range slices.Concat(w.drivers, w.drivers[:1]) {
		d.drive(n, engine)
	}
}

// drive runs jobs until the node has stopped and there is none.
func (d *driver) drive(n *node.Node, engine model.Engine) {
	var turns *clock.Alarm // with one thread, the model has to make room for I/O itself
	if runtime.GOMAXPROCS(0) == 1 {
		if turns, _ = clock.NewAlarm(); turns != nil {
			defer turns.Close()
		}
	}
	for stopped := false; ; {
		var job *holder.Job
		var tick bool
		n.Inspect(func(now clock.Time) {
			job, tick = d.next(now)
			d.appetite.now = now
			d.idle = job == nil
		})
		if tick {
			n.Do(func(clock.Time) {})
		}
		switch {
		case job != nil:
			d.run(n, engine, job, turns)
		case stopped:
			return
		default:
			select {
			case <-d.wake:
			case <-n.Context().Done():
				stopped = true
			}
		}
	}
}

func (d *driver) run(n *node.Node, engine model.Engine, job *holder.Job, turns *clock.Alarm) {
	if turns != nil && job.Long {
		turns.AllowPreemption()
	}
	if job.Preparing() {
		job.Prepare(engine)
		n.Inspect(func(now clock.Time) { d.holder.Begin(job, now) })
	}
	d.appetite.run(job, engine)
	more := false
	finish := func(now clock.Time) {
		d.holder.Finish(job, now)
		more = d.hasWork(now)
	}
	if !n.Do(finish) {
		n.Inspect(finish)
	}
	if turns != nil && more {
		turns.Yield()
	}
}
