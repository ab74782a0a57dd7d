package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file watches the links to other holders, so that reports can name the dead ones.

const (
	// ackAllowance is how long a peer may sit on an acknowledgement.
	ackAllowance = 160 * time.Millisecond
	// unheardLife is how long a dead link is retried. Until it works again, owners keep work off it.
	unheardLife = time.Minute
	// reconnectEvery spaces out new sessions to a source whose last one ended.
	reconnectEvery = 200 * time.Millisecond
	maxUnheard     = 256
	maxFarSources  = 8
)

// loseLink ends the subscriptions on a session. checkLinks makes a reader's again.
func (h *Holder) loseLink(s *link.Session, why link.Reason, now clock.Time) {
	onLink := func(f *feed) bool { return f.Link == s }
	h.early = slices.DeleteFunc(h.early, onLink)
	read := false
	for _, b := range h.bindings {
		b.removeFeeds(onLink)
		if b.in.Link == s {
			b.in.Link, read = nil, true
		}
	}
	if why == link.Refused && read && len(h.unheard) < maxUnheard {
		known := slices.Contains(h.unheardInstances(), s.Peer().Instance)
		if h.unheard[s] = now; !known {
			h.reportToAllSoon(now)
		}
	}
}

// checkLinks notes the links over which nothing gets through, and those that work again.
func (h *Holder) checkLinks(now clock.Time) {
	if now-h.reports.reconnectedAt >= reconnectEvery {
		h.reports.reconnectedAt, h.reports.farSources = now, nil
		for _, b := range h.bindings {
			if b.in.Link == nil && b.owner != nil {
				h.connect(b, now)
			}
			h.noteSource(b)
		}
	}
	before := h.unheardInstances()
	for s, since := range h.unheard {
		if !h.staysUnheard(s, now-since, now) {
			if !s.Ended() {
				s.Release()
			}
			delete(h.unheard, s)
		}
	}
	h.reports.working = 0
	h.links.Each(func(s *link.Session) {
		_, known := h.unheard[s]
		switch patience := h.patience(s); {
		case s.User != nil || s.Ended() || known:
		case s.Waiting(now) > patience && len(h.unheard) < maxUnheard:
			s.Hold()
			h.unheard[s] = now
		case s.Greeted() && s.Silence(now) < patience:
			h.reports.working++
		}
	})
	unheard := h.unheardInstances()
	if !slices.Equal(before, unheard) {
		h.reportToAllSoon(now)
	}
	if len(before)+len(unheard) > 0 {
		h.tendDetours(unheard, now)
	}
}

// noteSource has reports name a binding's source, if that is a stage far away.
func (h *Holder) noteSource(b *binding) {
	s, far := b.in.Link, &h.reports.farSources
	if h.config.FarSource == 0 || s == nil || s.User != nil || b.role != wire.Current || len(*far) == maxFarSources {
		return
	}
	if source := (wire.FarSource{Instance: s.Peer().Instance, RoundTrip: s.Quickest()}); source.RoundTrip >= h.config.FarSource && !slices.Contains(*far, source) {
		*far = append(*far, source)
	}
}

func (h *Holder) staysUnheard(s *link.Session, age time.Duration, now clock.Time) bool {
	if s.Ended() {
		return age <= 3*reconnectEvery // long enough to be refused again
	}
	return age <= unheardLife && !s.Acknowledged(now-age)
}

// patience is what owners have with the holder, which follows the network's jitter.
func (h *Holder) patience(s *link.Session) time.Duration {
	patience := 2*max(h.reports.latestEvery, usualReportEvery) + ackAllowance + s.Quickest()
	if !s.Greeted() {
		patience *= 2
	}
	return patience
}

func (h *Holder) unheardInstances() (instances []uint64) {
	for s := range h.unheard {
		instances = append(instances, s.Peer().Instance)
	}
	slices.Sort(instances)
	return slices.Compact(instances)
}
