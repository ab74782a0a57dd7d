package steer

import (
	"maps"
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file remembers where stages were, since one that restarts with no directory can be found only there.

func (v *view) noteVacancy(l *listing) { v.vacate(l.peer.Address) }

func (v *view) vacate(lost link.Peer) {
	if v.vacated == nil {
		v.vacated = map[string]link.Peer{}
	}
	v.vacated[roster.PublicName(lost.Name)] = lost
}

// Vacated returns the last holder of each name that has none now. A guest may be at its address.
func (s *Gateway) Vacated() (all []link.Peer) {
	for _, name := range slices.Sorted(maps.Keys(s.view.vacated)) {
		if lost := s.view.vacated[name]; s.scope.Find(name) == nil && s.scope.Find(lost.Name) == nil {
			all = append(all, lost)
		}
	}
	return all
}

// RecallVacated takes those that an earlier gateway saved.
func (s *Gateway) RecallVacated(all []link.Peer) {
	for _, lost := range all {
		s.view.vacate(lost)
	}
}

// Vacancies returns the holders that the gateway has lost and not seen replaced, one for each address, in no order.
func (s *Gateway) Vacancies(clock.Time) []link.Peer {
	byAddress := map[string]link.Peer{}
	for _, lost := range s.Vacated() {
		byAddress[lost.Address] = lost
	}
	for _, l := range s.view.listed {
		if lost := l.peer.Address; l.Verdict >= health.Unreachable {
			byAddress[lost.Address] = lost
		} else {
			delete(byAddress, lost.Address)
		}
	}
	return slices.Collect(maps.Values(byAddress))
}

// UrgentVacancies returns those of the stages that have no holder left for a new request.
func (s *Gateway) UrgentVacancies(now clock.Time) []link.Peer {
	if !s.links.Leased(now) {
		return s.neededToStartAnew(now)
	}
	served := map[int]bool{}
	for _, l := range s.view.listed {
		if l.Verdict <= health.Suspect && !l.Leaving && !l.Foreign {
			served[l.Stage] = true
		}
	}
	if len(served) == s.config.Spec.Stages {
		return nil
	}
	return withoutStages(s.Vacancies(now), served)
}

func withoutStages(holders []link.Peer, served map[int]bool) []link.Peer {
	return slices.DeleteFunc(holders, func(lost link.Peer) bool {
		_, _, stage, err := roster.ParseStageName(roster.PublicName(lost.Name))
		return err != nil || served[stage]
	})
}
