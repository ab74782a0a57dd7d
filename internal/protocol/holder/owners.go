package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

const (
	// ownerSilence is how long state outlives its owner. A client that resumes at another gateway
	// within that time finds the state still here.
	ownerSilence = 7 * time.Second
	// ownerUnleased is the same time, for an owner whose last proof ran for the usual lease.
	ownerUnleased  = 5 * time.Second
	minReportEvery = 10 * time.Millisecond
)

// owner is a gateway, as one holder knows it.
type owner struct {
	link           *link.Session
	term           uint32
	permitUntil    clock.Time
	parked         []*binding // waiting for a permit
	reportEvery    time.Duration
	reportAt       clock.Time
	copyLag        int
	bindings, live int
	boundAt        clock.Time // when bindings last rose from zero
}

func (h *Holder) ownerOf(s *link.Session) *owner {
	o, ok := s.User.(*owner)
	if !ok {
		o = &owner{link: s, reportEvery: minReportEvery}
		s.User, h.owners = o, append(h.owners, o)
	}
	return o
}

func (h *Holder) permit(o *owner, m *wire.Permit, now clock.Time) {
	h.raiseTerm(o, m.Term, now)
	o.permitUntil = max(o.permitUntil, m.Until)
	o.reportEvery, o.copyLag = max(m.ReportEvery, minReportEvery), m.CopyLag
	parked := o.parked
	o.parked = nil
	for _, b := range parked {
		b.queued = false
		h.schedule(b, now)
	}
}

// raiseTerm drops the bindings that the owner took back while it could not reach us.
func (h *Holder) raiseTerm(o *owner, term uint32, now clock.Time) {
	if term > o.term {
		o.term = term
		h.dropAll(o, now)
	}
}

func (h *Holder) dropAll(o *owner, now clock.Time) {
	for _, b := range slices.Backward(h.bindings) {
		if b.owner == o {
			h.drop(b, now)
		}
	}
}

func (h *Holder) loseOwner(o *owner, now clock.Time) {
	h.dropAll(o, now)
	h.owners = slices.DeleteFunc(h.owners, func(other *owner) bool { return other == o })
}

func (h *Holder) tendOwners(now clock.Time) {
	for _, o := range h.owners {
		// A report that is nearly due goes now, which saves a wake-up.
		if o.bindings == 0 || now < o.reportAt-o.reportEvery/4 {
			continue
		}
		if h.outlived(o, now) {
			h.config.Logger.Warn("a gateway is silent; freeing its state", "gateway", o.link.Peer().Name, "bindings", o.bindings)
			h.loseOwner(o, now)
			o.link.Close()
			return // h.owners has changed
		}
		// A late report shows a starved process. Punctual ones must not drown out the tokens' own lag.
		if late := now - o.reportAt; late > h.lag || late >= 0 && now-h.tokensAt > time.Second {
			h.noteLag(late)
		}
		h.report(o, now)
	}
}

// outlived reports whether an owner has long been silent, or has long had no lease though the
// directory works. In the second case its frames still arrive, but its orders must wait.
func (h *Holder) outlived(o *owner, now clock.Time) bool {
	unleased := min(o.link.Unproven(now), h.links.LeasedFor(now)) > ownerUnleased
	return now-o.boundAt > ownerSilence && (unleased || o.link.Silence(now) > ownerSilence)
}

func (h *Holder) report(o *owner, now clock.Time) {
	report := wire.Report{
		Others: h.stats.Live - o.live, Memory: h.config.Memory, Reserved: h.stats.ReservedBytes,
		ReservedCurrent: h.reservedCurrent, Cost: h.cost.perPosition(), Lag: h.lag, Draining: h.draining,
	}
	h.weigh(&report)
	if h.running {
		report.Running = now - h.job.startedAt
	}
	o.reportAt = now + o.reportEvery
	h.coder.Send(o.link, &report)
}

// weigh fills in a report's figures for the work that waits, and the work that a crash would lose.
func (h *Holder) weigh(report *wire.Report) {
	share := max(h.cost.positionsIn(wire.CrowdShare), 1)
	var backlog, crowd, exposed int
	for _, b := range h.bindings {
		waiting := max(b.target-b.log.Len(), 0)
		backlog, crowd = backlog+waiting, crowd+min(waiting, share)
		if b.role == wire.Current {
			exposed += max(b.log.Len()-b.copied, 0)
		}
	}
	report.Backlog, report.Crowd, report.Exposed = h.cost.of(backlog), h.cost.of(crowd), h.cost.of(exposed)
}
