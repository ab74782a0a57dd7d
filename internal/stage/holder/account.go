package holder

import (
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file records the holder's own account of its pauses and cuts, so that an audit need not believe an owner's verdict.

// accountFor takes the time since its last call. It errs towards a longer lapse, since it only looks now and then.
func (h *Holder) accountFor(o *owner, passed time.Duration, now clock.Time) {
	if h.config.Audit == nil {
		return
	}
	// It is called at most every checkEvery. Measured against a quicker heartbeat, each of those gaps would pass for a pause.
	every := max(o.reportEvery, checkEvery)
	beat := o.heartbeat // what it reads as it wakes may end its bindings, and slow its reports
	if o.heartbeat = 0; o.live > 0 {
		o.heartbeat = every
	}
	waiting := o.link.Waiting(now)
	unanswered := o.bindings > 0 && (waiting > every*5/4 || !h.links.Leased(now)) // an answer may wait for the next report
	switch {
	case beat > 0 && passed >= 2*beat, beat == 0 && o.live > 0 && passed >= 2*every:
		h.recordLapse(o, record.Paused, passed, now)
		o.unanswered = false
	case unanswered && !o.unanswered:
		h.recordLapse(o, record.Unanswered, waiting+every, now)
		o.unanswered = true
	case !unanswered && o.unanswered:
		h.recordLapse(o, record.Answered, 0, now)
		o.unanswered = false
	}
}

func (h *Holder) recordLapse(o *owner, why record.Lapse, lasted time.Duration, now clock.Time) {
	if h.config.Audit != nil {
		h.config.Audit.Record(record.Lapsed(why, o.link.Peer().Instance, lasted, now))
	}
}
