package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file asks witnesses about a suspect. Silence alone cannot tell a lost machine from a bad link of the
// gateway's own, but a process elsewhere can. A witness is one that has been heard since the suspicion began,
// so it does not matter how many machines were lost together.

const (
	// witnessCount is how many are asked about each suspect.
	witnessCount = 2
	// maxDials is the most dials that they make at once, for a machine that loses packets.
	maxDials = 8
	// candidateCount is how many machines are polled to find them, so that some answer if a third are lost.
	candidateCount = 4
	// handshakeTrips is the round trips of a new connection: for TCP, the cluster's key and the hello.
	handshakeTrips = 4
	// A gateway may ask about askBurst suspects, which is a third of 2,000 machines, and one more every askEvery.
	askBurst = 700
	askEvery = 200 * time.Millisecond
)

// inquiry is about one suspect, and stands for its neighbours too while none of them is heard.
type inquiry struct {
	suspect  *Holder
	openedAt clock.Time
	askedAt  clock.Time
	// Witnesses are asked once the gateway has been in touch since freshAt. It seemed cut off until doubtedAt.
	freshAt, doubtedAt clock.Time
	refutedBy          clock.Time // when a witness that reaches the suspect will have said so
	strain             strain     // at askedAt
	rounds             int        // of questions
	needed             int        // see dialsNeeded
	questions          []*link.Question
	witnesses          []*Holder        // by question
	beside             []*link.Question // about a neighbour, since the suspect may have exited alone
	again              *link.Question   // asked at againAt, and only to clear the suspect
	againAt            clock.Time
	witness            *Holder // the latest
	concluded          bool    // the suspect was given up
}

func (q *inquiry) finding() link.Finding {
	switch {
	case q == nil:
		return link.Unanswered
	case q.again != nil && q.again.Finding == link.Reached:
		return link.Reached
	}
	if found := findingOf(q.questions); found != link.Unreached || q.misses() >= q.needed {
		return found
	}
	return link.Unanswered
}

// acceptLateMisses is for a silence that the witnesses' delay cannot explain. That is a whole zone's, since no load silences
// some machines wholly while others answer, or one throughout which other machines' heartbeats came through.
func (q *inquiry) acceptLateMisses() {
	for _, question := range q.questions {
		if question.MissedLate {
			question.Finding = link.Unreached
		}
	}
}

// misses counts the dials that have failed.
func (q *inquiry) misses() (count int) {
	for _, question := range q.questions {
		if question.Finding == link.Unreached {
			count++
		}
	}
	return count
}

func findingOf(questions []*link.Question) (found link.Finding) {
	for _, question := range questions {
		found = max(found, question.Finding)
	}
	return found
}

// covers reports whether what is found out holds for a holder on the suspect's machine.
func (q *inquiry) covers(h *Holder) bool {
	switch {
	case q == nil || q.suspect.inquiry != q:
		return false
	case q.suspect.exited: // a neighbour carries it on, since a new inquiry would start the wait again
	case !q.suspect.judged() && !q.concluded: // its link has ended, and nothing more will be found out
		return false
	}
	return q.suspect == h || h.domain.heardAt <= q.openedAt && findingOf(q.beside) != link.Reached
}

// inquiryAbout returns a suspect's inquiry. It opens one only if some stream needs the answer, or soon may.
func inquiryAbout(h *Holder, now clock.Time) *inquiry {
	switch m := h.domain; {
	case h.inquiry.covers(h):
		return h.inquiry
	case m.inquiry.covers(h):
		return m.inquiry
	case h.needed() || h.InSilentZone():
		m.inquiry = &inquiry{suspect: h, openedAt: now, freshAt: now, refutedBy: clock.Never}
		return m.inquiry
	}
	return nil
}

// inquire takes the next step in a suspect's own inquiry.
func (d *Detector) inquire(h *Holder, now clock.Time) {
	if d.lacksWitness(h, now) {
		d.wantsCandidates = true
	}
	q := h.inquiry
	switch inTouch := d.inTouchSince(h, q.freshAt, now); {
	case inTouch && d.questionDue(h, now) && d.questions.Take(now):
		d.askWitnesses(h, now)
	case !inTouch && (d.links.Lapsing(now) || d.touch.selfVouched):
		q.doubtedAt = now
	default:
		d.askAgain(h, now)
	}
}

// askAgain is for a cut that has healed during the witnesses' wait. TCP would repeat their dials too late.
func (d *Detector) askAgain(h *Holder, now clock.Time) {
	q := h.inquiry
	due := q.witness != nil && q.again == nil && now >= q.againAt
	if due && q.finding() != link.Reached && q.witness.dialed() {
		q.again = q.witness.Link.Session().AskAbout(h.Link.Session(), d.answerTime(h), now)
	}
}

// outdated reports whether witnesses have missed a suspect so long ago that it may be back.
func (d *Detector) outdated(h *Holder, now clock.Time) bool {
	q := h.inquiry
	old := now-q.askedAt > 3*d.Permit(h)+2*handshakeTime(h.Link.Session())
	return q.finding() == link.Unreached && old
}

// endsTooSoon reports whether the witnesses' miss ends well before the suspect's permit, under which it could then come back and
// run steps. It says so when there is just time for another miss before that permit ends.
func (d *Detector) endsTooSoon(h *Holder, now clock.Time) bool {
	q, permit, end := h.inquiry, d.Permit(h), h.Link.PermitEnd()
	return q.finding() == link.Unreached && end-q.againAt > permit/4 && now >= end-d.witnessTime(h)-permit/16
}

// reopen has witnesses asked again, unless that has been done for a neighbour. Others may go on by the earlier answer.
func (h *Holder) reopen(now clock.Time) {
	q, m := h.inquiry, h.domain
	if m.inquiry == q || !m.inquiry.covers(h) {
		m.inquiry = &inquiry{suspect: h, openedAt: q.openedAt, freshAt: now, doubtedAt: now, refutedBy: q.refutedBy, needed: q.needed}
	}
	h.inquiry = m.inquiry
}

// witnessTime is how long a witness tries, so that its answer comes just before the suspect's time is up.
func (d *Detector) witnessTime(h *Holder) time.Duration {
	return d.answerTime(h)*2/3 + handshakeTime(h.Link.Session())
}

// lacksWitness reports whether an inquiry waits to hear one: to ask it, or to show that the gateway is not cut off.
func (d *Detector) lacksWitness(h *Holder, now clock.Time) bool {
	q, heardAt := h.inquiry, d.witnesses(h).last
	if q.finding() == link.Unanswered && heardAt <= max(q.freshAt, q.askedAt) {
		return true
	}
	return q.finding() != link.Unreached && now-heardAt > d.config.Permit*2/3
}

// questionDue holds a question back until a permit before the answer could matter. So a fleet in which
// everything is late asks few.
func (d *Detector) questionDue(h *Holder, now clock.Time) bool {
	q, permit := h.inquiry, d.Permit(h)
	switch q.finding() {
	case link.Unreached:
		return false
	case link.Reached: // it may have been lost since
		if now-q.askedAt < permit+q.askedAt-q.openedAt {
			return false
		}
	case link.Unanswered:
		if q.misses() < len(q.questions) && now-q.askedAt < permit*time.Duration(q.rounds) {
			return false
		}
	}
	return h.silent(now)+permit >= d.timeout(h) && d.witnesses(h).last > max(q.freshAt, q.askedAt)
}

// askWitnesses draws lots among those that are furthest from the suspect.
func (d *Detector) askWitnesses(h *Holder, now clock.Time) {
	q := h.inquiry
	var witnesses []*Holder
	for _, m := range d.domains {
		if m.heardAt > max(q.freshAt, q.askedAt) && d.mayWitness(m, h) && m.lastHeard.Link.Session() != nil && !m.lastHeard.Link.Session().Bridged() {
			witnesses = append(witnesses, m.lastHeard)
		}
	}
	d.config.Random.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	slices.SortStableFunc(witnesses, func(a, b *Holder) int { return distance(b, h) - distance(a, h) })
	suspect, wait := h.Link.Session(), d.witnessTime(h)
	if q.finding() == link.Reached && len(witnesses) > 0 {
		q.questions, q.witnesses = nil, nil
	}
	dials := min(len(witnesses), witnessCount)
	if lacking := q.needed - q.misses(); lacking > 1 && dials > 0 {
		dials = min(lacking+1, maxDials) // one to spare, since an answer can be lost too
	}
	var queueing time.Duration
	for i := range dials {
		w := witnesses[i%len(witnesses)]
		q.questions = append(q.questions, w.Link.Session().AskAbout(suspect, wait, now))
		q.witnesses = append(q.witnesses, w)
		queueing = max(queueing, w.Link.Session().Queueing())
	}
	if len(witnesses) > 0 {
		q.witness, q.again, q.againAt = witnesses[0], nil, now+wait*3/4
		q.rounds++
	}
	q.askedAt, q.strain = now, d.strainBeside(h)
	q.refutedBy = now + max(d.Permit(h)/8, handshakeTrips*queueing)
}

// askAboutNeighbour is for a holder that another's inquiry covers. A witness that reaches it says so at once.
func (d *Detector) askAboutNeighbour(h *Holder, now clock.Time) {
	q := h.inquiry
	if q.beside != nil || q.witness == nil {
		return
	}
	if h.needed() && q.witness.dialed() {
		q.beside = append(q.beside, q.witness.Link.Session().AskAbout(h.Link.Session(), d.answerTime(h), now))
	}
}

func handshakeTime(s *link.Session) time.Duration { return handshakeTrips * s.Quickest() }

func distance(a, b *Holder) int {
	switch {
	case a.Zone != b.Zone:
		return 2
	case !a.Together(b):
		return 1
	}
	return 0
}

// mayWitness reports whether a machine can tell a suspect's fault from the gateway's. Its own shares its network link.
func (d *Detector) mayWitness(m *domain, suspect *Holder) bool {
	return m != d.own || suspect.domain == d.own
}

// contact is the latest stretch of time in which reports kept coming from some machines.
type contact struct{ since, last clock.Time }

func (d *Detector) unbroken(c *contact, now clock.Time) bool { return now-c.last <= 2*d.config.Permit }

func (d *Detector) noteContact(c *contact, now clock.Time) {
	if !d.unbroken(c, now) {
		c.since = now
	}
	c.last = now
}

// witnesses is the gateway's contact with all the machines that may witness for a suspect.
func (d *Detector) witnesses(suspect *Holder) *contact {
	if suspect.domain == d.own {
		return &d.anyone
	}
	return &d.elsewhere
}

// lacksOfWitnesses returns nothing if witnesses bear a silence out. If the gateway heard nobody for much of that, their short
// dial is all the evidence, so the suspect first gets time to answer.
func (d *Detector) lacksOfWitnesses(h *Holder, now clock.Time) Wait {
	q, backAt := h.inquiry, d.witnesses(h).since
	justBack := backAt-q.openedAt > d.config.Permit && now < min(q.askedAt+2*d.answerTime(h), q.openedAt+cutTime)
	// Neither a freeze nor a loss of power resets a connection. A holder that has lost all of its own must answer
	// a handshake for each, and the witnesses' wait among them.
	reset := h.Link.Session().Reconnecting() && now < q.openedAt+cutTime
	switch found := q.finding(); {
	case found == link.Reached:
		return forOtherRoute
	case found == link.Unanswered && q.misses() > 0:
		return forMoreDials
	case found == link.Unanswered && q.rounds > 0:
		return forWitnesses
	case found == link.Unanswered || justBack:
		return forTouch
	case reset:
		return forHandshake
	}
	return forNothing
}

// cutFor is how long a suspect has been silent while nothing showed the gateway to be cut off itself. One that
// hears only its own machine cannot tell, unless it fails to renew its lease too. It must act in time for a real loss.
func (d *Detector) cutFor(h *Holder, now clock.Time) time.Duration {
	since := max(h.inquiry.openedAt, h.inquiry.doubtedAt)
	s := h.Link.Session()
	answersUnleased := min(s.Unleased(now)-s.Silence(now), now-h.inquiry.openedAt) // which needs no witness
	cut := max(d.inContactFor(d.witnesses(h), since, now), answersUnleased)
	if d.links.Lapsing(now) || d.touch.selfVouched && now-d.elsewhere.last < unpluggedTime {
		return cut
	}
	return max(cut, d.inContactFor(&d.anyone, max(since, d.elsewhere.last), now))
}

func (d *Detector) inContactFor(c *contact, from, now clock.Time) time.Duration {
	if !d.unbroken(c, now) {
		return 0
	}
	return now - max(from, c.since)
}

// LikelyLost reports whether replacements should get ready for a holder that does not answer.
func (h *Holder) LikelyLost() bool { return h.likelyLost || h.down || h.Verdict == Barred }

// likelyLost need not wait for the witnesses' time to be up, since one that reaches a suspect says so at once.
func (d *Detector) likelyLost(h *Holder, now clock.Time) bool {
	q := h.inquiry
	unrefuted := q.finding() == link.Unreached || q.finding() == link.Unanswered && now >= q.refutedBy
	return !d.strain.widespread() && (unrefuted || d.cutFor(h, now) >= cutTime/2)
}

// pollCandidates polls a holder on each of a few machines, unless it has just done so. If none of the last
// few has answered, it polls everybody.
func (d *Detector) pollCandidates(now clock.Time) {
	if now-d.candidatesAt < d.config.Permit/2 || !d.links.Leased(now) {
		return
	}
	if d.anyone.last < d.candidatesAt {
		d.pollBystanders(now, d.holders...)
	}
	d.candidatesAt = now
	left := candidateCount
	for _, i := range d.config.Random.Perm(len(d.domains)) {
		holders := d.domains[i].holders
		at := slices.IndexFunc(holders, func(h *Holder) bool { return h.inUse() && !h.Link.Awaited() })
		if at < 0 {
			continue
		}
		if left == 0 || !d.candidatePolls.Take(now) {
			return
		}
		holders[at].Poll, holders[at].bystander = true, true
		left--
	}
}
