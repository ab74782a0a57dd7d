package steer

import (
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file ends the cached prefixes of holders that have left. No check can convict those any more, and
// each use renews a prefix, so a wrong one would otherwise last as long as requests share it.

// departedSweepEvery leaves such prefixes one or two periods, so that a loss or a drain is over before they are computed again.
const departedSweepEvery = 2 * time.Minute

type departures struct {
	sweptAt clock.Time
	missed  map[int]wire.Makers // by stage: in use but not listed, at the last sweep
}

// sweepDeparted need not reach every holder: a prefix that is used again is found again.
func (s *Gateway) sweepDeparted(now clock.Time) {
	d := &s.checks.departures
	if now-d.sweptAt < departedSweepEvery {
		return
	}
	inUse := s.TakeReusedMakers()
	for _, l := range s.view.listed {
		delete(inUse, l.peer.Maker())
		if makers := d.missed[l.Stage]; len(makers) > 0 && l.Verdict != health.Gone {
			s.Advise(&l.peer, &wire.Departed{Makers: makers}, now)
		}
	}
	d.sweptAt, d.missed = now, map[int]wire.Makers{}
	for _, maker := range slices.Sorted(maps.Keys(inUse)) {
		d.missed[inUse[maker]] = d.missed[inUse[maker]].With(wire.MaxDeparted, maker)
	}
}
