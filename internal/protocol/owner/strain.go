package owner

import (
	"time"

	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file keeps an owner that is short of CPU from taking on more. Holders report only the model's
// share of the load, and a gateway that reads its links late gets little else done.

const (
	// An owner is strained once most links have queued for over maxQueueing throughout strainOnset.
	maxQueueing = 250 * time.Millisecond
	strainOnset = time.Second
	// Until strainLife after it last saw that much, it takes new work only while the queue is nearly empty.
	strainLife    = 30 * time.Second
	emptyQueueing = 15 * time.Millisecond
	// fewGenerations are not the cause of any queue, and nor would their rebuilds be.
	fewGenerations = 100
)

type strain struct {
	queueing                time.Duration // what over half of the busy links have
	keptUpAt, strainedUntil clock.Time
	// doubting means that the owner may be the reason why many holders look late. See survey.doubt.
	doubting bool
}

func (o *Owner) measureStrain(doubt time.Duration, now clock.Time) {
	o.doubting = doubt == selfDoubt
	o.queueing = 0
	if queues := o.sampleLinks((*link.Session).Queueing); len(queues) > 0 {
		o.queueing = queues[(len(queues)-1)/2]
	}
	if o.queueing <= maxQueueing || len(o.generations) <= fewGenerations {
		o.keptUpAt = now
	} else if now-o.keptUpAt > strainOnset || now < o.strainedUntil {
		o.strainedUntil = now + strainLife
	}
}

// behind reports whether new generations would slow the running ones down.
func (o *Owner) behind(now clock.Time) bool {
	return len(o.generations) > fewGenerations && now < o.strainedUntil && o.queueing > emptyQueueing
}

// rebuildsWait reports whether suspects go without spares. Rebuilding most generations at once
// would turn a hiccup into an overload.
func (o *Owner) rebuildsWait() bool { return o.doubting && len(o.generations) > fewGenerations }
