package steer

import (
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file gives work only to holders that compute what their peers do. Each has its answer to the same
// first input in its record, so admitting one waits for no engine. exams.go compares them from then on.
// Any gateway may decide. The holder keeps the outcome, and tells the others.

// recountEvery spaces out the votes of a stage whose first answers differ, which may go on for hours.
const recountEvery = 100 * time.Millisecond

// conduct is what checks have shown of one holder.
type conduct struct {
	checked  bool   // its engine takes made-up input
	replays  bool   // it takes specimens in their place
	first    uint64 // its first answer, or 0 if it has none that it can repeat
	told     bool   // it has told its standing
	standing wire.Standing
	since    clock.Time // as in vote.Ballot
	// precedent is its latest answer to a specimen that this gateway knows of.
	precedent wire.Precedent
}

type checks struct {
	inbox     []heard
	disputed  []bool // by stage: its first answers differ, or a holder is kept out
	countedAt clock.Time
	exams     []*exam
	lostAt    map[int]clock.Time    // by stage: when a voter last left the directory without a drain
	specimens map[int]wire.Specimen // by stage: the latest
	suspects  []*listing            // to be examined at once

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
		reason, since = fmt.Sprintf("its engine on %s computes other results than it should", l.Host), vote.KeptOut
	}
	if standing == wire.KeptOut {
		reason = fmt.Sprintf("its engine on %s disagrees with its peers, and no majority backs it", l.Host)
	}
	if reason != "" && standing != l.conduct.standing {
		s.config.Logger.Error("not using a stage", "stage", l.Name, "because", reason)
	}
	l.conduct.standing, l.conduct.since = standing, since
	s.health.Bar(&l.Holder, reason, now)
	s.tickBy(s.tickedAt+lateTickEvery, now)
}

// miscomputes reports whether the holder has lost a vote.
func (c conduct) miscomputes() bool {
	return c.standing == wire.KeptOut || c.standing == wire.Convicted
}

func (c conduct) votes() bool { return c.checked && c.standing != wire.Convicted }

// findDisputes is for when the listed holders have changed.
func (s *Gateway) findDisputes() {
	c := &s.checks
	c.disputed, c.countedAt = make([]bool, s.config.Spec.Stages), 0
	before := make([]*listing, len(c.disputed))
	for _, l := range s.view.listed {
		if !l.conduct.votes() {
			continue
		}
		differs := before[l.Stage] != nil && before[l.Stage].conduct.first != l.conduct.first
		c.disputed[l.Stage] = c.disputed[l.Stage] || differs || l.conduct.standing == wire.KeptOut
		before[l.Stage] = l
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
		case *wire.CheckDue:
			s.takeCheckDue(news.from, m, now)
		case *wire.Checked:
			s.takeChecked(news.from, m, now)
		}
	}
	for _, l := range c.suspects {
		s.examine(l, now)
	}
	c.inbox, c.suspects = nil, nil
	s.sweepDeparted(now)
	if now-c.countedAt < recountEvery {
		return
	}
	c.countedAt = now
	for stage, disputed := range c.disputed {
		if disputed {
			s.countFirstAnswers(stage, now)
		}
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
	s.checks.keepSpecimen(l.Stage, m.Specimen)
	for _, e := range s.checks.exams { // its link is new, and an answer may have been lost with the last
		if t := e.awaited(l); t != nil {
			t.awaited = false
		}
	}
	s.setStanding(l, m.Standing, now-m.For, now)
	disputed := &s.checks.disputed[l.Stage]
	switch {
	case m.Standing == wire.Convicted: // the gateway that found out may not live to tell all
		s.tellConvictions(l.Stage, now)
	case s.Convicted().HasAny(l.peer.Maker()):
		s.setStanding(l, wire.Convicted, 0, now)
	case l.conduct.replays:
		s.admitIfNoSpecimen(l, now)
	case m.Standing == wire.KeptOut || *disputed:
		*disputed, s.checks.countedAt = true, 0
	case m.Standing == wire.Unjudged:
		s.rule(l, wire.Admitted, now)
	}
}

// countFirstAnswers holds a stage's vote. A silent holder may be dead, or only cut off from this gateway.
// So there is no outcome for as long as that would hang on its answer, which is until its lease ends.
func (s *Gateway) countFirstAnswers(stage int, now clock.Time) {
	var present []*listing
	var all, ofPresent []vote.Ballot
	for _, h := range s.fleet.Column(stage) {
		l := listingOf(peerOf(h))
		answers := l.conduct.told && (l.Verdict < health.Unreachable || l.expected(now))
		if !l.conduct.votes() || l.Verdict == health.Gone {
			continue
		}
		if answers {
			present = append(present, l)
		}
		if l.conduct.first == 0 || s.contradictsPredecessor(l) {
			continue
		}
		if all = append(all, l.ballot(l.conduct.first)); answers {
			ofPresent = append(ofPresent, l.ballot(l.conduct.first))
		}
	}
	right, _ := vote.Count(all)
	if among, _ := vote.Count(ofPresent); among != right {
		return
	}
	agrees := func(l *listing) bool { return len(all) == 0 || right != 0 && l.conduct.first == right }
	// The losers go first, so that a gateway which hears of a winner has heard of them.
	for _, l := range present {
		switch c := l.conduct; {
		case agrees(l):
		case c.standing == wire.Unjudged:
			s.rule(l, wire.KeptOut, now)
		case c.standing == wire.Admitted && c.first != 0:
			s.convict(l, now)
		}
	}
	for _, l := range present {
		if agrees(l) && l.conduct.standing < wire.Admitted {
			s.rule(l, wire.Admitted, now)
		}
	}
}

// contradictsPredecessor reports whether a holder is about to be refused the name that it came to take over.
func (s *Gateway) contradictsPredecessor(l *listing) bool {
	holder := s.view.byName[roster.PublicName(l.Name)]
	return holder != nil && holder.info.Contradicts(l.info)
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
