package openai

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// samplesPerPeriod is how many writes are followed in each period, and hostSamples how many of
	// them may go to one address, so that a client with many streams leaves room for the others.
	samplesPerPeriod, hostSamples = 256, 64
	// leastSamples is how many a verdict needs, and maxSampleWait how long they are waited for.
	leastSamples, maxSampleWait = 128, 500 * time.Millisecond
	// The network is full if it loses or holds up more than maxHeldShare of the writes, beyond its [ownLoss].
	// That is not known before a ration, so it takes twice the share to start the throttle.
	maxHeldShare = 0.1
	// fullMemory is how long it then counts as full. That outlasts the climb back to the rate that filled it.
	fullMemory = 2 * time.Second
	// resendWait is what a lost packet costs a stream: TCP's shortest timeout.
	resendWait = 200 * time.Millisecond
	// rateGrowth is how fast the rate of writes comes back: a share each second, for each second since the
	// network was full. So it stays under a lasting limit for long, and soon forgets a passing one.
	rateGrowth = 0.1
	// The rate is at least leastRate, and gives each stream in line a write before a keep-alive is due.
	leastRate, maxLap = 1000, keepAliveGap * 3 / 4
	// maxCredit lets a writer that woke late catch up, but saves no burst for one that was idle.
	maxCredit = 5 * time.Millisecond
)

// throttle keeps the writers to the rate that the network carries.
//
// A socket takes a token at once even when the network is full. The token is then dropped on its
// way, and TCP waits twice as long after each loss, so some streams stall for many seconds while the
// gateway sees no queue. Slowing the writers moves that queue into their line. There streams wait
// equally, a stream's tokens share a packet, and admission sees the wait as it does one for the CPU.
//
// Fewer packets do not help a network that is short of bytes. So once the writes are as few as they may
// be, their tokens are rationed too.
type throttle struct {
	writes  atomic.Int64 // since the last verdict
	wanted  atomic.Int32 // samples that this period has yet to begin
	limited atomic.Bool
	ration  ration

	mu               sync.Mutex
	begun            map[netip.Addr]int // samples of this period
	votes            map[netip.Addr]vote
	samples          int // in votes
	ownLoss          ownLoss
	judgedAt, fullAt time.Time
	used, rate       float64 // writes a second: lately made, and allowed while limited
	nextAt           time.Time
	inLine           int // the most since the last verdict
}

// vote is the samples of one client address.
type vote struct{ held, samples int }

func newThrottle() *throttle {
	return &throttle{begun: map[netip.Addr]int{}, votes: map[netip.Addr]vote{}, judgedAt: time.Now()}
}

// await returns when the next write is due.
func (t *throttle) await(inLine int) {
	t.writes.Add(1)
	if !t.limited.Load() {
		return
	}
	t.mu.Lock()
	now := time.Now()
	t.inLine = max(t.inLine, inLine)
	t.rate = max(t.rate, t.floor())
	wait := max(t.nextAt.Sub(now), -maxCredit) + time.Duration(float64(time.Second)/t.rate)
	t.nextAt = now.Add(wait)
	t.mu.Unlock()
	if wait > time.Millisecond {
		time.Sleep(wait)
	}
}

// floor is the least rate, for the streams in line.
func (t *throttle) floor() float64 {
	if t.ration.rate > 0 {
		return t.ration.writes
	}
	return max(float64(t.inLine)/maxLap.Seconds(), leastRate)
}

// sample comes before a write. It follows a few connections from one write to the next.
func (t *throttle) sample(c *connection) {
	before, following := c.resent, c.followed
	if !following && (t.wanted.Load() <= 0 || !t.begin(c.host)) {
		return
	}
	delivery, known := c.delivered()
	c.resent, c.followed = delivery.Resent, known && !following
	if known && following {
		t.count(c.host, delivery.Held || delivery.Resent != before)
	}
}

// begin reports whether an address may have another sample in this period.
func (t *throttle) begin(host netip.Addr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.begun[host] == hostSamples {
		return false
	}
	t.begun[host]++
	t.wanted.Add(-1)
	return true
}

func (t *throttle) count(host netip.Addr, held bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := t.votes[host]
	v.samples++
	if held {
		v.held++
	}
	t.votes[host] = v
	t.samples++
}

// endPeriod returns what a token should expect to wait in the network, for want of room there.
func (t *throttle) endPeriod() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.begun)
	t.wanted.Store(samplesPerPeriod)
	now := time.Now()
	if t.samples >= leastSamples || now.Sub(t.judgedAt) >= maxSampleWait {
		t.judge(now)
	}
	if now.Sub(t.fullAt) < fullMemory {
		return resendWait
	}
	return 0
}

// judge sets the rate by the samples, and forgets them.
func (t *throttle) judge(now time.Time) {
	passed := now.Sub(t.judgedAt)
	recent := float64(t.writes.Swap(0)) / passed.Seconds()
	t.used = smooth(t.used, recent, passed, maxSampleWait)
	behind := t.ration.endPeriod(t.limited.Load(), passed)
	held := t.heldShare()
	full := t.samples >= leastSamples && t.ownLoss.exceeded(held, t.limited.Load(), passed)
	switch {
	case t.ration.rate > 0:
		if full {
			t.fullAt = now
		}
		t.ration.adjust(held, full, behind, passed, now)
	case full:
		if t.limited.Load() {
			t.rate = min(t.rate, max(t.used, recent))
		} else {
			t.rate = max(t.used, recent)
			t.ration.mostWrites = max(t.rate, leastRate)
		}
		if t.limited.Load() && t.rate*(1-held) < t.floor() {
			t.ration.begin(held, now)
		}
		t.rate, t.fullAt = max(t.rate*(1-held), leastRate), now
		t.limited.Store(true)
	case t.used < t.rate/2 && now.Sub(t.fullAt) >= fullMemory:
		t.limited.Store(false)
	case t.limited.Load():
		t.rate *= 1 + rateGrowth*now.Sub(t.fullAt).Seconds()*passed.Seconds()
	}
	t.ration.share(t.inLine, behind)
	if t.ration.rate > 0 {
		t.rate = t.floor()
		if full {
			t.ownLoss.suspect()
		}
	}
	clear(t.votes)
	t.samples, t.judgedAt, t.inLine = 0, now, 0
}

// heldShare is the mean over client addresses. The worst of several is left out, as its own network may be at fault.
func (t *throttle) heldShare() float64 {
	if t.samples < leastSamples {
		return 0
	}
	shares := make([]float64, 0, len(t.votes))
	for _, v := range t.votes {
		shares = append(shares, float64(v.held)/float64(v.samples))
	}
	slices.Sort(shares)
	shares = shares[:max(len(shares)-1, 1)]
	mean := 0.0
	for _, share := range shares {
		mean += share / float64(len(shares))
	}
	return mean
}
