package placement

import (
	"errors"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file finds room for all the choices of a request at once. The first is judged for its siblings too, which
// have the same prompt and come a moment later.

// AdmitsSiblings returns the refusal that the last of a request's choices would get, or nil. It changes no holder.
func (f *Fleet) AdmitsSiblings(request *Request, now clock.Time) error {
	if request.Siblings == 0 {
		return nil
	}
	f.recount(recountEvery, now)
	headroom, reports := append([]headroom(nil), f.headroom...), map[*Holder]wire.Report{}
	defer func() {
		copy(f.headroom, headroom)
		for h, report := range reports {
			h.Report = report
		}
	}()
	return f.chargeChoices(*request, 1+request.Siblings, now, func(h *Holder) {
		if _, saved := reports[h]; !saved {
			reports[h] = h.Report
		}
	})
}

// ChargeSiblings keeps the room for an accepted request's siblings, until the holders' next reports.
func (f *Fleet) ChargeSiblings(request *Request, now clock.Time) {
	sibling := *request
	sibling.Accepted = true
	_ = f.chargeChoices(sibling, request.Siblings, now, func(*Holder) {}) // with no route there is nothing to charge
}

func (f *Fleet) chargeChoices(choice Request, count int, now clock.Time, beforeCharge func(*Holder)) error {
	route := make([]*Holder, f.spec.Stages)
	choice.Prompt.Repeated = len(choice.Prompt.Keys)
	for range count {
		if _, err := f.Route(route, &choice, now); err != nil {
			if refusal, ok := errors.AsType[*OverloadedError](err); ok && refusal.Guessed {
				return nil // only running a choice would replace the guess
			}
			return err
		}
		for _, h := range route {
			beforeCharge(h)
			f.ChargeRequest(h, &choice, choice.ToCompute(h))
			h.Report.Others++
		}
	}
	return nil
}
