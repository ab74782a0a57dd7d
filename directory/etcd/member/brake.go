package member

import (
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
)

const (
	// A member is starved if a commit of renewals takes slowCommit, though the process has had less than fewCores
	// meanwhile, and its timer is lateTimer late. A slow disk or a far peer delays no timer, and a busy member uses its cores.
	slowCommit = 3 * relay.BatchInterval
	lateTimer  = 10 * time.Millisecond
	fewCores   = 1.0 / 3
	// brakeTime outlasts a quick commit or two, after which the whole crowd would pour in again.
	brakeTime = 1600 * time.Millisecond
)

// brake lets one piece of work through the gate for each batch of renewals, while the member is starved.
//
// With a small CPU quota, or on a crowded host, a member has idle threads while it waits for Raft. The gate would then
// spend the CPU that the next renewals need. See journal/batching-claims.md.
type brake struct {
	until atomic.Int64 // a clock.Time
	turn  sync.Mutex
}

// timeCommit returns what to call once a commit of renewals has ended.
func (b *brake) timeCommit() (ended func() bool) {
	began, used := clock.Now(), cputime.Ran()
	return time.AfterFunc(slowCommit, func() { b.noteSlowCommit(began, clock.Now(), cputime.Ran()-used) }).Stop
}

func (b *brake) noteSlowCommit(began, now clock.Time, used time.Duration) {
	if took := now - began; took > slowCommit+lateTimer && used.Seconds() < fewCores*took.Seconds() {
		b.until.Store(int64(now + brakeTime))
	}
}

func (b *brake) applies(now clock.Time) bool { return now < clock.Time(b.until.Load()) }

// await returns when a piece of work may start.
func (b *brake) await() {
	b.turn.Lock()
	defer b.turn.Unlock()
	if b.applies(clock.Now()) {
		time.Sleep(relay.BatchInterval)
	}
}
