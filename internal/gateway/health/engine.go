package health

import (
	"cmp"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file keeps work away from an engine that is in trouble. Whether it has to stop is for its holder to find out.

// Stuck reports whether a holder's engine is in a call that should long have returned.
func (d *Detector) Stuck(h *Holder) bool {
	r := &h.Report
	if r.Running <= wire.LongCall {
		return false
	}
	expected := r.Expected
	if expected == 0 {
		expected, _ = d.peersTime(h, 4)
	}
	return r.Running > min(wire.LongCall+costFactor*cmp.Or(expected, wire.LongCall), model.MaxCall/2)
}

// FreeAt is the latest time at which the holder's engine is known to have been between calls.
func (h *Holder) FreeAt() clock.Time { return h.HeardAt - h.Report.Running }

// Failed takes an error or a panic of a holder's engine.
func (d *Detector) Failed(h *Holder, now clock.Time) {
	h.brokenUntil = now + wire.Probation
	d.decide(h, now)
}

// Bar keeps all work away from a holder for a reason, or with "" ends that.
func (d *Detector) Bar(h *Holder, reason string, now clock.Time) {
	h.Barred = reason
	d.decide(h, now)
}

// Excuse lifts the verdict of [Detector.Failed].
func (h *Holder) Excuse() { h.brokenUntil = 0 }

// Instance returns a listed holder, or nil.
func (d *Detector) Instance(instance uint64) *Holder { return d.byInstance[instance] }
