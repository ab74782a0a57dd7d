package baton

import (
	"context"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/internal/runtime/clock"
)

// Gateways tell a draining stage that it has a peer. If they are frozen, it asks the directory.

const peerSearchEvery = 5 * time.Second

type peerSearch struct {
	ours   roster.Info
	nextAt clock.Time // guarded by the node's lock
}

// drained needs the node's lock.
func (s *Stage) drained(now clock.Time) bool {
	if now >= s.peers.nextAt && s.holder.AwaitsFrozenOwner() {
		s.peers.nextAt = now + peerSearchEvery
		go s.leaveToListedPeer()
	}
	return s.holder.Drained(now)
}

func (s *Stage) leaveToListedPeer() {
	p, ours := &s.process, s.peers.ours
	ctx, cancel := context.WithTimeout(p.node.Context(), peerSearchEvery)
	defer cancel()
	entries, _ := p.config.Directory.List(ctx, ours.ModelName+"/") // with no answer, the stage stays
	name := s.Name()
	isPeer := func(entry directory.Entry) bool {
		theirs, _ := roster.Decode(entry.Record)
		alike := theirs.Model == ours.Model && theirs.Protocol == ours.Protocol && ours.WeightsDiffer(theirs) == ""
		return alike && theirs.Role == roster.Stage && theirs.Stage == ours.Stage && !theirs.Draining && entry.Name != name
	}
	if slices.ContainsFunc(entries, isPeer) {
		p.node.Do(func(clock.Time) { s.holder.LeaveToPeer() })
	}
}
