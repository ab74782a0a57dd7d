package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file puts the questions of all searches to a stage's holders together.
//
// A lost gateway's resumes come by the thousand, and a message for each of them and each holder would stall this
// one too. So questions are numbered, a holder gets all that it has not had at once, and it answers with the last
// number. What is waited for is then a number for each holder, however many searches there are.

// Holders are sent askBurst messages, and then one in each askEvery. Questions wait for that, and gather.
const askBurst, askEvery = 4096, 200 * time.Microsecond

// question is a search's, to the holders of one stage.
type question struct {
	search *search // nil once it is withdrawn
	number uint64
}

// questions has at most one that is not withdrawn for each generation and stage.
type questions struct {
	budget budget.Budget
	stages []stageQuestions
}

type stageQuestions struct {
	list       []*question // in order
	last, sent uint64
	due        bool   // some holder has not had them all
	waited     bool   // some search did, at the last look
	answered   uint64 // by all holders but the absent ones
	// laggards is how many holders have answered no further. Only the last one's answer needs a new count.
	laggards int
}

func mayAnswer(h *health.Holder) bool { return !h.GivenUp() && !h.Link.Revoked() }

// askAgain is for a holder whose session has ended.
func (l *listing) askAgain() { l.asked = l.answered }

// accountedFor is the last question that a holder has answered, or that a verdict has answered for it.
func (l *listing) accountedFor() uint64 { return max(l.answered, l.excused) }

// ask has a search's question put to each holder of a stage once, as soon as that may answer.
func (s *Gateway) ask(pending *search, stage int) {
	if q := &s.questions.stages[stage]; pending.asked[stage] == nil {
		q.last++
		pending.asked[stage] = &question{pending, q.last}
		q.list, q.due = append(q.list, pending.asked[stage]), true
	}
}

func (pending *search) withdraw() {
	for _, q := range pending.asked {
		if q != nil {
			q.search = nil
		}
	}
	clear(pending.asked)
}

// awaitsAnswers waits for every holder's answer or verdict. One that has results cannot tell whether an heir has more.
func (s *Gateway) awaitsAnswers(pending *search) bool {
	for stage, own := range pending.asked {
		if own != nil && (own.number > s.questions.stages[stage].answered || s.missesGuest(pending.generation, stage)) {
			return true
		}
	}
	return false
}

// sendQuestions sends those of all stages or of none, since most searches need them all.
func (s *Gateway) sendQuestions(now clock.Time) {
	holders, due := 0, false
	for stage := range s.questions.stages {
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
		l, from := listingOf(peerOf(h)), len(q.list)
		for from > 0 && q.list[from-1].number > l.asked && mayAnswer(h) {
			from--
		}
		for some := range slices.Chunk(q.list[from:], wire.MaxQuestions) {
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
	before := q.answered
	q.answered, q.laggards = q.sent, 0
	for _, h := range s.fleet.Column(stage) {
		l := listingOf(peerOf(h))
		if s.health.Absent(h) {
			s.noteUnanswered(l)
			l.excused = q.last
			continue
		}
		if !h.Down() {
			l.excused = 0
		}
		q.due = q.due || mayAnswer(h) && l.asked < q.list[len(q.list)-1].number
		switch through := l.accountedFor(); {
		case through < q.answered:
			q.answered, q.laggards = through, 1
		case through == q.answered:
			q.laggards++
		}
	}
	if q.answered <= before {
		return
	}
	for _, one := range q.list {
		news := one.number > before && one.number <= q.answered
		if news && one.search != nil && one.search.scout == nil && !s.awaitsAnswers(one.search) {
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

// tendQuestions tells health which holders are waited for, and follows its verdicts.
func (s *Gateway) tendQuestions() {
	for stage := range s.questions.stages {
		q := &s.questions.stages[stage]
		q.list = slices.DeleteFunc(q.list, func(q *question) bool { return q.search == nil })
		if len(q.list) == 0 && !q.waited {
			continue
		}
		q.waited = len(q.list) > 0
		for _, h := range s.fleet.Column(stage) {
			l := listingOf(peerOf(h))
			h.Seek(q.waited && (l.answered < l.asked || h.GivenUp()))
		}
		s.countAnswers(stage)
	}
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
	lagged := l.accountedFor() == q.answered
	l.answered = max(l.answered, min(m.Number, l.asked))
	if lagged && l.accountedFor() > q.answered {
		q.laggards--
	}
	if q.laggards <= 0 {
		s.countAnswers(p.Stage)
	}
}
