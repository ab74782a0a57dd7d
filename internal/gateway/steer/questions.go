package steer

import (
	"slices"
	"sort"
	"time"

	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file puts the questions of all searches to a stage's holders together.
//
// A lost gateway's resumes come by the thousand, and a message for each of them and each holder would stall this
// one too. So questions are numbered, a holder gets all that it has not had at once, and it answers with the last
// number. What is waited for is then a number for each holder, however many searches there are.

// Holders are sent askBurst messages, and then one in each askEvery. Questions wait for that, and gather.
const askBurst, askEvery = 512, 200 * time.Microsecond

// question is a search's, to the holders of one stage.
type question struct {
	search *search // nil once it is withdrawn
	number uint64
	cameAt clock.Time // the end of the turn in which it was put
	// It goes to the holders that the gateway gave work to at about putAt, and to those of its ground. If the state is
	// not where it should be, the question is wide, and goes to the others too.
	putAt  clock.Time
	ground ground
	wide   bool
}

// questions has at most one that is not withdrawn for each generation and stage.
type questions struct {
	budget budget.Budget
	stages []stageQuestions
}

type stageQuestions struct {
	list       []*question // in order
	last, sent uint64
	due        bool // some holder has not had them all
	waited     bool // some search did, at the last look
	// all is of every holder, and home leaves out those that are only visited for some resumes.
	all, home progress
}

// progress is how far some holders have answered, but for the absent ones.
type progress struct {
	answered uint64
	// laggards is how many have answered no further. Only the last one's answer needs a new count.
	laggards int
}

func (p *progress) count(through uint64) {
	switch {
	case through < p.answered:
		*p = progress{through, 1}
	case through == p.answered:
		p.laggards++
	}
}

// advance takes one holder's answers, and reports whether a new count is due.
func (p *progress) advance(from, to uint64) bool {
	if from == p.answered && to > from {
		p.laggards--
	}
	return p.laggards <= 0
}

// lastBefore returns the number of the last question that had come by some time, or 0.
func (q *stageQuestions) lastBefore(at clock.Time) uint64 {
	later := sort.Search(len(q.list), func(i int) bool { return q.list[i].cameAt == 0 || q.list[i].cameAt > at })
	if later == 0 {
		return 0
	}
	return q.list[later-1].number
}

// awaitedBy returns the progress of the holders that a search waits for.
func (q *stageQuestions) awaitedBy(pending *search) progress {
	if pending.atHome {
		return q.home
	}
	return q.all
}

// isVisited reports whether a holder is listed only for the sake of resumes from another cell.
func (l *listing) isVisited() bool { return l.usedUntil == 0 }

// isFor keeps a resume from costing more when others have made the gateway list more.
func (q *question) isFor(l *listing) bool {
	switch {
	case l.usedUntil > max(q.putAt-NewsPatience, 0):
		return true
	case q.wide:
		return !l.isVisited() || !q.search.atHome
	}
	return q.ground.has(l)
}

// after returns the questions that follow a number.
func (q *stageQuestions) after(number uint64) []*question {
	return q.list[sort.Search(len(q.list), func(i int) bool { return q.list[i].number > number }):]
}

// hasMore reports whether some question after a number is for a holder.
func (q *stageQuestions) hasMore(l *listing, number uint64) bool {
	return slices.ContainsFunc(q.after(number), func(one *question) bool { return one.search != nil && one.isFor(l) })
}

// skipOthers counts a foreign holder that owes no answer as having answered the next questions that are not for it.
func (q *stageQuestions) skipOthers(l *listing) {
	if !l.Foreign || l.answered < l.asked {
		return
	}
	for _, one := range q.after(l.asked) {
		if one.search != nil && one.isFor(l) {
			return
		}
		l.asked, l.answered = one.number, one.number
	}
}

// stayedAtHome reports whether a resume's stream can have used no holder of a visited cell: its last gateway served the
// same stages as this one, and its cursor names only those.
func (s *Gateway) stayedAtHome(where owner.Whereabouts) bool {
	c := &s.scope
	last := c.Owner(where.Series(), where.Scope)
	if last == nil || !c.isSelf(last) && (last.Cell() != c.home() || last.Info.Deal != c.Deal() || reachOf(last, where) > 0) {
		return false
	}
	return !slices.ContainsFunc(where.Holders, func(bits uint32) bool {
		p := c.Marked(roster.Stage, bits)
		return bits != 0 && (p == nil || !c.uses(p))
	})
}

func mayAnswer(h *health.Holder) bool { return !h.GivenUp() && !h.Link.Revoked() }

// askAgain is for a holder whose session has ended.
func (l *listing) askAgain() { l.asked = l.answered }

// accountedFor is the last question that a holder has answered, or that a verdict has answered for it.
func (l *listing) accountedFor() uint64 { return max(l.answered, l.excused) }

// ask has a search's question put to each holder of a stage once, as soon as that may answer.
func (s *Gateway) ask(pending *search, stage int) {
	q, wide := &s.questions.stages[stage], pending.lost[stage] || pending.scout != nil
	if old := pending.asked[stage]; old != nil {
		leftOut := func(h *health.Holder) bool { return h.Foreign }
		widens := wide && !old.wide && slices.ContainsFunc(s.fleet.Column(stage), leftOut)
		if old.wide = wide; !widens {
			return
		}
		old.search = nil
	}
	q.last++
	pending.asked[stage] = &question{
		search: pending, number: q.last, putAt: s.tickedAt, ground: s.groundOf(pending.generation.Earlier(), s.tickedAt), wide: wide,
	}
	q.list, q.due = append(q.list, pending.asked[stage]), true
}

func (pending *search) withdraw() {
	for _, q := range pending.asked {
		if q != nil {
			q.search = nil
		}
	}
	clear(pending.asked)
}

// awaitsAnswers waits for the answer or verdict of every holder that the stream may have used.
// One that has results cannot tell whether an heir has more.
func (s *Gateway) awaitsAnswers(pending *search) bool {
	for stage, own := range pending.asked {
		if own != nil && (own.number > s.questions.stages[stage].awaitedBy(pending).answered || s.missesGuest(pending.generation, stage)) {
			return true
		}
	}
	return false
}

// sendQuestions sends those of all stages or of none, since most searches need them all.
func (s *Gateway) sendQuestions(now clock.Time) {
	holders, due := 0, false
	for stage := range s.questions.stages {
		list := s.questions.stages[stage].list
		for i := len(list) - 1; i >= 0 && list[i].cameAt == 0; i-- {
			list[i].cameAt = max(now, 1)
		}
		if s.questions.stages[stage].due {
			holders, due = holders+len(s.fleet.Column(stage)), true
		}
	}
	if !due || !s.questions.budget.TakeAll(min(holders, askBurst), now) {
		return
	}
	for stage := range s.questions.stages {
		if q := &s.questions.stages[stage]; q.due {
			q.sent, q.due = q.last, false
			s.askHolders(stage, now)
			s.countAnswers(stage)
		}
	}
}

func (s *Gateway) askHolders(stage int, now clock.Time) {
	q := &s.questions.stages[stage]
	q.list = slices.DeleteFunc(q.list, func(q *question) bool { return q.search == nil })
	generations := make([]*owner.Generation, 0, min(len(q.list), wire.MaxQuestions))
	for _, h := range s.fleet.Column(stage) {
		if !mayAnswer(h) {
			continue
		}
		l := listingOf(peerOf(h))
		unasked := q.after(l.asked)
		if l.Foreign {
			unasked = slices.DeleteFunc(slices.Clone(unasked), func(one *question) bool { return !one.isFor(l) })
		}
		for some := range slices.Chunk(unasked, wire.MaxQuestions) {
			generations = generations[:0]
			for _, one := range some {
				generations = append(generations, one.search.generation)
				l.asked = one.number
			}
			s.Locate(generations, &l.peer, l.asked, s.introductions.viewed, now)
		}
	}
}

// tellResumes has a new holder refuse the older streams of recent resumes, as those do that their searches asked.
func (s *Gateway) tellResumes(p *owner.Peer, now clock.Time) {
	resumes := slices.DeleteFunc(s.Generations(), func(g *owner.Generation) bool {
		olderMayLast, _ := owner.Patience(g.Tier())
		return g.Rank() == 0 || !g.Routed() || g.Asking() || now-planOf(g).launchedAt > olderMayLast
	})
	for some := range slices.Chunk(resumes, wire.MaxQuestions) {
		s.Locate(some, p, 0, s.introductions.viewed, now)
	}
}

// countAnswers sees how far a stage's holders have answered, and has the searches go on that waited for that.
func (s *Gateway) countAnswers(stage int) {
	q := &s.questions.stages[stage]
	if len(q.list) == 0 {
		return
	}
	before := *q
	q.all, q.home = progress{answered: q.sent}, progress{answered: q.sent}
	for _, h := range s.fleet.Column(stage) {
		l := listingOf(peerOf(h))
		q.skipOthers(l)
		if s.health.Absent(h) {
			s.noteUnanswered(l)
			l.excused = q.last
			continue
		}
		if !h.Down() {
			l.excused = 0
		} else if last := q.lastBefore(h.MissedAt()); last > l.excused {
			s.noteUnanswered(l)
			l.excused = last
		}
		q.due = q.due || mayAnswer(h) && q.hasMore(l, l.asked)
		if q.all.count(l.accountedFor()); !l.isVisited() {
			q.home.count(l.accountedFor())
		}
	}
	if q.all.answered <= before.all.answered && q.home.answered <= before.home.answered {
		return
	}
	for _, one := range q.list {
		if one.search == nil {
			continue
		}
		news := one.number > before.awaitedBy(one.search).answered && one.number <= q.awaitedBy(one.search).answered
		if news && one.search.scout == nil && !s.awaitsAnswers(one.search) {
			s.noteChange(one.search.generation)
		}
	}
}

// noteUnanswered is for a holder that will not answer. If it was draining, it may have handed its results
// to a peer that had answered already. Those searches ask once more.
func (s *Gateway) noteUnanswered(l *listing) {
	if !l.Leaving {
		return
	}
	for _, q := range s.questions.stages[l.Stage].list {
		if pending := q.search; pending != nil && pending.scout == nil && !pending.missed && q.number > l.accountedFor() {
			pending.again, pending.missed = true, true
		}
	}
}

// tendQuestions tells health which holders are waited for, and follows its verdicts. It reports whether some
// search waits for witnesses to confirm a verdict, which only the next look can see.
func (s *Gateway) tendQuestions() (awaitsWitness bool) {
	for stage := range s.questions.stages {
		q := &s.questions.stages[stage]
		q.list = slices.DeleteFunc(q.list, func(q *question) bool { return q.search == nil })
		if len(q.list) == 0 && !q.waited {
			continue
		}
		q.waited = len(q.list) > 0
		for _, h := range s.fleet.Column(stage) {
			l := listingOf(peerOf(h))
			q.skipOthers(l)
			unexcused := q.waited && h.GivenUp() && q.hasMore(l, l.answered) && q.list[len(q.list)-1].cameAt > h.MissedAt()
			h.Seek(q.waited && l.answered < l.asked && !h.GivenUp() || unexcused)
			awaitsWitness = awaitsWitness || unexcused && !s.health.Absent(h)
		}
		s.countAnswers(stage)
	}
	return awaitsWitness
}

// viewChanged keeps searches from ending before new holders have answered.
func (s *Gateway) viewChanged(now clock.Time) {
	s.introductions.dueAt = now
	for stage := range s.questions.stages {
		s.countAnswers(stage)
	}
}

func (s *Gateway) takeLocated(p *owner.Peer, m *wire.Located, now clock.Time) {
	for i := range m.Answers {
		s.takeAnswer(p, &m.Answers[i], now)
	}
	l, q := listingOf(p), &s.questions.stages[p.Stage]
	from := l.accountedFor()
	l.answered = max(l.answered, min(m.Number, l.asked))
	due := q.all.advance(from, l.accountedFor())
	if !l.isVisited() && q.home.advance(from, l.accountedFor()) || due {
		s.countAnswers(p.Stage)
	}
}
