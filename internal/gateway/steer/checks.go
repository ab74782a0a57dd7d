package steer

import (
	"maps"
	"slices"

	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file takes what holders say about their checks. They run those by themselves, unless something looks wrong.

type checks struct {
	inbox []heard
	books []stageBook // by stage
	due   []*listing  // to be asked for a check

	departures departures
}

// heard is a message that waits for the next Tick, since it may call for the owner's verbs.
type heard struct {
	from    *listing
	message wire.Message
}

// tendChecks acts on what holders have said since the last Tick.
func (s *Gateway) tendChecks(now clock.Time) {
	c := &s.checks
	for _, news := range c.inbox {
		if m, ok := news.message.(*wire.Convictions); ok {
			s.takeConvictions(m.Makers, now)
		} else if !news.from.Delisted && news.from.conduct.checked {
			s.takeCheckNews(news.from, news.message, now)
		}
	}
	for stage := range c.books {
		if b := &c.books[stage]; b.due || b.waiting && now-b.reviewedAt >= reviewEvery {
			s.reviewBook(stage, now)
		}
	}
	for _, l := range c.due {
		s.askForCheck(l, &wire.Check{}, now)
	}
	c.inbox, c.due = nil, nil
	s.sweepDeparted(now)
}

func (s *Gateway) takeCheckNews(l *listing, message wire.Message, now clock.Time) {
	c, b := &l.conduct, s.checks.bookOf(l)
	switch m := message.(type) {
	case *wire.Judged:
		s.takeJudged(l, m, now)
	case *wire.Pages:
		if m.Book.Valid() {
			b.inherit(b.With(m.Book))
		}
		c.told, b.due = true, true
	case *wire.Answers:
		if b.takeAnswers(l, m); m.Failed != 0 && !c.failed {
			s.takeFailure(l, m.Failed)
		}
	case *wire.Checked:
		if m.Passed {
			c.passedAt = max(c.passedAt, c.askedAt)
		}
		c.askedAt, c.checkedAt, b.due = 0, c.askedAt, true
	case *wire.Passed:
		s.tellParting(l, m, now)
	}
}

func (s *Gateway) takeJudged(l *listing, m *wire.Judged, now clock.Time) {
	if m.First {
		s.greet(l, m, now)
	}
	s.setStanding(l, m.Standing, now)
	switch {
	case m.Standing == wire.Convicted: // the gateway that found out may not live to tell all
		s.tellConvictions(l.Stage, now)
	case s.Convicted().HasAny(l.peer.Maker()):
		s.setStanding(l, wire.Convicted, now)
	}
}

// greet is for a new link. Whatever was sent on an earlier one may have been lost.
func (s *Gateway) greet(l *listing, m *wire.Judged, now clock.Time) {
	c, b := &l.conduct, s.checks.bookOf(l)
	c.greeted, c.drafts, c.askedAt, b.due = true, false, 0, true
	if convicted := s.Convicted(); len(convicted) > 0 {
		s.Advise(&l.peer, &wire.Convictions{Makers: convicted}, now)
	}
	if c.told = m.Standing == wire.Admitted && m.Book == b.sum(); !c.told {
		s.Advise(&l.peer, &wire.Pages{Book: b.Book, Whole: true}, now)
	}
	if c.standing > m.Standing && c.standing <= wire.Admitted {
		s.Advise(&l.peer, &wire.Ruling{Standing: c.standing}, now)
	}
}

func (b *stageBook) takeAnswers(l *listing, m *wire.Answers) {
	c, drafts := &l.conduct, map[uint64][]book.Signature{}
	if len(c.answers) > 2*book.MaxPages {
		maps.DeleteFunc(c.answers, func(seed, _ uint64) bool { return seed != book.FirstSeed && !b.Has(seed) })
	}
	for _, a := range m.List {
		signature := book.Signature{Host: l.Host, Digest: a.Digest}
		if c.answers[a.Seed] = a.Digest; !b.Page(a.Seed).Includes(signature) {
			b.touched[a.Seed] = true
		}
		if a.Draft && l.admitted() && !b.Full() && a.Digest != 0 {
			drafts[a.Seed] = []book.Signature{signature}
		}
		c.drafts = c.drafts && !a.Draft
	}
	if len(drafts) > 0 {
		b.update(b.Sign(drafts))
	}
	c.examined, c.pages, b.due = m.Examined, m.Pages, true
}

// takeFailure is for a holder that has failed on a page, and may have been wrong at any time since that was written.
func (s *Gateway) takeFailure(l *listing, seed uint64) {
	l.conduct.failed = true
	b := s.checks.bookOf(l)
	b.catch(seed)
	b.eraseAfter(seed, slices.DeleteFunc(s.column(l.Stage), func(peer *listing) bool { return !peer.conduct.failed }))
}

// eraseAfter erases the later pages that only some wrong holders have signed, which would keep sound ones out.
func (b *stageBook) eraseAfter(seed uint64, wrong []*listing) {
	b.update(b.Erase(func(p book.Page) bool {
		var signatures []book.Signature
		for _, l := range wrong {
			signatures = append(signatures, book.Signature{Host: l.Host, Digest: l.conduct.answers[p.Seed]})
		}
		return p.Seed > seed && p.RestsOn(signatures)
	}))
}

// tellParting tells a holder's peers that it has passed its last check, and then the holder, which waits for that.
func (s *Gateway) tellParting(l *listing, m *wire.Passed, now clock.Time) {
	for _, peer := range s.column(l.Stage) {
		if l.admitted() && !peer.Leaving && peer != l {
			s.Advise(&peer.peer, m, now)
		}
	}
	s.Advise(&l.peer, m, now)
}

// Diverged has the holder checked, and those whose results it has failed to reproduce.
func (s policy) Diverged(b *owner.Binding) {
	for _, l := range s.column(b.Stage()) {
		if &l.peer == b.Peer() || b.Generation().RestsOn(&l.peer) {
			s.checks.summon(l)
		}
	}
}

func (s *Gateway) askForCheck(l *listing, m *wire.Check, now clock.Time) {
	if l.admitted() && l.conduct.askedAt == 0 && s.mayAnswer(l) {
		l.conduct.askedAt = now
		s.Advise(&l.peer, m, now)
	}
}

// summon has a holder asked for a check at the next Tick.
func (c *checks) summon(l *listing) {
	if !slices.Contains(c.due, l) {
		c.due = append(c.due, l)
	}
}

// noteLost is for a holder that has exited or is delisted. Others may have been waiting for it.
func (c *checks) noteLost(l *listing) {
	if l.conduct.checked && !l.conduct.lost {
		l.conduct.lost, c.books[l.Stage].due = true, true
	}
}

func (s *Gateway) mayAnswer(l *listing) bool {
	return l.Verdict < health.Unreachable && !s.health.Stuck(&l.Holder)
}

// column returns the holders of a stage that have not exited.
func (s *Gateway) column(stage int) (column []*listing) {
	for _, h := range s.fleet.Column(stage) {
		if h.Verdict != health.Gone {
			column = append(column, listingOf(peerOf(h)))
		}
	}
	return column
}
