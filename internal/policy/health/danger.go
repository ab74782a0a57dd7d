package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file says when a request that has not been judged is too likely to end the next engine too.

// inFlight is how long outputs that a lost stage had sent may still come.
const inFlight = time.Second

// Dangerous reports whether two processes of a stage have ended under the request since it last advanced,
// or one still hangs. Most streams that meet such a failure are bystanders, so it also takes a reason to
// single this one out: an engine was computing its untried prompt, or nothing but it.
func (r Record) Dangerous(stage int, untried bool, advancedAt clock.Time) bool {
	deadly := slices.DeleteFunc(r.at(stage), func(s strike) bool {
		return s.Call != 0 || s.at+inFlight < advancedAt || s.machineLost() || slices.ContainsFunc(r, s.fellWith)
	})
	hangs := func(s strike) bool { return s.Stuck && !s.gone() }
	telling := func(s strike) bool { return s.Alone || untried && s.Positions != wire.Span{} }
	return untried && slices.ContainsFunc(deadly, hangs) || len(deadly) >= 2 && slices.ContainsFunc(deadly, telling)
}

// Struck reports whether an engine of a stage has failed while it may have been computing the request.
func (r Record) Struck(stage int) bool { return len(r.at(stage)) > 0 }

// EndedAt reports whether a holder seems to have ended or hung under the request, whatever its verdict says so far.
func (r Record) EndedAt(h *Holder) bool {
	return slices.ContainsFunc(r, func(s strike) bool { return s.holder == h && s.Call == 0 && s.Task == wire.Computing && s.stands() })
}

// machineLost reports whether the strike's witness was lost with it.
func (s strike) machineLost() bool {
	return s.witness != nil && s.witness.Verdict >= Unreachable && s.witness.HeardAt <= s.at
}

// fellWith reports whether another stage of the same replica was lost too.
func (s strike) fellWith(other strike) bool {
	return s.holder != nil && other.holder != nil && other.Call == 0 && other.Stage != s.Stage && other.holder.Replica == s.holder.Replica
}
