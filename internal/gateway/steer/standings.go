package steer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file gives work only to holders that compute what their peers do. entry.go admits them, and exams.go compares
// them from then on. Any gateway may decide. The holder keeps the outcome, and tells the others.

// recountEvery spaces out the votes of a stage whose first answers differ, which may go on for hours.
const recountEvery = 100 * time.Millisecond

// conduct is what checks have shown of one holder.
type conduct struct {
	checked  bool   // its engine takes made-up input
	replays  bool   // it takes specimens in their place
	first    uint64 // its first answer, or 0 if it has none that it can repeat
	told     bool   // it has told its standing
	retakes  bool   // its first answer is right, but it has yet to pass the exams that peers have failed
	standing wire.Standing
	since    clock.Time // as in vote.Ballot
	// precedent is its latest answer to a specimen that this gateway knows of.
	precedent wire.Precedent
	passedAt  clock.Time  // when it was asked in the latest exam that it has passed
	findings  wire.Docket // that it has, or has been sent
	// firstReplay is the precedent that it repeats in place of a first answer.
	firstReplay wire.Precedent
	// upheld has its answers that have won disputes, by seed.
	upheld map[uint64]uint64
	past   pastAnswers
	lost   bool // its exit has been noted
}

type checks struct {
	inbox     []heard
	courts    []court // by stage
	recountAt clock.Time
	exams     []*exam
	due       []*listing // to be examined at once

	departures departures
}

// heard is a message that waits for the next Tick, since it may call for the owner's verbs.
type heard struct {
	from    *listing
	message wire.Message
}

func (l *listing) awaitStanding(info roster.Info) {
	l.conduct.since = vote.Newcomer
	l.conduct.replays = info.Sample == wire.Replays
	if l.conduct.first, l.conduct.checked = info.FirstAnswer(); l.conduct.checked || l.conduct.replays {
		l.Barred = "it has yet to be compared with its peers"
	}
}

// setStanding never goes back, since the holder's word may be older than this gateway's ruling.
func (s *Gateway) setStanding(l *listing, standing wire.Standing, since, now clock.Time) {
	if standing < l.conduct.standing || standing == wire.Unjudged {
		return
	}
	reason := ""
	if standing != wire.Admitted {
		reason, since = fmt.Sprintf("its engine on %s computes other results than it should", l.Host), vote.Newcomer
	}
	if standing == wire.KeptOut {
		reason = fmt.Sprintf("its engine on %s disagrees with its peers, and no majority backs it", l.Host)
	}
	if reason != "" && standing != l.conduct.standing {
		s.config.Logger.Error("not using a stage", "stage", l.Name, "because", reason)
	}
	if l.admitted() && standing == wire.Convicted {
		s.checks.noteConvicted(l)
	}
	if standing == wire.Admitted && s.checks.courts[l.Stage].adjourned {
		reason = whySuspended
	}
	l.conduct.standing, l.conduct.since = standing, since
	s.health.Bar(&l.Holder, reason, now)
	s.tickBy(s.tickedAt+lateTickEvery, now)
}

// miscomputes reports whether the holder has lost a vote.
func (c *conduct) miscomputes() bool {
	return c.standing == wire.KeptOut || c.standing == wire.Convicted
}

func (l *listing) admitted() bool { return l.conduct.standing == wire.Admitted }

// untold reports whether the holder may yet tell of a standing.
func (l *listing) untold() bool {
	return (l.conduct.checked || l.conduct.replays) && !l.conduct.told && l.Verdict != health.Gone
}

func (l *listing) outOfReach(now clock.Time) bool {
	return l.Verdict == health.Unreachable && !l.expected(now)
}

// reopen has a stage's vote counted at the next Tick.
func (c *checks) reopen(stage int) { c.courts[stage].open, c.recountAt = true, 0 }

// reopenAll is for when the listed holders have changed.
func (c *checks) reopenAll() {
	for stage := range c.courts {
		c.reopen(stage)
	}
}

// tendChecks acts on what holders have said since the last Tick.
func (s *Gateway) tendChecks(now clock.Time) {
	c := &s.checks
	for _, news := range c.inbox {
		switch m := news.message.(type) {
		case *wire.Judged:
			s.takeJudged(news.from, m, now)
		case *wire.Convictions:
			s.takeConvictions(m.Makers, now)
		case *wire.Precedent:
			s.takePrecedent(news.from, m)
		case *wire.Findings:
			c.takeFindings(news.from, m)
		case *wire.CheckDue:
			c.keepSpecimen(news.from.Stage, m.Specimen)
			c.summon(news.from)
		case *wire.Checked:
			s.takeChecked(news.from, m, now)
		}
	}
	if now >= c.recountAt {
		s.reviewVotes(now)
	}
	for _, l := range c.due {
		s.examine(l, now)
	}
	c.inbox, c.due = nil, nil
	s.sweepDeparted(now)
}

func (s *Gateway) reviewVotes(now clock.Time) {
	c := &s.checks
	c.recountAt = now + recountEvery
	for stage := range c.courts {
		if c.courts[stage].open {
			s.recount(stage, now)
		}
		s.followAdjournments(stage, now)
	}
	for _, e := range slices.Clone(c.exams) { // one that is waited for may have fallen silent
		s.advance(e, now)
	}
}

func (s *Gateway) takeJudged(l *listing, m *wire.Judged, now clock.Time) {
	if l.Delisted {
		return
	}
	if convicted := s.Convicted(); len(convicted) > 0 { // it is new, or may have been out of reach
		s.Advise(&l.peer, &wire.Convictions{Makers: convicted}, now)
	}
	l.conduct.told = true
	s.checks.courts[l.Stage].metAt = cmp.Or(s.checks.courts[l.Stage].metAt, now)
	s.checks.keepSpecimen(l.Stage, m.Specimen)
	s.setStanding(l, m.Standing, now-m.For, now)
	s.checks.reopen(l.Stage)
	switch {
	case m.Standing == wire.Convicted: // the gateway that found out may not live to tell all
		s.tellConvictions(l.Stage, now)
	case s.Convicted().HasAny(l.peer.Maker()):
		s.setStanding(l, wire.Convicted, 0, now)
	}
}

func (l *listing) ballot(answer uint64) vote.Ballot {
	return vote.Ballot{Machine: l.Host, Answer: answer, Since: l.conduct.since}
}

func (s *Gateway) rule(l *listing, standing wire.Standing, now clock.Time) {
	s.setStanding(l, standing, now, now)
	s.Advise(&l.peer, &wire.Ruling{Standing: standing}, now)
}

func (s *Gateway) convict(l *listing, now clock.Time) {
	if l.conduct.standing != wire.Convicted {
		s.setStanding(l, wire.Convicted, 0, now) // it may have left the view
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
			s.setStanding(l, wire.Convicted, 0, now)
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
