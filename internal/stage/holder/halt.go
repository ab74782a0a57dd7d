package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file ends a drain whose time is up. The holder only says so in its reports. Each owner then stops its
// generations where no output is lost, and says when that is done.

// Halt reports whether the holder may leave. It must be asked often.
func (h *Holder) Halt(now clock.Time) bool {
	if !h.halting {
		h.halting = true
		h.reportToAll(now)
	}
	h.watchLease(now)
	needed := func(b *binding) bool { return b.keepsHalt(now) }
	return h.drainWatch.hopeless(now) || !slices.ContainsFunc(h.bindings, needed) && !h.awaitsResume(now)
}

// keepsHalt reports whether a binding may have a result that its stream, or a resume of it, would otherwise compute again.
// A copy counts until its owner drops it, since the order to take over may be on its way.
func (b *binding) keepsHalt(now clock.Time) bool {
	switch {
	case b.refills != nil:
		return false
	case b.owner == nil:
		return b.role == wire.Current && now < b.retireUntil
	}
	return !b.flushed || now < b.haltsUntil
}

// takeFlushed goes by the first such message, since the owner sends one for each report.
func (b *binding) takeFlushed(m *wire.Flushed, now clock.Time) {
	if m.Linger && !b.flushed {
		b.haltsUntil = now + lingerTime
	}
	b.flushed = true
}
