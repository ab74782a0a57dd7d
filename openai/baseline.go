package openai

import "time"

// loadMemory is long enough that a crowd which fills the network is not yet taken for the usual load.
const loadMemory = 5 * time.Second

// usualLoad is what the network carried before it was full.
type usualLoad struct {
	tokens  float64 // a second
	streams float64
}

func (u *usualLoad) observe(tokens float64, streams int, passed time.Duration) {
	u.tokens = smooth(u.tokens, tokens, passed, loadMemory)
	u.streams = smooth(u.streams, float64(streams), passed, loadMemory)
}

// suggestsOutage reports whether the network was full well below its usual load, and with no crowd to blame.
func (u *usualLoad) suggestsOutage(rate float64, streams int) bool {
	return rate < 0.75*u.tokens && float64(streams) <= 2*u.streams
}

// ownLoss is the share of writes that a network holds up at any load. No cut in the rate cures that, so it
// must not cause one cut after another. A loss that has led to a ration is taken for the network's own,
// until the cuts have cured it.
type ownLoss struct {
	share  float64
	lately float64 // the share of the last verdicts, which one by one are too noisy
}

// exceeded takes a verdict, and reports whether the load must be cut.
func (o *ownLoss) exceeded(held float64, limited bool, passed time.Duration) bool {
	limit := maxHeldShare + 1.5*o.share // the half is for noise
	if !limited {
		limit = max(limit, 2*maxHeldShare)
	}
	if held > limit {
		return true
	}
	o.lately = smooth(o.lately, held, passed, time.Second)
	o.share = min(o.share, o.lately)
	return false
}

// suspect allows for as much as may be the network's own.
func (o *ownLoss) suspect() { o.share, o.lately = maxHeldShare, maxHeldShare }

// smooth moves a mean towards a value that has held for some time.
func smooth(mean, value float64, passed, memory time.Duration) float64 {
	return mean + (value-mean)*min(passed.Seconds()/memory.Seconds(), 1)
}
