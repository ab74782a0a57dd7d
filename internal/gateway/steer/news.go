package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps a search from ending while the view lacks a holder, to which the state may have moved.
//
// A watch cannot tell that it lags, so a search has the directory read afresh. That says only whom to wait
// for. The view still comes from the watch alone, and so never goes backwards.

const (
	// NewsPatience is how long a stage keeps the state that is sought.
	NewsPatience = 5 * time.Second
	// All searches share readBurst reads, and then one in each readEvery.
	readBurst, readEvery = 4, 100 * time.Millisecond
)

// news is what the latest read of the directory has shown.
type news struct {
	reads    budget.Budget
	reading  bool
	askedAt  clock.Time // when the latest read began
	trueAt   clock.Time // likewise, of those that have worked
	unlisted []stranger

	refusedAt map[uint64]clock.Time // by the generation that a cursor names; see stale.go
}

// TakeDirectory takes the outcome of a Config.ReadDirectory.
func (s *Gateway) TakeDirectory(entries []directory.Entry, err error, now clock.Time) {
	n := &s.news
	n.reading = false
	if err != nil {
		return
	}
	n.trueAt, n.unlisted = n.askedAt, nil
	for _, e := range entries {
		if s.hasHeardOf(e.Record) {
			continue
		}
		info, ok := roster.Decode(e.Record)
		if ok && info.Role == roster.Stage && info.Model == s.fingerprint && info.Protocol == wire.Protocol && s.view.alike(info) {
			n.unlisted = append(n.unlisted, stranger{e.Record, info})
		}
	}
	s.searchesDue = now
	s.tickBy(now, now)
}

// awaitsNews reports whether a stage may have a live holder that a search cannot ask yet.
func (s *Gateway) awaitsNews(pending *search, stage int, now clock.Time) bool {
	n := &s.news
	if now-pending.since >= NewsPatience {
		return false
	}
	lags := slices.ContainsFunc(n.unlisted, func(u stranger) bool { return u.info.Stage == stage && !s.hasHeardOf(u.record) })
	unread := n.trueAt < pending.since && (now < pending.until || !s.accountsFor(pending, stage))
	if s.links.DirectoryIsLate(now) { // so no read would end
		lags, unread = false, false
	}
	if (lags || unread) && !n.reading && n.reads.Take(now) { // also to see if the one that is awaited has left
		n.reading, n.askedAt = true, now
		s.config.ReadDirectory()
	}
	return lags || unread || slices.ContainsFunc(s.fleet.Column(stage), func(h *health.Holder) bool { return pending.hasYetToAsk(h, now) })
}

// awaitsForeign reports whether a search still waits for a holder that was listed for its sake.
func (s *Gateway) awaitsForeign(pending *search, stage int, now clock.Time) bool {
	unasked := func(h *health.Holder) bool { return h.Foreign && pending.hasYetToAsk(h, now) }
	return s.scope.foreign > 0 && slices.ContainsFunc(s.fleet.Column(stage), unasked)
}

func (pending *search) hasYetToAsk(h *health.Holder, now clock.Time) bool {
	l := listingOf(peerOf(h))
	return l.expected(now) || mayAnswer(h) && l.asked < pending.asked[h.Stage].number
}

// hasHeardOf reports whether the watch has brought a stage, be it of another cell.
func (s *Gateway) hasHeardOf(stage directory.Record) bool {
	p := s.scope.Find(stage.Name)
	return s.view.byInstance[stage.Instance] != nil || p != nil && p.Record.Instance == stage.Instance
}

// accountsFor reports whether a stage's state has been found, or seems lost with its holder. The directory then gets
// no longer to answer than a holder does, since it may have lost its leader with the same machine.
func (s *Gateway) accountsFor(pending *search, stage int) bool {
	if best := pending.best[stage]; best.Length > 0 && best.Role == wire.Current {
		return true
	}
	h, _ := s.earlierHolders(pending.generation.Earlier(), stage)
	return h != nil && h.Verdict >= health.Suspect && !h.Leaving
}
