package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file says for how long resumes may go by a verdict. A holder that this gateway has given up may be back, and
// working for another gateway, well before its link to this one is: TCP retries a dead connection ever more seldom.
// A resume that passed it over would run its steps again.
//
// So a verdict answers only the resumes that came before it. For later ones, witnesses are asked again, once for all
// that are waiting. Only a holder that they reach, or cannot be asked about, is judged anew.
// See journal/verdicts-for-resumes.md.

// Witnesses are asked up to roundsInPermit times in a permit, and get as long as recheckAnswers polls of theirs may take.
const roundsInPermit, recheckAnswers = 5, 3

// absence is what is known of a holder since it was given up.
type absence struct {
	standsUntil clock.Time
	missedAt    clock.Time
	recheck     *recheck // nil unless one is under way
}

// MissedAt is the latest time at which a holder that was given up is known to have been out of reach, or 0.
func (h *Holder) MissedAt() clock.Time { return h.missedAt }

// recheck asks whether some holders of one machine are still out of reach. Resumes keep coming while a witness
// dials, so its rounds overlap.
type recheck struct {
	holders []*Holder
	// missedAt is when the latest round was asked that has missed them. rounds has the later ones.
	openedAt, askedAt, missedAt clock.Time
	rounds                      []round
	witness                     *Holder // the latest, or nil
}

// patience is longer at a gateway that reads its answers late, since a new verdict would wait for the same witnesses.
func (d *Detector) patience(r *recheck) time.Duration {
	if r.witness == nil {
		return recheckAnswers * d.config.Permit
	}
	return recheckAnswers * d.answerTime(r.witness)
}

// round asks about two holders, since one may have exited alone.
type round struct {
	askedAt   clock.Time
	questions []*link.Question
}

// takeAnswers reports whether a witness has reached a holder. A late miss counts: the verdict has been reached
// already, and the crowd of resumes is itself what makes answers late.
func (r *recheck) takeAnswers() (reached bool) {
	open := func(q *link.Question) bool { return q.Finding != link.Unreached && !q.MissedLate }
	for _, one := range r.rounds {
		if findingOf(one.questions) == link.Reached {
			return true
		}
		if !slices.ContainsFunc(one.questions, open) {
			r.missedAt = one.askedAt
		}
	}
	r.rounds = slices.DeleteFunc(r.rounds, func(one round) bool { return one.askedAt <= r.missedAt })
	return false
}

// GivenUp reports whether the holder has gone, or has lost its work for its silence and not been heard since.
func (h *Holder) GivenUp() bool { return h.Verdict == Gone || h.down && !h.lapsed }

// Down reports whether the holder has lost its work or its link, and has not been heard since.
func (h *Holder) Down() bool { return h.down }

// noteRevoke takes a verdict on a silent holder. One that witnesses reach is not absent. But if resumes have just
// waited for its verdict, that stands all the same, or a crowd of them would keep each other waiting.
func (d *Detector) noteRevoke(h *Holder, now clock.Time) {
	h.lapsed, h.recheck = false, nil
	switch {
	case h.sought && h.inquiry.finding() != link.Unreached:
		h.standsUntil = now + cutTime
	case h.inquiry.finding() != link.Reached:
		h.missedAt = now
	}
}

func (d *Detector) needsRecheck(h *Holder, now clock.Time) bool {
	return h.sought && h.GivenUp() && h.Verdict != Gone && h.recheck == nil && now >= h.standsUntil
}

// renewVerdict takes the next step in keeping a verdict fresh.
func (d *Detector) renewVerdict(h *Holder, now clock.Time) {
	if d.needsRecheck(h, now) {
		d.openRecheck(h, now)
	}
	r := h.recheck
	if r == nil {
		return
	}
	reached := r.takeAnswers()
	switch {
	case reached || now-max(r.openedAt, r.missedAt) > d.patience(r):
		h.recheck, h.lapsed, h.inquiry, h.domain.inquiry = nil, true, nil, nil
	case !h.sought:
		h.recheck = nil
	default:
		h.missedAt = max(h.missedAt, r.missedAt)
		if now-r.askedAt >= d.config.Permit/roundsInPermit && d.inTouchSince(h, now-d.config.Permit, now) {
			d.askAboutAbsent(r, now)
		}
	}
}

// openRecheck has one stand for a whole machine, unless that has just been heard.
func (d *Detector) openRecheck(h *Holder, now clock.Time) {
	r := &recheck{holders: []*Holder{h}, openedAt: now}
	if now-h.domain.heardAt > d.config.Permit {
		r.holders = slices.DeleteFunc(slices.Clone(h.domain.holders), func(other *Holder) bool { return !d.needsRecheck(other, now) })
	}
	for _, other := range r.holders {
		other.recheck = r
	}
}

// askAboutAbsent picks the witness that has been heard last, in another zone if it can.
func (d *Detector) askAboutAbsent(r *recheck, now clock.Time) {
	first := r.holders[0]
	r.askedAt = now
	var witness *Holder
	for _, m := range d.domains {
		w := m.lastHeard
		if w == nil || !w.direct() || w.down || !d.mayWitness(m, first) {
			continue
		}
		if witness == nil || distance(w, first) > distance(witness, first) || distance(w, first) == distance(witness, first) && w.HeardAt > witness.HeardAt {
			witness = w
		}
	}
	next := round{askedAt: now}
	for _, i := range d.config.Random.Perm(len(r.holders)) {
		if s := r.holders[i].Link.Session(); s != nil && witness != nil && len(next.questions) < 2 {
			next.questions = append(next.questions, witness.Link.Session().AskAbout(s, d.config.Permit/2+handshakeTime(s), now))
		}
	}
	if next.questions != nil {
		r.rounds, r.witness = append(r.rounds, next), witness
	}
}
