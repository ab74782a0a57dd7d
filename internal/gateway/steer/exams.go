package steer

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file compares running holders. A few machines compute the same fresh input, and mostly agree.
// If not, each computes it again, and its first input too. One that has changed an answer is wrong, and
// the rest vote. No request waits for any of that.

const (
	// panelSize is how many holders take an exam, in a fleet of any size. Only a close vote calls for more.
	panelSize = 5
	// examTime is enough for the slowest engine that can serve. After it, the answers that have come decide.
	examTime = time.Minute
)

type exam struct {
	stage     int
	seed      uint64
	specimen  wire.Specimen // in place of the seed's input, if the sitters replay
	precedent wire.Tally    // a peer's earlier answer to a newcomer's input
	earlier   wire.Tally    // the ruling on this input, if there has been one
	began     clock.Time
	sitters   []*sitter
	hasPanel  bool
	disputed  bool
}

// sitter is one holder's part in an exam.
type sitter struct {
	*listing
	askedAt  clock.Time
	answer   uint64
	pass     wire.Passed // until it has been told
	awaited  bool
	repeated bool // it has been asked again
	firm     bool // and has given the same answers
	recalled bool // it was convicted before it was seated
	// With the repeat, it has also answered what was then the stage's reference.
	referenceSeed, reference uint64
}

func (t *sitter) votes() bool { return t.conduct.standing != wire.Convicted || t.recalled }

// Diverged has the holder examined, and those whose results it has failed to reproduce.
func (s policy) Diverged(b *owner.Binding) {
	for _, h := range s.fleet.Column(b.Stage()) {
		p := peerOf(h)
		if p == b.Peer() || b.Generation().RestsOn(p) {
			s.checks.summon(listingOf(p))
		}
	}
}

// summon has a holder examined at the next Tick.
func (c *checks) summon(l *listing) {
	if !slices.Contains(c.due, l) {
		c.due = append(c.due, l)
	}
}

// examine starts an exam of a holder, unless it has yet to answer in another.
func (s *Gateway) examine(subject *listing, now clock.Time) {
	awaits := func(e *exam) bool { return e.awaited(subject) != nil }
	due := s.maySit(subject) || subject.conduct.awaitsEntry()
	if !due || slices.ContainsFunc(s.checks.exams, awaits) {
		return
	}
	e := &exam{stage: subject.Stage, seed: s.config.Random.Uint64(), began: now, sitters: []*sitter{{listing: subject, askedAt: now, awaited: true}}}
	switch d, retakes := s.disputeFor(subject); {
	case retakes && d.Open():
		s.askFirmAgain(subject, d.Seed, now)
		return // any other is called to the adjourned exam
	case retakes:
		e.seed, e.specimen, e.earlier = d.Seed, d.Specimen, d.Right
	case subject.conduct.replays:
		e.specimen, e.precedent = s.specimenFor(subject, now)
	case s.isAlone(subject):
		e.seed = subject.conduct.past.nextSeed(e.seed)
	}
	tries := func(other *exam) bool {
		return other.stage == e.stage && other.untried() && sameRequest(other.specimen, e.specimen)
	}
	if e.untried() && slices.ContainsFunc(s.checks.exams, tries) {
		return
	}
	s.Advise(&subject.peer, e.check(false), now)
	if subject.conduct.awaitsEntry() && e.precedent.Answer != 0 { // it would get in with no comparison if its peers were lost meanwhile
		s.askPanel(e, now)
	}
	s.checks.exams = append(s.checks.exams, e)
}

// askPanel gives some peers the input that one holder has computed. So an input that ends an engine ends only one.
func (s *Gateway) askPanel(e *exam, now clock.Time) {
	e.hasPanel = true
	s.seat(e, s.reserves(e, false), panelSize, now)
}

// seat asks some of the candidates, until the exam has enough sitters. Further machines come first. Neighbours take
// the seats that are left, since one process can be wrong on a sound machine.
func (s *Gateway) seat(e *exam, candidates []*listing, enough int, now clock.Time) {
	e.began = now
	start := s.config.Random.IntN(max(len(candidates), 1))
	for _, neighbours := range []bool{false, true} {
		for i := 0; i < len(candidates) && len(e.sitters) < enough; i++ {
			l := candidates[(start+i)%len(candidates)]
			if e.sitterOf(l) == nil && (neighbours || !e.hasMachineOf(l)) {
				e.sitters = append(e.sitters, &sitter{listing: l, askedAt: now, awaited: true, recalled: l.conduct.standing == wire.Convicted})
				s.Advise(&l.peer, e.check(false), now)
			}
		}
	}
}

func (e *exam) check(again bool) *wire.Check {
	return &wire.Check{Seed: e.seed, Again: again, Disputed: e.disputed, Specimen: e.specimen}
}

func (s *Gateway) maySit(l *listing) bool { return l.admitted() && s.mayAnswer(l) }

func (s *Gateway) mayAnswer(l *listing) bool {
	return l.Verdict < health.Unreachable && !s.health.Stuck(&l.Holder)
}

func (s *Gateway) stillSits(t *sitter) bool { return t.votes() && s.mayAnswer(t.listing) }

func (s *Gateway) waitsFor(e *exam, t *sitter, now clock.Time) bool {
	return t.awaited && s.stillSits(t) && now-e.began < examTime
}

func (e *exam) hasMachineOf(l *listing) bool {
	return slices.ContainsFunc(e.sitters, func(t *sitter) bool { return t.Host == l.Host })
}

func (e *exam) sitterOf(l *listing) *sitter {
	for _, t := range e.sitters {
		if t.listing == l {
			return t
		}
	}
	return nil
}

func (e *exam) awaited(l *listing) *sitter {
	if t := e.sitterOf(l); t != nil && t.awaited {
		return t
	}
	return nil
}

func (s *Gateway) takeChecked(l *listing, m *wire.Checked, now clock.Time) {
	i := slices.IndexFunc(s.checks.exams, func(e *exam) bool {
		t := e.awaited(l)
		return e.seed == m.Seed && t != nil && t.repeated == m.Again
	})
	if i < 0 {
		return
	}
	e := s.checks.exams[i]
	t := e.awaited(l)
	t.awaited = false
	switch {
	case !m.Again:
		t.answer, t.pass = m.Answer, m.Pass
		if t.answer != 0 && e.specimen.Exists() {
			l.conduct.precedent = wire.Precedent{Specimen: e.specimen, Answer: t.answer}
		}
		s.compareWithPast(e, t, now)
		upheld := t.answer != 0 && t.answer == e.earlier.Answer && !t.admitted()
		if !e.hasPanel && !upheld && (t.answer != 0 || e.specimen.Exists()) { // some engine has computed a specimen
			s.askPanel(e, now)
		}
	case differ(m.Answer, t.answer) || m.Changed:
		if m.Changed {
			s.noteChangedReplay(l, now)
		}
		s.convict(l, now)
	default:
		t.firm, t.referenceSeed, t.reference = m.Answer != 0, m.ReferenceSeed, m.Reference
		if t.firm && !e.disputed && !l.conduct.replays && s.isAlone(l) {
			l.conduct.past.keep(e.seed, t.answer)
		}
	}
	s.advance(e, now)
}

// differ reports whether two answers were both given, and are not the same.
func differ(a, b uint64) bool { return a != 0 && b != 0 && a != b }

// advance takes an exam as far as its answers allow.
func (s *Gateway) advance(e *exam, now clock.Time) {
	if d, exists := s.checks.courts[e.stage].findings.Dispute(e.seed); exists {
		e.earlier = d.Right // another gateway may have ruled
	}
	waits := func() bool {
		return slices.ContainsFunc(e.sitters, func(t *sitter) bool { return s.waitsFor(e, t, now) })
	}
	answered := slices.DeleteFunc(slices.Clone(e.sitters), func(t *sitter) bool { return t.answer == 0 })
	dissents := func(t *sitter) bool { return t.answer != cmp.Or(e.earlier.Answer, answered[0].answer) }
	s.applyReference(e, now)
	e.disputed = s.adjourned(e) || slices.ContainsFunc(answered, dissents) || slices.ContainsFunc(answered, s.defiesReference)
	// A machine that no other bears out is compared with itself and the reference. So is a minority of those that made that.
	few := countMachines(sitting(answered)) <= max(1, s.checks.courts[e.stage].findings.Reference.Right.Machines/2)
	closed := !waits() || e.late(now)
	if e.disputed || few && closed {
		for _, t := range answered {
			if !s.stillSits(t) {
				continue
			}
			if !t.repeated {
				t.repeated, t.awaited = true, true
				s.Advise(&t.peer, e.check(true), now)
			}
			if !e.disputed && (t.awaited || t.firm) {
				break // they agree, so one speaks for all
			}
		}
	}
	if e.disputed {
		s.settle(e, now)
	} else if closed {
		s.offerReference(e, now)
	}
	s.noteUpheld(e)
	s.judgeEntry(e, !waits() || e.late(now), now)
	s.tellPasses(e, now)
	switch {
	case waits():
	case s.adjourned(e):
		s.askAgain(e, now)
	default:
		if s.seemsFatal(e) {
			s.checks.courts[e.stage].fatal = e
		}
		s.checks.exams = slices.DeleteFunc(s.checks.exams, func(other *exam) bool { return other == e })
	}
}

// late reports whether those that have yet to give any answer are slow, and so have no vote.
func (e *exam) late(now clock.Time) bool { return now-e.began > wire.LongCall }
