package holder

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
	"fernhollow.example/baton/internal/wire"
)

// This file measures whether the process gets a core when it wants one. The kernel counts the time in
// its run queue. Time that a hypervisor steals or a quota withholds shows as timers that are late
// although the process neither ran nor queued.

const (
	// A sample covers at least sampleTime. A sign counts once it has shown in cpuSamples in a row, so
	// that one stall of any length is not taken for sickness.
	sampleTime = 30 * time.Millisecond
	cpuSamples = 3
	// canaryEvery is how often a holder wakes to see whether it is still short of CPU. A timer
	// that is later than that counts as late.
	canaryEvery = 5 * time.Millisecond
)

type cpuMeter struct {
	sampledAt clock.Time
	total     cputime.Times
	idle      time.Duration // the machine's total at sampledAt, or 0 if it was not read
	// late is how long so many lateTimers have been overdue since sampledAt.
	late       time.Duration
	lateTimers int64

	// busy is the engine's total time at sampledAt. engineTime is a fading sum of it, and engineCPU the part that wanted a core.
	busy                  time.Duration
	engineTime, engineCPU float64

	samples [cpuSamples]wire.CPU // the latest first
	wait    time.Duration        // for a core, lately
	starved time.Duration        // for a core, in all
	shortAt clock.Time           // when the reading last showed a shortage, or 0
	stopped bool                 // whether that was of being stopped
	stalled [2]bool              // whether each of the latest samples had any stopped time
	toldAt  clock.Time           // when every owner was last told so
}

// sample ends the present sample, and returns its mean wait for a core.
func (m *cpuMeter) sample(total cputime.Times, now clock.Time) (cpuWait time.Duration) {
	got, elapsed := total.Since(m.total), now-m.sampledAt
	stopped := max(m.late-got.Ran-got.Queued, 0)
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = wire.CPU{
		Used: float64(got.Ran) / float64(elapsed), Waited: float64(got.Queued+stopped) / float64(elapsed),
		Queued: 2*got.Queued > elapsed, Stopped: 3*stopped > elapsed,
	}
	m.starved += min(got.Queued+stopped, elapsed)
	m.stalled = [2]bool{stopped > 0, m.stalled[0]}
	cpuWait = (got.Queued + stopped) / time.Duration(max(got.Waits, m.lateTimers, 1))
	m.sampledAt, m.total, m.late, m.lateTimers = now, total, 0, 0
	return min(cpuWait, sampleTime)
}

// sampleEngine takes the totals of the process and its engine. It comes before sample.
func (m *cpuMeter) sampleEngine(total cputime.Times, busy time.Duration) {
	const memory = 3 * time.Second
	got, worked := total.Since(m.total), max(busy-m.busy, 0)
	keep := float64(memory) / float64(memory+worked)
	m.engineTime = m.engineTime*keep + float64(worked)
	m.engineCPU = m.engineCPU*keep + float64(min(got.Ran+got.Queued, worked))
	m.busy = busy
}

// reading has the samples' mean use, and the signs that all of them show.
func (m *cpuMeter) reading() wire.CPU {
	all := wire.CPU{Queued: true, Stopped: true}
	for _, s := range m.samples {
		all = wire.CPU{Used: all.Used + s.Used, Waited: all.Waited + s.Waited, Queued: all.Queued && s.Queued, Stopped: all.Stopped && s.Stopped}
	}
	all.Used /= cpuSamples
	all.Waited /= cpuSamples
	all.Stalled = m.stalled[0] || m.stalled[1]
	all.EnginePercent, all.FirstCore = uint8(100*m.engineCPU/max(m.engineTime, 1)), uint8(m.total.FirstCore)
	return all
}

// measureCPU must come before the timers that are due are served.
func (h *Holder) measureCPU(now clock.Time) {
	m := &h.cpu
	due := max(min(h.delays.deadline(), h.reports.next, h.canaryAt()), h.tickedAt)
	if late := now - due; late > canaryEvery {
		m.late += late
		m.lateTimers++
	}
	if h.config.CPUTimes == nil || now-m.sampledAt < h.sampleTime() {
		return
	}
	wasShort := m.reading().Short()
	crowded := h.crowded(now)
	total := h.config.CPUTimes()
	m.sampleEngine(total, h.busy(now))
	m.wait += (m.sample(total, now) - m.wait) / 4
	m.samples[0].Queued = m.samples[0].Queued || crowded
	if !m.reading().Short() {
		return
	}
	// Owners with no work here hear seldom, and would otherwise learn it by sending some.
	m.shortAt, m.stopped = now, m.reading().Stopped
	if since := now - m.toldAt; since > spareReportEvery || !wasShort && since > minToldEvery {
		m.toldAt = now
		h.reportToAllSoon(now)
	}
}

// crowded reports whether a holder that owners have left would wait for a core again if they came back.
// Its own waits say little while it is idle, since short work fits into the gaps that a busy neighbour leaves.
func (h *Holder) crowded(now clock.Time) bool {
	m := &h.cpu
	before := m.idle
	m.idle = 0
	if !h.leftIdle() {
		return false
	}
	m.idle = h.config.IdleTime()
	return before > 0 && float64(m.idle-before) < wire.StarvedShare*float64(now-m.sampledAt)*float64(h.config.Cores)
}

// leftIdle reports whether the holder has no work, and was lately short of CPU.
func (h *Holder) leftIdle() bool {
	return h.stats.Live == 0 && h.cpu.shortAt > 0 && h.tickedAt-h.cpu.shortAt <= wire.Probation
}

// sampleTime is longer where the machine's idle time shows the shortage, since measuring adds to it.
func (h *Holder) sampleTime() time.Duration {
	if h.leftIdle() && !h.cpu.stopped {
		return minToldEvery
	}
	return sampleTime
}

// canaryAt is a timer that only measures how late it fires, for a holder whose other timers are too few to show a shortage.
// Any stall starts it, so that all holders on a starved machine measure, and none looks better for not looking.
func (h *Holder) canaryAt() clock.Time {
	switch m := &h.cpu; {
	case h.leftIdle() && !m.stopped:
		return m.sampledAt + h.sampleTime()
	case h.leftIdle() || m.stalled[0] || m.stalled[1]:
		return h.tickedAt + canaryEvery
	}
	return clock.Never
}
