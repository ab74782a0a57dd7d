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
	if h.drainWatch.hopeless(now) {
		return true
	}
	if slices.ContainsFunc(h.bindings, (*binding).awaitsFlush) {
		return false
	}
	stays := slices.ContainsFunc(h.bindings, func(b *binding) bool { return b.keepsHalt(now) }) || h.awaitsResume(now)
	return !stays && h.deposit(now)
}

// awaitsFlush is also true of a copy until its owner drops it, since the order to take over may be on its way.
func (b *binding) awaitsFlush() bool { return b.refills == nil && b.owner != nil && !b.flush.done }

// keepsHalt reports whether a binding may have a result that a resume would compute again. The owners may be about to restart.
func (b *binding) keepsHalt(now clock.Time) bool {
	switch {
	case b.refills != nil:
		return false
	case b.owner == nil:
		return b.role == wire.Current && now < b.ended.until
	}
	return now < b.flush.staysUntil
}

// flush is whether a binding's owner has said that a halt would lose none of its outputs. See wire.Flushed.
type flush struct {
	done       bool
	staysUntil clock.Time // a resume may come for its results so long
}

// take goes by the first such message, since the owner sends one for each report.
func (f *flush) take(m *wire.Flushed, now clock.Time) {
	if m.Linger && !f.done {
		f.staysUntil = now + lingerTime
	}
	f.done = true
}
