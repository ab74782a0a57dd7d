package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// ownerSilence is how long state outlives its owner: lingerTime after the usual lease has ended.
// A client that resumes at another gateway within that time finds the state still here.
const ownerSilence = 7 * time.Second

// owner is a gateway, as one holder knows it.
type owner struct {
	link *link.Session
	permit
	parked               []*binding // waiting for a permit
	reportEvery          time.Duration
	reportAt, reportedAt clock.Time
	copyLag              int
	bindings, live       int
	boundAt              clock.Time // when bindings last rose from zero
	// unleased is for how long it has shown no lease while this holder ran, and had one.
	unleased time.Duration
}

func (h *Holder) ownerOf(s *link.Session, now clock.Time) *owner {
	o, ok := s.User.(*owner)
	if !ok {
		o = &owner{link: s, reportEvery: minReportEvery, reportAt: clock.Never, reportedAt: now - idleReportEvery}
		s.User, h.owners = o, append(h.owners, o)
		h.announceCache(o)
		h.repeatCharges(o, now)
	}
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
	o.extend(m.Until)
	o.reportEvery, o.copyLag = max(m.ReportEvery, minReportEvery), m.CopyLag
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
		b.queued = false
		h.schedule(b, now)
	}
}

// raiseTerm drops the bindings that the owner took back while it could not reach us.
func (h *Holder) raiseTerm(o *owner, term uint32, now clock.Time) {
	if o.raise(term) {
		h.dropAll(o, now)
	}
}

func (h *Holder) dropAll(o *owner, now clock.Time) {
	frozen := !o.link.HungUp() && h.outlived(o, now)
	for _, b := range slices.Backward(h.bindings) {
		if b.owner == o {
			h.expect(b, frozen, now)
			h.drop(b, now)
		}
	}
}

func (h *Holder) loseOwner(o *owner, now clock.Time) {
	h.dropAll(o, now)
	h.owners = slices.DeleteFunc(h.owners, func(other *owner) bool { return other == o })
}

// freeOutlived takes the time since its last call. Of a long gap, the process was frozen for most.
func (h *Holder) freeOutlived(passed time.Duration, now clock.Time) {
	for _, o := range slices.Backward(h.owners) {
		o.unleased = min(o.unleased+min(passed, watchEvery), o.link.Unproven(now))
		if o.unleased < 0 || !h.links.Leased(now) {
			o.unleased = 0
		}
		if h.outlived(o, now) {
			h.config.Logger.Warn("a gateway is silent; freeing its state", "gateway", o.link.Peer().Name, "bindings", o.bindings)
			h.loseOwner(o, now)
			o.link.Close()
		}
	}
}

// outlived reports whether an owner has long been silent, or has long had no lease though the
// directory works. In the second case its frames still arrive, but its orders must wait.
func (h *Holder) outlived(o *owner, now clock.Time) bool {
	return o.bindings > 0 && now-o.boundAt > ownerSilence && (o.unleased > lingerTime || o.link.Silence(now) > ownerSilence)
}
