package steer

import (
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file lists only one build of a model with no Settings. State and outputs pass between two stages only on
// a gateway's order, so that keeps different weights apart, whatever the directory has for a moment.

// stranger is a stage that may have other weights than the listed ones.
type stranger struct {
	record directory.Record
	info   roster.Info
}

// alike reports whether a stage may share state and routes with all that are listed.
func (v *view) alike(info roster.Info) bool {
	if info.Program == "" { // its spec identifies the weights
		return true
	}
	return !slices.ContainsFunc(v.listed, func(l *listing) bool { return len(l.names) > 0 && l.info.Program != info.Program })
}

func (s *Gateway) listIfAlike(record directory.Record, info roster.Info, now clock.Time) {
	if s.view.alike(info) {
		s.list(record, info, now)
		return
	}
	s.config.Logger.Warn("not using a stage that may have other weights than those in use", "name", record.Name)
	s.view.strangers = append(s.view.strangers, stranger{record, info})
}

// listStrangers lists those that were kept out by stages which have left.
func (s *Gateway) listStrangers(now clock.Time) {
	s.view.strangers = slices.DeleteFunc(s.view.strangers, func(other stranger) bool {
		alike := s.view.alike(other.info)
		if alike {
			s.list(other.record, other.info, now)
		}
		return alike
	})
}
