package steer

import (
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/relay"
)

// This file decides whether a request that may have been tried before can start here.
//
// If all its tries have named this cell, or there is no other, the work of any earlier one is at this gateway's
// holders. The request then starts as a resume, whose search comes after admission. Otherwise the relay must
// have looked in every cell.

// CellName is the same at all gateways that have the same stages for their own. It is "" if the fleet is not divided.
func (s *Gateway) CellName() string { return cell{s}.NameOf(s.scope.home()) }

func (s cell) NameOf(cell int) string {
	if s.scope.Count() == 1 || s.scope.self == nil {
		return ""
	}
	return fmt.Sprintf("%d-%08x", cell+1, s.Deal())
}

// Borrows reports whether the gateway gives work to stages of other cells, where its colleagues might not look.
func (s *Gateway) Borrows() bool {
	c := &s.scope
	return slices.Max(c.borrowed) > 0 || c.Count() > 1 && c.served[(c.home()+c.Count()-1)%c.Count()]
}

// placeRetry has a request look for its earlier try here, if that can be nowhere else. It returns an error if the
// request names a cell that this gateway cannot keep it in.
func (s *Gateway) placeRetry(r *owner.Request) error {
	if r.Cell != "" && (r.Cell != s.CellName() || s.Borrows()) {
		return &relay.OtherCellError{}
	}
	if isUnsought(r) && (r.Cell != "" || len(s.contacts) < 2) {
		r.Earlier = owner.InSeries(s.Series())
	}
	return nil
}

// seekingAgain has a retry that has found no earlier try start as a resume all the same. Another may have looked at the
// same time, and only a resume's search puts the two in order.
func (s *Gateway) seekingAgain(r *owner.Request) *owner.Request {
	if !r.Sought || r.Earlier.Generation != 0 {
		return r
	}
	again := *r
	again.Earlier = owner.InSeries(s.Series())
	return &again
}

func isUnsought(r *owner.Request) bool { return r.Retried && !r.Sought && r.Earlier.Generation == 0 }

func errUnsought() error {
	return &placement.OverloadedError{Cause: "this gateway is looking for the earlier tries of too many requests", RetryAfter: time.Second}
}
