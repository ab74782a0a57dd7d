package steer

import (
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds the stages that a cell has on only one machine or in only one zone. Machines are dealt whole,
// so that can be so however many replicas it has.

// sites has a stage's machines, or its zones, and whether each has a healthy holder.
type sites map[string]bool

// gainFrom reports whether one loss would take all healthy sites, and another is new. So a lost zone is not sought in other cells.
func (s sites) gainFrom(site string) bool {
	healthy := 0
	for _, is := range s {
		if is {
			healthy++
		}
	}
	_, known := s[site]
	return healthy < leastHealthy && !known
}

// findNarrow brings scope.narrow up to date.
func (s *Gateway) findNarrow(late bool, now clock.Time) {
	c := &s.scope
	if now-c.narrowAt < owner.RoundTime {
		return
	}
	c.narrowAt = now
	hosts, zones := make([]sites, len(c.narrow)), make([]sites, len(c.narrow))
	for stage := range c.narrow {
		c.narrow[stage], hosts[stage], zones[stage] = false, sites{}, sites{}
	}
	for _, l := range s.view.listed {
		if healthy := l.seemsHealthy(late, now); c.served[l.process.Cell()] {
			hosts[l.Stage][l.Host] = hosts[l.Stage][l.Host] || healthy
			zones[l.Stage][l.Zone] = zones[l.Stage][l.Zone] || healthy
		}
	}
	for p := range c.Stages((c.home() + 1) % c.Count()) {
		stage := p.Info.Stage
		c.narrow[stage] = c.narrow[stage] || hosts[stage].gainFrom(p.Info.Host) || zones[stage].gainFrom(p.Info.Zone)
	}
}
