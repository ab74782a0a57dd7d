package schedule

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/wire"
)

// This file learns what the engine's calls cost, and sizes calls by that.

const (
	// sliceTime is the longest that a prompt or a rebuild holds up tokens, if calls have no fixed cost.
	sliceTime = time.Millisecond
	// If calls have a fixed cost, a slice may add as much again, up to maxSliceTime, or a quarter of it if
	// that is more. No token waits longer than that at one stage for other streams' rebuilds.
	maxSliceTime = 50 * time.Millisecond
	// With no token to hold up, a call may have bulkShare times its fixed cost in positions, up to maxBulkTime.
	bulkShare   = 4
	maxBulkTime = 250 * time.Millisecond
	// Each call may have maxGrowth times the positions of the largest so far. The first has firstSlice, or
	// up to warmSlice if the warm-up has shown that they add no more than the call's fixed cost.
	firstSlice, warmSlice = 4, 256
	maxGrowth             = 8

	minBatch, maxBatch = 8, 128
	// A batch of a model so cheap that waking the next stage costs as much may be larger. Beyond
	// maxCheapBatch, too few batches go round to keep every stage busy.
	maxCheapBatch  = 256
	cheapBatchTime = 150 * time.Microsecond
	// A call's inputs or outputs stay in the processor's cache, unless its fixed cost outweighs that.
	minCallBytes = 256 << 10
	// They may then each take one part in callShare of the stage's memory.
	callShare = 16
)

// sample is a running mean of calls.
type sample struct{ positions, time float64 }

func (s *sample) blend(positions, took, weight float64) {
	s.positions += (positions - s.positions) * weight
	s.time += (took - s.time) * weight
}

// costModel is a fixed time for each call and a time for each position: the line through a typical
// small call and a typical large one. A regression would forget one of the two whenever all calls
// are alike for a while.
type costModel struct {
	small, large, recent sample
	// last and beforeLast are single calls, however long they took.
	last, beforeLast sample
	calls            int
	firstSize        int // the positions that the warm-up allows a first call
	holder.Cost
}

// warmedUp is the model of an engine that has made only its warm-up. That is trusted if it showed a high fixed cost:
// learning it again from calls of a few positions would take an heir several of them.
func warmedUp(c *holder.Config) (m costModel) {
	if c.WarmUpPace == 0 {
		return m
	}
	m.firstSize = min(int(c.WarmUpCall/c.WarmUpPace), warmSlice)
	if tried := m.firstSize / maxGrowth; tried >= 2 {
		m.small = sample{1, float64(c.WarmUpCall)}
		m.large = sample{float64(tried), float64(c.WarmUpCall + time.Duration(tried)*c.WarmUpPace)}
		m.recent = m.small
		m.fit()
	}
	return m
}

func (c *costModel) isBlank() bool { return c.large.positions == 0 }

func (c *costModel) add(took time.Duration, positions int) {
	n, t := float64(positions), float64(max(took, 1))
	c.calls++
	c.beforeLast, c.last = c.last, sample{n, t}
	if c.calls > 1 {
		t = min(t, 4*float64(c.most(positions))) // so that a freeze of the process does not spoil the model
	}
	switch {
	case c.isBlank():
		c.small, c.large, c.recent = sample{n, t}, sample{n, t}, sample{n, t}
	case n > 2*c.large.positions:
		c.large = sample{n, t}
	case 2*n < c.small.positions:
		c.small.blend(n, t, 0.5)
	case n*n > c.small.positions*c.large.positions:
		c.large.blend(n, t, 1.0/8)
	default:
		c.small.blend(n, t, 1.0/8)
	}
	c.recent.blend(n, t, 1.0/8)
	c.fit()
}

func (c *costModel) fit() {
	c.Slope = c.large.time / c.large.positions / wire.PositionDoubt
	if c.knowsSlope() {
		c.Slope = max(c.Slope, c.measuredSlope())
	}
	c.Slope = max(min(c.Slope, c.small.time/c.small.positions), 1)
	c.Fixed = max(min(c.small.time-c.Slope*c.small.positions, c.large.time), 0)
}

// latest is the shorter of the last two calls, so that one freeze does not show in it.
func (c *costModel) latest() sample {
	if c.beforeLast.time < c.last.time {
		return c.beforeLast
	}
	return c.last
}

func (c *costModel) knowsSlope() bool { return c.large.positions >= 2*c.small.positions }

// measuredSlope needs knowsSlope. Noise can make it far too low.
func (c *costModel) measuredSlope() float64 {
	return (c.large.time - c.small.time) / (c.large.positions - c.small.positions)
}

func (c *costModel) call() time.Duration     { return time.Duration(c.Fixed) }
func (c *costModel) position() time.Duration { return time.Duration(c.Slope) }

// most is a cautious estimate of a call, which treats the cost of large calls as wholly per position.
// It is 0 before the first call.
func (c *costModel) most(positions int) time.Duration {
	if c.calls == 0 {
		return 0
	}
	return max(c.Of(positions), time.Duration(c.large.time*float64(positions)/c.large.positions))
}

// positionsIn is how many positions add some time to a call, as far as the calls so far can tell.
func (c *costModel) positionsIn(d time.Duration) int {
	if c.isBlank() {
		return max(firstSlice, c.firstSize)
	}
	growth := float64(maxGrowth)
	if !c.knowsSlope() && c.large.time > float64(maxBulkTime)/2 {
		growth = 2.5 // all of that time may be for the positions
	}
	return int(max(min(float64(d)/c.Slope, math.Ceil(growth*c.large.positions), math.MaxInt32), 1))
}

// sizes are what follows from the costs. They change with each call, and are read far more often.
type sizes struct {
	batch int // tokens in a call
	// slice is the other positions in a call while tokens are about, and bulkSlice otherwise.
	slice, bulkSlice int
	// mixed is set if other positions join a call of tokens, because its fixed cost is paid anyway.
	mixed bool
	// bytes is the most inputs or outputs in a call, and positions is how many fit in that.
	bytes, positions int
	// bulk and pace are as in wire.Costs.
	bulk, pace time.Duration
}

func (s *scheduler) resize() {
	run, z := &s.run, &s.sizes
	call := run.call()
	if run.isBlank() && run.firstSize > firstSlice { // an heir's first call is often a repair
		call = s.holder.Config().WarmUpCall
	}
	z.bytes = minCallBytes + min(int(call/holder.ByteTime), int(s.holder.Memory()/callShare))
	least := min(s.limits.Slice, s.limits.Positions)
	z.bytes = max(z.bytes, least*s.stepBytes)
	z.positions = max(z.bytes/s.stepBytes, 1)
	bulkLimit := min(s.limits.Positions, z.positions)
	z.slice = min(run.positionsIn(sliceTimeFor(run.call())), bulkLimit)
	z.bulkSlice = min(run.positionsIn(max(sliceTime, run.call(), min(bulkShare*run.call(), maxBulkTime))), bulkLimit)
	z.slice, z.bulkSlice = max(z.slice, least), max(z.bulkSlice, least)
	z.mixed = call >= sliceTime
	// A step delay stands for a device's fixed latency, so a model that has one gains nothing from
	// a long call, and every token in it would wait for the last.
	if s.spec.StepDelay == 0 {
		z.batch = min(max(run.positionsIn(cheapBatchTime), maxBatch), maxCheapBatch)
	} else {
		z.batch = min(max(run.positionsIn(holder.MaxBatchWork), minBatch), maxBatch)
	}
	if z.mixed {
		z.batch = max(z.batch, z.bulkSlice)
	}
	z.batch = min(z.batch, s.limits.Positions)
	if run.calls > 0 {
		z.bulk = max(run.Of(z.bulkSlice)/time.Duration(z.bulkSlice), 1)
		if !run.knowsSlope() { // no call has shown that more positions are cheaper
			z.bulk = max(z.bulk, time.Duration(run.large.time/run.large.positions))
		}
		z.pace = s.promptPace()
	}
	s.shareCosts()
}

// sliceTimeFor is what a slice may add to a call with some fixed cost.
func sliceTimeFor(call time.Duration) time.Duration {
	return max(sliceTime, call/4, min(call, maxSliceTime))
}

func (s *scheduler) shareCosts() {
	s.holder.SetCosts(holder.Costs{
		Run: s.run.Cost, Export: s.export.Cost, Import: s.load.Cost,
		Bulk: s.sizes.bulk, Slice: s.sizes.slice, BulkSlice: s.sizes.bulkSlice,
	})
}

// stretch is how much longer prompts take than their own calls, because of everything else.
type stretch struct{ elapsed, own float64 }

func (s *stretch) add(elapsed, own time.Duration) {
	const memory, most = float64(5 * time.Second), 16
	spent := float64(min(elapsed, most*own))
	keep := max(1-spent/memory, 0.5)
	s.elapsed, s.own = s.elapsed*keep+spent, s.own*keep+float64(own)
}

func (s *stretch) factor() float64 {
	const prior = float64(20 * time.Millisecond) // keeps the factor near 1 until there are enough samples
	return max((s.elapsed+prior)/(s.own+prior), 1)
}
