package etcd

import (
	"context"
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// slowRenewal shows that a crowd is too large for one batch. For spreadTime after one, a holder keeps out of the crowd.
	slowRenewal = 2 * relay.BatchInterval
	spreadTime  = time.Minute
)

// rhythm times one holder's renewals. An idle cluster spends its CPU on waking up, so this wakes
// the holder cheaply and, through the wall clock, together with the other holders.
type rhythm struct {
	interval    time.Duration
	share       float64 // this holder's place in the crowd, from 0 to 1
	spreadUntil clock.Time
	alarm       *clock.Alarm // nil if the process had no descriptor for one
}

func newRhythm(interval time.Duration) *rhythm {
	alarm, _ := clock.NewAlarm()
	return &rhythm{interval: interval, share: rand.Float64(), alarm: alarm}
}

// next returns when to renew after a renewal that starts now, which is at most an interval away.
// Relayed renewals fall into one batch, and so cost one round of Raft, as long as they stay quick.
// Others are spread over the interval.
func (r *rhythm) next(relayed bool, latency time.Duration) clock.Time {
	now, spread := clock.Now(), r.interval
	if latency > slowRenewal {
		r.spreadUntil = now + spreadTime
	}
	if relayed && now >= r.spreadUntil {
		spread = min(spread, relay.BatchInterval/2)
	}
	wait := relay.UntilNext(r.interval, time.Duration(r.share*float64(spread)))
	if wait < time.Millisecond {
		wait = r.interval // the two clocks differ by a hair, and this is that renewal
	}
	return now + wait
}

// wait returns at a given time, and reports whether ctx is still live.
func (r *rhythm) wait(ctx context.Context, until clock.Time) bool {
	if r.alarm == nil {
		return sleep(ctx, until-clock.Now())
	}
	// An alarm lets the runtime's monitor thread sleep on until the next Go timer. This one makes sure
	// that there is such a timer, so that a goroutine that spins is interrupted while the lease lasts.
	// It falls between two renewals, since a monitor that finds the process at work stays up to watch it.
	defer time.AfterFunc(until-clock.Now()+r.interval*3/2, func() {}).Stop()
	r.alarm.Set(until)
	return r.alarm.Wait() && ctx.Err() == nil
}

// hurry ends the present wait, if there is one.
func (r *rhythm) hurry() {
	if r.alarm != nil {
		r.alarm.Set(clock.Now())
	}
}

func (r *rhythm) close() {
	if r.alarm != nil {
		r.alarm.Close()
	}
}
