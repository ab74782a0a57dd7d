package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file says when a request that has not been judged is too likely to end the next engine too.

// inFlight is how long outputs that a lost stage had sent may still come.
const inFlight = time.Second

// Danger is how likely a request is to end the next engine too.
type Danger uint8

// The dangers.
const (
	Harmless Danger = iota
	Possible        // an ordinary double fault often looks the same
	Likely
)

// Danger is more than Harmless if two processes of a stage have ended under the request since it last
// advanced, or one still hangs. Most streams that meet such a failure are bystanders, so it also takes a
// reason to single this one out: an engine was computing a position that can have ended another.
func (r Record) Danger(stage int, untried bool, advancedAt clock.Time) (danger Danger) {
	deadly := slices.DeleteFunc(r.deaths(stage), func(s strike) bool { return s.at+inFlight < advancedAt })
	for _, s := range deadly {
		alike := len(deadly.Where(func(other wire.Strike) bool { return s.MayShareCause(other) && s.Positions.From < other.Length }))
		switch {
		case untried && s.Stuck && !s.gone():
			return Likely
		case !s.InCall && !s.Alone || alike < 2 && len(deadly) < 3:
		case alike > 1 && !deadly.doubtful() && (untried || s.Alone && (s.Stuck || len(deadly) > 2)):
			return Likely
		default:
			danger = Possible
		}
	}
	return danger
}

// Deaths counts the processes of a stage that have ended or hung under the request, and not with their replica or machine.
func (r Record) Deaths(stage int) int { return len(r.deaths(stage)) }

func (r Record) deaths(stage int) Record {
	return slices.DeleteFunc(r.at(stage), func(s strike) bool {
		return s.Call != 0 || s.machineLost() || slices.ContainsFunc(r, s.fellWith)
	})
}

// Struck is how many engines of a stage have failed while they may have been computing the request.
func (r Record) Struck(stage int) int { return len(r.at(stage)) }

// Explains reports whether a holder has failed while it may have been computing the request, or in one of
// more transfers of its state than a loss explains.
func (r Record) Explains(h *Holder) bool {
	return slices.ContainsFunc(r, func(s strike) bool {
		return s.Instance == h.Instance && (s.Task == wire.Computing || r.Transfers(s.Stage) >= maxStrikes-1)
	})
}

// EndedAt reports whether a holder seems to have ended or hung under the request, whatever its verdict says so far.
func (r Record) EndedAt(h *Holder) bool {
	return slices.ContainsFunc(r, func(s strike) bool { return s.holder == h && s.Call == 0 && s.Task == wire.Computing && s.stands() })
}

// LostMachines counts the strikes at a stage whose whole machine was lost. It is 0 once the request has had
// all the tries that doubt allows, since one that does end machines must be stopped too.
func (r Record) LostMachines(stage int) int {
	strikes := r.at(stage)
	if len(strikes) >= MaxScattered {
		return 0
	}
	return len(slices.DeleteFunc(strikes, func(s strike) bool { return !s.machineLost() }))
}

// TookAlong reports whether a holder was on a machine that the request seems to have ended, or on that of
// one that has just failed under it. As with LostMachines, that takes all the tries that doubt allows.
func (r Record) TookAlong(h, failed *Holder) bool {
	strikes := r.at(failed.Stage)
	return len(strikes) >= MaxScattered && slices.ContainsFunc(strikes, func(s strike) bool {
		return s.machineLost() && (s.holder != nil && h.Together(s.holder) || h.Together(failed))
	})
}

// machineLost reports whether the strike's neighbour was lost with it, here or at the gateway that told of it.
func (s strike) machineLost() bool {
	return s.MachineLost || s.neighbour != nil && s.neighbour.Verdict >= Unreachable && s.neighbour.HeardAt <= s.at
}

// fellWith reports whether another stage of the same replica was lost too.
func (s strike) fellWith(other strike) bool {
	return s.holder != nil && other.holder != nil && other.Call == 0 && other.Stage != s.Stage && other.holder.Replica == s.holder.Replica
}
