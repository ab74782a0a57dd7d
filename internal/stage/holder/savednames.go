package holder

import (
	"maps"
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file leads a resume to its stream's saved state. Only the generation that left it knew the names.

// savedNames has the latest names of each stream that has left memory. They outlast its bindings.
type savedNames map[wire.Tag]leftNames

type leftNames struct {
	keys  []wire.Key
	until clock.Time
}

func (n savedNames) add(b *binding, now clock.Time) {
	n[b.tag] = leftNames{b.service.saved.keys, now + keepVictim}
}

func (n savedNames) expire(now clock.Time) {
	maps.DeleteFunc(n, func(_ wire.Tag, left leftNames) bool { return now >= left.until })
}

// recallNames has a resume that takes no binding over begin from saved state, if that goes further than what it asks for.
func (h *Holder) recallNames(o *owner, m *wire.Bind) {
	left := h.savedNames[m.Tag].keys
	if m.Newest && left != nil && h.storedPrefix(left) > h.storedPrefix(m.Keys) {
		m.Keys = slices.Clone(left)
		h.coder.Send(o.link, &wire.Saved{Ref: wire.Ref{Binding: m.Binding}, Keys: left})
	}
}

func (h *Holder) storedPrefix(keys []wire.Key) (chunks int) {
	for chunks < len(keys) && h.store.Named(keys[chunks]) != nil {
		chunks++
	}
	return chunks
}

// passNamesOn gives a binding that a resume has taken over the names of its stream's saved chunks. If the stream had been
// preempted here, the binding has only results left, and the resume must be launched again to load the state.
func (h *Holder) passNamesOn(b *binding, saved savedState) {
	if len(saved.keys) == 0 || b.role != wire.Current {
		return
	}
	b.service.saved = savedState{keys: saved.keys}
	h.coder.Send(b.owner.link, &wire.Saved{Ref: wire.Ref{Binding: b.id}, Keys: saved.keys})
	if saved.left || b.stateless {
		h.coder.Send(b.owner.link, &wire.Preempt{Ref: wire.Ref{Binding: b.id}})
	}
}
