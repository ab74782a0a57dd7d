package link

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file lets a node ask a peer, the witness, whether that reaches a third node, as in SWIM (Das, Gupta and
// Motivala, 2002). The witness dials the suspect and says hello. No step needs a lease, or involves a handler.

const (
	// maxProbes is how many suspects a witness dials at once. It ignores further questions.
	maxProbes = 256
	// questionLife is how long an answer is waited for.
	questionLife = 2 * connectTimeout
)

// Finding is a witness's answer. Of two about one suspect, the greater counts.
type Finding uint8

// The findings.
const (
	Unanswered Finding = iota
	Unreached
	Reached
)

// Question is one that a witness has been asked.
type Question struct {
	// Finding changes when the answer arrives.
	Finding Finding
	// MissedLate means that the witness has not reached the suspect, but was itself slower to reach than the time that
	// it gave the suspect. That is no Finding, since the same delay may hold the suspect up.
	MissedLate bool

	id      uint64
	askedAt clock.Time
	wait    time.Duration
}

// probe is a witness's dial of a suspect.
type probe struct {
	check
	asker *Session
	conn  ConnID
	since clock.Time
}

// AskAbout asks the peer to try for some time to reach the peer of another session, which this node has dialed.
func (s *Session) AskAbout(suspect *Session, wait time.Duration, now clock.Time) *Question {
	t := s.table
	t.lastQuestion++
	q := &Question{id: t.lastQuestion, askedAt: now, wait: wait}
	s.questions = slices.DeleteFunc(s.questions, func(old *Question) bool { return now-old.askedAt > questionLife })
	s.questions = append(s.questions, q)
	if s.up {
		t.sendFrame(s.conn, (&check{kind: frameCheck, id: q.id, wait: wait, suspect: suspect.target}).fields)
	}
	return q
}

func (s *Session) takeCheck(frame []byte, now clock.Time) {
	t := s.table
	p := &probe{asker: s, since: now}
	t.codec.StartReading(frame)
	p.fields(&t.codec)
	if t.codec.Err() != nil || len(t.probes) >= maxProbes {
		return
	}
	p.conn, p.wait = t.newConn(), min(p.wait, connectTimeout)
	t.probes, t.busy, t.redialAt = append(t.probes, p), true, min(t.redialAt, now+p.wait)
	t.network.Dial(p.conn, p.suspect.Address)
}

func (s *Session) takeFinding(frame []byte) {
	t := s.table
	var f finding
	t.codec.StartReading(frame)
	f.fields(&t.codec)
	i := slices.IndexFunc(s.questions, func(q *Question) bool { return q.id == f.id })
	if t.codec.Err() != nil || i < 0 {
		return
	}
	switch q := s.questions[i]; {
	case f.reached:
		q.Finding = Reached
	case t.now-q.askedAt < 2*q.wait+s.Quickest():
		q.Finding = Unreached
	default:
		q.MissedLate = true
	}
	s.questions = slices.Delete(s.questions, i, i+1)
}

func (t *Table) probeOn(conn ConnID) *probe {
	if i := slices.IndexFunc(t.probes, func(p *probe) bool { return p.conn == conn }); i >= 0 {
		return t.probes[i]
	}
	return nil
}

// greetSuspect asks to resume a session that never was. Only the suspect itself refuses that as Forgotten.
func (t *Table) greetSuspect(p *probe) {
	t.sendFrame(p.conn, (&greeting{kind: frameHello, protocol: Protocol, resuming: true, to: p.suspect}).fields)
}

func (t *Table) takeSuspectsAnswer(p *probe, frame []byte) {
	t.endProbe(p, len(frame) >= 2 && frame[0] == frameRefusal && Reason(frame[1]) == Forgotten)
}

// sweepProbes ends those whose time is up. A witness that was frozen itself listens for the whole time again.
// A dial that failed waits too, so that a witness which gets through is heard first.
func (t *Table) sweepProbes(now clock.Time) {
	for _, p := range slices.Clone(t.probes) {
		if due := max(p.since, t.awakeAt) + p.wait; now < due {
			t.busy, t.redialAt = true, min(t.redialAt, due)
		} else {
			t.endProbe(p, false)
		}
	}
}

func (t *Table) endProbe(p *probe, reached bool) {
	t.network.Close(p.conn)
	t.probes = slices.DeleteFunc(t.probes, func(other *probe) bool { return other == p })
	if p.asker.up {
		t.sendFrame(p.asker.conn, (&finding{kind: frameFinding, id: p.id, reached: reached}).fields)
	}
}
