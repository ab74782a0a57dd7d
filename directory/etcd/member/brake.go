package member

import (
	"math"
	"sync"
	"time"

	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// Each late batch of renewals multiplies the gap between two pieces of work by gapGrowth, from leastGap up to mostGap.
	// The gap halves in each gapHalfLife.
	leastGap, mostGap = time.Millisecond, relay.BatchInterval
	gapGrowth         = 4
	gapHalfLife       = 400 * time.Millisecond
)

// brake slows the gate while renewals are late.
//
// A member with a CPU quota, or on a starved host, has idle threads while it waits for Raft. The gate would then spend the
// CPU that the next renewals need. The brake begins gently, since a strong member that a whole fleet's claims make late
// must go on taking them. See journal/batching-claims.md.
type brake struct {
	turn sync.Mutex // held while a piece of work waits
	next clock.Time // guarded by turn

	mu        sync.Mutex
	gap       time.Duration // as of pressedAt
	pressedAt clock.Time
}

// press takes a late batch.
func (b *brake) press(now clock.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.gap, b.pressedAt = min(max(gapGrowth*b.decayed(now), leastGap), mostGap), now
}

func (b *brake) decayed(now clock.Time) time.Duration {
	return time.Duration(float64(b.gap) * math.Exp2(-float64(now-b.pressedAt)/float64(gapHalfLife)))
}

func (b *brake) gapAt(now clock.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.decayed(now)
}

// await returns when a piece of work may start.
func (b *brake) await() {
	b.turn.Lock()
	defer b.turn.Unlock()
	now := clock.Now()
	time.Sleep(b.next - now)
	b.next = max(b.next, now-timerSlack) + b.gapAt(now)
}

// timerSlack is how late a member's timers may be. Short gaps make up for it.
const timerSlack = 5 * time.Millisecond
