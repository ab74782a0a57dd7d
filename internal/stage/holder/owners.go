package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// owner is a gateway, as one holder knows it.
type owner struct {
	link *link.Session
	permit
	parked               []*binding // waiting for a permit
	reportEvery          time.Duration
	reportAt, reportedAt clock.Time
	copyLag, reach       int // see wire.Permit
	bindings, live       int
	boundAt              clock.Time // when bindings last rose from zero
	// unleased is for how long it has shown no lease while this holder ran, and had one.
	unleased   time.Duration
	absent     bool // since absentAt: see absence.go
	absentAt   clock.Time
	replaced   bool          // a later instance has come from its address
	relieved   bool          // and has taken over all that it wants
	heartbeat  time.Duration // see account.go
	unanswered bool
	deposits   deposits
	// introduced is introductions.total when it last searched here.
	introduced int
}

func (h *Holder) ownerOf(s *link.Session, now clock.Time) *owner {
	o, ok := s.User.(*owner)
	if !ok {
		o = &owner{link: s, reportEvery: minReportEvery, reportAt: clock.Never, reportedAt: now - idleReportEvery}
		for _, old := range h.owners {
			was, is := old.link.Peer(), s.Peer()
			old.replaced = old.replaced || was.Address == is.Address && was.Name == is.Name && was.Instance != is.Instance
		}
		s.User, h.owners = o, append(h.owners, o)
		h.announceCache(o)
		h.repeatWarnings(o, now)
		h.tellStanding(o)
	}
	h.setAbsent(o, false, now)
	return o
}

// workingOwners counts those that get heartbeats.
func (h *Holder) workingOwners() (count int) {
	for _, o := range h.owners {
		count += min(o.live, 1)
	}
	return count
}

// tellOwners sends a message to every owner but the one on a link.
func (h *Holder) tellOwners(m wire.Message, except *link.Session) {
	for _, o := range h.owners {
		if o.link != except {
			h.coder.Send(o.link, m)
		}
	}
}

func (h *Holder) permit(o *owner, m *wire.Permit, now clock.Time) {
	h.raiseTerm(o, m.Term, now)
	if o.link.KnowsOfLoss() { // see LeaveEpoch
		o.extend(m.Until)
	}
	o.reportEvery, o.copyLag, o.reach = max(m.ReportEvery, minReportEvery), m.CopyLag, m.Reach
	h.reports.latestEvery = o.reportEvery
	if m.Refusing {
		h.scheduler.Overloaded(now)
	}
	if m.Poll {
		h.report(o, now)
	}
	parked := o.parked
	o.parked = nil
	for _, b := range parked {
		b.turn = turnIdle
		h.schedule(b, now)
	}
}

// raiseTerm ends the bindings that the owner took back while it could not reach us.
func (h *Holder) raiseTerm(o *owner, term uint32, now clock.Time) {
	if o.raise(term) {
		h.dropAll(o, now)
	}
}

// dropAll ends an owner's bindings without its word. They leave their results, unless those have had their time.
func (h *Holder) dropAll(o *owner, now clock.Time) {
	for _, b := range slices.Backward(h.bindings) {
		if b.owner != o {
			continue
		}
		if !o.absent { // or it has been expected since then
			h.expect(b, now)
		}
		switch runs := b.role == wire.Current && b.refills == nil; {
		case runs && !o.absent && !o.link.Ended(): // its heir may be here too: see heirs.go
			spent := !b.replaying() && b.computed() >= b.prompt // otherwise it has results that no token stands for, and a resume must not pass it over
			h.unbind(b, &wire.Unbind{Linger: true, Replaced: spent, Delivered: b.surelyDelivered()}, now)
		case runs && b.hasCursor:
			h.endLeftStream(b, now)
		default:
			h.dropButResults(b, now)
		}
	}
}

func (h *Holder) loseOwner(o *owner, now clock.Time) {
	if o.bindings > 0 {
		h.recordLapse(o, record.Disconnected, now-h.checkedAt, now)
	}
	h.dropAll(o, now)
	h.owners = slices.DeleteFunc(h.owners, func(other *owner) bool { return other == o })
}
