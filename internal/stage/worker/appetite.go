package worker

import (
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
	"fernhollow.example/baton/model"
)

// timedEvery is how often a call has its CPU measured. That takes two system calls, which is too much for every one.
const timedEvery = 100 * time.Millisecond

// appetite measures how much of this process's CPU the engine's calls take. An engine on a device, or in
// another process, takes almost none. The rest of the CPU is baton's own.
type appetite struct {
	now, nextAt clock.Time // as of the driver's last look for work
	took, ran   atomic.Int64
}

func (a *appetite) run(job *holder.Job, engine model.Engine) {
	if a.now < a.nextAt {
		job.Run(engine)
		return
	}
	a.nextAt = a.now + timedEvery
	ran, began := cputime.Ran(), clock.Now()
	job.Run(engine)
	a.took.Add(int64(clock.Now() - began))
	a.ran.Add(int64(cputime.Ran() - ran))
}

// Appetite returns how long a sample of the engine's calls took, and the CPU that this process used in them.
func (w *Worker) Appetite() (took, ran time.Duration) {
	a := &w.drivers[0].appetite
	return time.Duration(a.took.Load()), time.Duration(a.ran.Load())
}
