package openai

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// usedMemory is long enough to span the moment in which the throttle makes tokens wait.
	usedMemory = 2 * time.Second
	// Tokens always wait for a ration, so it grows until there are losses, and those show a lap later.
	// It therefore grows by just slowGrowth each second, and then by fastGrowth for each calmTime
	// in which the network has had room.
	slowGrowth, fastGrowth = 0.03, 0.1
	calmTime               = 5 * time.Second
	// maxCut undoes a second of doubling.
	maxCut = 0.5
	// Where the links to stages share the full network, their round trips show a queue before it loses
	// anything. The ration keeps that under maxQueue, since lost heartbeats look like lost stages.
	maxQueue, queueCut = 50 * time.Millisecond, 0.15
	// With up to fewStreams in line, it is not their number that fills the network.
	fewStreams = 100
)

var errNoNetwork = func() *apiError {
	err := overloaded("the gateway's network is behind with the streams that it has")
	err.retryAfter = calmTime
	return err
}()

// ration keeps the tokens that are written to what the network carries, and divides them equally among
// the streams. The rest stay with their generations, as they do for a slow client.
type ration struct {
	perWrite atomic.Int64 // or 0 for any number
	// crowded means that many streams are behind. Their generations may have ended, so the gateway cannot tell.
	crowded  atomic.Bool
	streams  atomic.Int64 // that are open
	tokens   atomic.Int64 // written in this period
	leftSome atomic.Bool  // a write in it had no room for all that there were

	// queue is a time.Duration: how long round trips to the stages wait.
	queue atomic.Int64

	// Guarded by the throttle's lock.
	used, rate float64 // tokens a second: lately written, and allowed, or 0 for any number
	writes     float64 // a second, to carry those
	mostWrites float64 // a second: those that filled the network
	cutAt      time.Time
	usual      usualLoad
	doubling   bool // since the last cut, in the hope that an outage is over
}

func (r *ration) applies() bool { return r.perWrite.Load() > 0 }

// most is the tokens that a write may carry.
func (r *ration) most() int {
	if most := r.perWrite.Load(); most > 0 {
		return int(most)
	}
	return math.MaxInt
}

// count takes the tokens of a write.
func (r *ration) count(tokens int, leftSome bool) {
	r.tokens.Add(int64(tokens))
	if leftSome {
		r.leftSome.Store(true)
	}
}

// endPeriod reports whether the ration has held tokens back.
func (r *ration) endPeriod(limited bool, passed time.Duration) (behind bool) {
	recent := float64(r.tokens.Swap(0)) / passed.Seconds()
	r.used = smooth(r.used, recent, passed, usedMemory)
	if !limited {
		r.usual.observe(recent, int(r.streams.Load()), passed)
	}
	return r.leftSome.Swap(false)
}

// begin starts from what has filled the network, less the share that it held up.
func (r *ration) begin(held float64, now time.Time) {
	r.rate = r.used
	r.cut(held, now)
}

func (r *ration) cut(share float64, now time.Time) {
	if r.doubling { // the network may have shrunk for good, and must not be flooded again and again
		r.doubling, share = false, maxCut
		r.usual.tokens /= 2
	}
	r.rate, r.cutAt = max(r.rate*(1-min(share, maxCut)), leastRate), now
}

// adjust follows the share of the writes that the network has held up.
func (r *ration) adjust(held float64, full, behind bool, passed time.Duration, now time.Time) {
	switch since := now.Sub(r.cutAt); {
	case since >= maxSampleWait && time.Duration(r.queue.Load()) > maxQueue:
		r.cut(queueCut, now)
	case since < maxLap+maxSampleWait: // the samples are of writes before the cut
	case full:
		r.cut(2*held, now)
	case !behind && r.used < r.rate*0.9:
		r.rate, r.doubling = 0, false
	case r.doubling || r.usual.suggestsOutage(r.rate, int(r.streams.Load())):
		r.rate, r.doubling = r.rate*math.Exp2(passed.Seconds()), true
	case since < calmTime:
		r.rate *= 1 + slowGrowth*passed.Seconds()
	default:
		r.rate *= 1 + fastGrowth*since.Seconds()/calmTime.Seconds()*passed.Seconds()
	}
}

// share divides the rate among some streams. Each gets a token in every lap, even if that is more.
// Tokens share a write only if there would otherwise be more writes than there were before.
func (r *ration) share(streams int, behind bool) {
	r.crowded.Store(r.rate > 0 && behind && streams > fewStreams)
	if r.rate == 0 {
		r.perWrite.Store(0)
		return
	}
	n := float64(max(streams, 1))
	perWrite := max(min(math.Ceil(r.rate/r.mostWrites), math.Floor(r.rate*maxLap.Seconds()/n)), 1)
	r.writes = max(r.rate/perWrite, n/maxLap.Seconds())
	r.perWrite.Store(int64(perWrite))
}
