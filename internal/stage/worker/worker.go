// Package worker loads a stage's engine, and runs its holder's jobs on it.
package worker

import (
	"runtime"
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

// Worker is a holder with the one goroutine that calls its model. That goroutine holds no lock
// during a call, so heartbeats and I/O go on beside it.
type Worker struct {
	*holder.Holder
	idle bool // guarded by the node's lock
	wake chan struct{}
	stop func(error) // guarded by the node's lock
}

// New returns a worker that runs nothing until Compute.
func New(h *holder.Holder) *Worker { return &Worker{Holder: h, wake: make(chan struct{}, 1)} }

// Tick implements [node.Machine].
func (w *Worker) Tick(now clock.Time) {
	w.Holder.Tick(now)
	if err := w.Failure(); err != nil && w.stop != nil {
		StopSoon(w.stop, err)
		w.stop = nil
	}
	if w.idle && w.HasWork(now) {
		w.idle = false
		w.wake <- struct{}{}
	}
}

// Compute runs jobs until the node has stopped and every state is closed.
func (w *Worker) Compute(n *node.Node, engine model.Engine) {
	var turns *clock.Alarm // with one thread, the model has to make room for I/O itself
	if runtime.GOMAXPROCS(0) == 1 {
		if turns, _ = clock.NewAlarm(); turns != nil {
			defer turns.Close()
		}
	}
	n.Inspect(func(clock.Time) { w.stop = n.Stop })
	for stopped := false; ; {
		var job *holder.Job
		var tick bool
		n.Inspect(func(now clock.Time) {
			job, tick = w.Next(now)
			w.idle = job == nil
		})
		if tick {
			n.Do(func(clock.Time) {})
		}
		switch {
		case job != nil:
			w.run(n, engine, job, turns)
		case stopped:
			return
		default:
			select {
			case <-w.wake:
			case <-n.Context().Done():
				stopped = true
			}
		}
	}
}

func (w *Worker) run(n *node.Node, engine model.Engine, job *holder.Job, turns *clock.Alarm) {
	if turns != nil && job.Long {
		turns.AllowPreemption()
	}
	if job.Preparing() {
		job.Prepare(engine)
		n.Inspect(func(now clock.Time) { w.Begin(job, now) })
	}
	job.Run(engine)
	more := false
	finish := func(now clock.Time) {
		w.Finish(job, now)
		more = w.HasWork(now)
	}
	if !n.Do(finish) {
		n.Inspect(finish)
	}
	if turns != nil && more {
		turns.Yield()
	}
}
