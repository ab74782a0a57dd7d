package steer

import (
	"cmp"
	"fmt"
	"slices"

	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file gives work only to holders that agree with their stage's book. Any gateway may apply that rule.
// The holder keeps the outcome, and tells the others.

// conduct is what checks have shown of one holder.
type conduct struct {
	checked  bool // its engine takes made-up input
	standing wire.Standing
	// answers has its digests by seed: the one in its record, and those that it has told. See wire.Answers.
	answers  map[uint64]uint64
	examined bool // as in wire.Answers
	pages    int  // likewise
	greeted  bool // it has told its standing
	told     bool // and all that its book adds to the gateway's
	failed   bool // see wire.Answers
	drafts   bool // it has been asked for new pages
	lost     bool // its exit has been noted
	// These are when it was asked for a check: the one that is still to come, or 0, the latest that it has answered, and the latest that it has passed.
	askedAt, checkedAt, passedAt clock.Time
	refutedAt                    clock.Time // since when it has contradicted a page, or 0
}

func (l *listing) awaitStanding(info roster.Info) {
	if first, checked := info.FirstAnswer(); checked {
		l.conduct = conduct{checked: true, answers: map[uint64]uint64{book.FirstSeed: first}}
		l.Barred = "it has yet to be compared with its peers"
	}
}

// miscomputes reports whether the holder is shut out.
func (c *conduct) miscomputes() bool {
	return c.standing == wire.KeptOut || c.standing == wire.Convicted
}

func (l *listing) admitted() bool { return l.conduct.standing == wire.Admitted }

func (s *Gateway) isEntering(l *listing) bool {
	return l.conduct.checked && l.conduct.standing == wire.Unjudged && s.mayAnswer(l)
}

// setStanding never goes back, since the holder's word may be older than this gateway's ruling.
func (s *Gateway) setStanding(l *listing, standing wire.Standing, now clock.Time) {
	if standing <= l.conduct.standing {
		return
	}
	reason := ""
	switch l.conduct.standing = standing; standing {
	case wire.KeptOut:
		reason = fmt.Sprintf("its engine on %s disagrees with the book of answers", l.Host)
		if page, refuted := l.conduct.refuting(s.checks.books[l.Stage].Pages); refuted && page.RestsOnOneMachine() {
			reason += ", which only one machine has signed"
		}
	case wire.Convicted:
		reason = fmt.Sprintf("its engine on %s computes other results than it should", l.Host)
	}
	if reason != "" {
		s.config.Logger.Error("not using a stage", "stage", l.Name, "because", reason)
	}
	s.checks.books[l.Stage].due = true
	s.bar(l, reason, now)
}

func (s *Gateway) bar(l *listing, reason string, now clock.Time) {
	if reason != l.Barred {
		s.health.Bar(&l.Holder, reason, now)
		s.tickBy(s.tickedAt+lateTickEvery, now)
	}
}

// refuting returns a page that a holder contradicts. One on which it is outnumbered comes first.
func (c *conduct) refuting(pages []book.Page) (page book.Page, exists bool) {
	for _, p := range pages {
		if digest := c.answers[p.Seed]; p.Refutes(digest) && (!exists || p.Outnumbers(digest)) {
			page, exists = p, true
		}
	}
	return page, exists
}

// hasLost reports whether a holder that contradicts a page is to be shut out now. Until the page is final, its peers
// are waited for: briefly if it is outnumbered, and in a tie for as long as they are listed.
func (s *Gateway) hasLost(l *listing, page book.Page, peers []*listing, now clock.Time) bool {
	c, b := &l.conduct, &s.checks.books[l.Stage]
	b.catch(page.Seed) // so that they answer at once
	c.refutedAt = cmp.Or(c.refutedAt, now)
	if page.Final() {
		return true
	}
	awaited := false
	for _, peer := range peers {
		switch answer := peer.conduct.answers[page.Seed]; {
		case answer == 0:
			awaited = awaited || !peer.conduct.miscomputes()
		case answer == page.Right() && l.admitted() && peer.admitted() && peer.conduct.checkedAt < c.refutedAt:
			awaited = true // it may be the winner that has gone wrong, which an older page would show
			s.askForCheck(peer, &wire.Check{Thorough: true}, now)
		}
	}
	if !awaited {
		return true
	}
	brief := page.Outnumbers(c.answers[page.Seed]) || !l.admitted()
	if brief && now-c.refutedAt < wire.LongCall {
		b.waiting = true
		return false
	}
	return brief
}

// judgeAdmitted convicts nobody for a page on which no answer is right, since a conviction cannot be undone.
func (s *Gateway) judgeAdmitted(l *listing, pages []book.Page, peers []*listing, now clock.Time) {
	switch page, refuted := l.conduct.refuting(pages); {
	case !refuted:
		if l.conduct.refutedAt != 0 { // it may now sign pages that have been erased
			l.conduct.refutedAt, s.checks.books[l.Stage].due = 0, true
		}
		s.bar(l, "", now)
	case page.Right() != 0 && s.hasLost(l, page, peers, now):
		s.convict(l, now)
		s.checks.books[l.Stage].eraseAfter(book.FirstSeed, []*listing{l})
	default:
		s.bar(l, "it disagrees with a peer, and no other machine has settled that yet", now)
	}
}

// judgeNewcomer admits none until every peer in reach has been heard, since one may have pages that the gateway lacks.
func (s *Gateway) judgeNewcomer(l *listing, pages []book.Page, peers []*listing, allHeard bool, now clock.Time) {
	c, b := &l.conduct, &s.checks.books[l.Stage]
	page, refuted := c.refuting(pages)
	if refuted {
		if s.hasLost(l, page, peers, now) {
			s.rule(l, wire.KeptOut, now)
		}
		return
	}
	owes := func(p book.Page) bool { return p.Urgent() && c.answers[p.Seed] == 0 }
	switch c.refutedAt = 0; {
	case c.answers[book.FirstSeed] == 0 && !b.Page(book.FirstSeed).Blank():
		s.rule(l, wire.KeptOut, now)
	case !allHeard:
		b.waiting = true
	case c.examined && c.pages >= b.inherited && !slices.ContainsFunc(pages, owes):
		s.rule(l, wire.Admitted, now)
	}
}

func (s *Gateway) rule(l *listing, standing wire.Standing, now clock.Time) {
	if standing > l.conduct.standing {
		s.setStanding(l, standing, now)
		s.Advise(&l.peer, &wire.Ruling{Standing: standing}, now)
	}
}

func (s *Gateway) convict(l *listing, now clock.Time) {
	if l.conduct.standing != wire.Convicted {
		s.setStanding(l, wire.Convicted, now) // it may have left the view
		s.takeConvictions(wire.Makers{l.peer.Maker()}, now)
		s.tellConvictions(l.Stage, now)
	}
}

func (s *Gateway) takeConvictions(makers wire.Makers, now clock.Time) {
	if !slices.ContainsFunc(makers, func(maker uint32) bool { return !s.Convicted().HasAny(maker) }) {
		return
	}
	for _, l := range s.view.listed {
		if makers.HasAny(l.peer.Maker()) {
			s.setStanding(l, wire.Convicted, now)
		}
	}
	s.ledger.Pardon(makers)
	s.Convict(makers, now)
}

// tellConvictions reaches all that may have a copy of a convicted holder's state, and through them every gateway.
func (s *Gateway) tellConvictions(stage int, now clock.Time) {
	for _, h := range s.fleet.Column(stage) {
		if h.Verdict != health.Gone {
			s.Advise(peerOf(h), &wire.Convictions{Makers: s.Convicted()}, now)
		}
	}
}
