package owner

import (
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps a stage protected through a planned move, of itself or of its standby. A reserve is a second
// copy, made beforehand, that becomes the next standby. It is never waited for, and ends with a spare that is dropped.

// Reserve returns a stage's reserve, or nil.
func (g *Generation) Reserve(stage int) *Binding { return g.slots[stage].reserve }

// Sealed reports whether a reserve has been told to stop copying.
func (b *Binding) Sealed() bool { return b.seal.Source != 0 }

// AddReserve gives a stage that has a standby a second copy on a holder.
func (o *Owner) AddReserve(g *Generation, stage int, p *Peer, now clock.Time) {
	slot := &g.slots[stage]
	if g.id != 0 && slot.spare != nil && slot.reserve == nil && p.Stage == stage && slot.current.phase == serving {
		o.bind(g, stage, p, wire.Bind{Role: wire.Copying, Stored: true}, now)
	}
}

// DropReserve frees a stage's reserve, if it has one.
func (o *Owner) DropReserve(g *Generation, stage int, now clock.Time) {
	o.unbind(g.slots[stage].reserve, wire.Unbind{}, now)
}

// SwapReserve frees a stage's spare, and puts a reserve that is still copying in its place.
func (o *Owner) SwapReserve(g *Generation, stage int, now clock.Time) {
	slot := &g.slots[stage]
	b := slot.reserve
	if b == nil || b.Sealed() || slot.current.phase != serving {
		return
	}
	// Cursors and the source both name the old one to a resume, until they have heard.
	o.send(slot.current.peer, &wire.Unsubscribe{Pair: wire.Pair{Reader: slot.spare.id, Source: slot.current.id}}, now)
	slot.reserve = nil
	o.unbind(slot.spare, wire.Unbind{}, now)
	slot.spare, g.movedAt = b, g.history.Len()
	o.keepInStep(slot, now)
	o.announceRoute(g)
	o.repair(g, now) // the stage before may have been waiting for the old one's answer to a seal
}

// SealReserve has a stage's reserve stop copying, and reports whether it has, or there is none. Only
// then does it outlast a handover, since no reader may accept a binding that has been replaced.
func (o *Owner) SealReserve(g *Generation, stage int, now clock.Time) bool {
	slot := &g.slots[stage]
	return slot.reserve == nil || o.seal(slot.reserve, slot.current, 0, now)
}

// KeepsReserve reports whether a stage's reserve, if it has one, would outlast a handover that copies nothing more.
func (g *Generation) KeepsReserve(stage int) bool {
	s := &g.slots[stage]
	return s.reserve == nil || s.reserve.sealed != nil && s.reserve.sealed.Consumed.Length <= max(s.spare.secured, s.reserve.copied.found)
}

// reserveFitsSpare reports whether the reserve has only positions that the spare has copied too, or that it found stored.
func (s *slot) reserveFitsSpare() bool {
	return s.reserve != nil && s.reserve.sealed != nil && s.spare.role == wire.Copying && s.spare.sealed != nil &&
		s.reserve.sealed.Consumed.Length <= max(s.spare.sealed.Consumed.Length, s.reserve.copied.found)
}

// promoteReserve makes a reserve the standby of the binding that has just become current.
func (o *Owner) promoteReserve(s *slot, now clock.Time) {
	b := s.reserve
	if b == nil {
		return
	}
	s.spare, s.reserve, s.current.exported = b, nil, true
	b.source, b.seal.Source, b.sealed = s.current.id, 0, nil
	b.stopCopying()
	o.send(b.peer, &wire.Rewire{Binding: b.id, Source: s.current.asSource()}, now)
	o.keepInStep(s, now)
}

// keepInStep has a reserve that has become the standby catch up at once. Behind a large log, the
// earlier stage has forgotten the outputs that the old standby had.
func (o *Owner) keepInStep(s *slot, now clock.Time) {
	if stage := s.spare.peer.Stage; stage > 0 && !wire.CopiesLog(o.config.Spec, stage-1) {
		g := s.spare.generation
		o.topUp(g.slots[stage:stage+1], g.history.Len(), now)
	}
}

// fallBackOnReserve puts a reserve in the place of a spare that is lost.
func (o *Owner) fallBackOnReserve(s *slot, now clock.Time) {
	b := s.reserve
	switch {
	case b == nil:
		return
	case b.Sealed() && s.current.phase == serving: // so it has to copy again
		o.promoteReserve(s, now)
	default:
		s.spare, s.reserve = b, nil
	}
	b.generation.movedAt = b.generation.history.Len() // cursors may have named the lost one
	o.announceRoute(b.generation)
}
