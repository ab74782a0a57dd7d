package link

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// deliver carries what one side has sent to a connection of another.
func deliver(from, to *side, conn ConnID, now clock.Time) {
	frames := from.unsent
	from.unsent = nil
	for _, frame := range frames {
		to.Received(conn, frame, now)
	}
}

func TestAWitnessAnswersForTheSuspectAloneAndNeedsNoLease(t *testing.T) {
	const now, wait = began + time.Minute, 80 * time.Millisecond
	for name, test := range map[string]struct {
		listener *side
		want     Finding
	}{
		"the suspect":     {newSide("suspect", 3), Reached},
		"its successor":   {newSide("suspect", 4), Unreached},
		"a frozen server": {nil, Unreached},
	} {
		asker, witness := newSide("asker", 1), newSide("witness", 2)
		suspect := asker.Dial(newSide("suspect", 3).self, false, began)
		session := asker.Dial(witness.self, false, began)
		exchange(asker, witness, began, nil)
		q := session.AskAbout(suspect, wait, now)
		deliver(asker, witness, witness.conn, now)
		witness.Connected(witness.conn, now)
		if l := test.listener; l != nil {
			deliver(witness, l, l.Accepted(now), now)
			deliver(l, witness, witness.conn, now)
			if l.Sessions() > 0 || l.logged.Len() > 0 {
				t.Errorf("%s has %d sessions, and logged %q", name, l.Sessions(), &l.logged)
			}
		} else {
			witness.unsent = nil
			if witness.Tick(now + wait - 1); len(witness.unsent) > 0 || witness.Deadline() != now+wait {
				t.Errorf("the witness does not give %s its whole time", name)
			}
			witness.Tick(now + wait)
		}
		if deliver(witness, asker, asker.conn, now+wait); q.Finding != test.want || len(witness.probes) > 0 {
			t.Errorf("with %s at the address, the finding is %d, want %d; %d probes are left", name, q.Finding, test.want, len(witness.probes))
		}
	}
}

func TestAWitnessThatIsLateItselfIsNotBelieved(t *testing.T) {
	const wait = 80 * time.Millisecond
	asker, witness := newSide("asker", 1), newSide("witness", 2)
	session := asker.Dial(witness.self, false, began)
	exchange(asker, witness, began, nil)
	q := session.AskAbout(session, wait, began)
	deliver(asker, witness, witness.conn, began)
	witness.Tick(began + wait)
	if deliver(witness, asker, asker.conn, began+3*wait); q.Finding != Unanswered || !q.MissedLate || len(session.questions) > 0 {
		t.Errorf("the finding is %d, late: %v, and %d questions are open", q.Finding, q.MissedLate, len(session.questions))
	}
}

func TestAWitnessLimitsItsProbes(t *testing.T) {
	asker, witness := newSide("asker", 1), newSide("witness", 2)
	session := asker.Dial(witness.self, false, began)
	exchange(asker, witness, began, nil)
	for range 2 * maxProbes {
		session.AskAbout(session, time.Hour, began)
	}
	if deliver(asker, witness, witness.conn, began); len(witness.probes) != maxProbes {
		t.Errorf("it runs %d probes", len(witness.probes))
	}
	for now := began; now <= began+connectTimeout; now += sweepEvery {
		witness.Tick(now)
	}
	if len(witness.probes) > 0 {
		t.Errorf("%d probes outlast a dial", len(witness.probes))
	}
}

func TestANewConnectionReplacesOnlyOneThatIsStillSilent(t *testing.T) {
	for _, recovers := range []bool{false, true} {
		a, b := newSide("a", 1), newSide("b", 2)
		session := a.Dial(b.self, false, began)
		exchange(a, b, began, nil)
		session.Send([]byte("held up"), nil)
		a.Flush(began)
		old, heldUp := a.conn, a.unsent
		session.TryNewConnection()
		if recovers {
			rival := a.conn
			a.conn, a.unsent, a.dialing = old, heldUp, false
			session.probe()
			exchange(a, b, began, nil)
			exchange(a, b, began+ackDelay, nil)
			a.Connected(rival, began+ackDelay)
		}
		exchange(a, b, began+ackDelay, nil)
		if kept := session.conn == old; kept != recovers || !slices.Equal(b.messages, []string{"held up"}) {
			t.Errorf("the old connection recovers: %v, and is kept: %v; the peer got %q", recovers, kept, b.messages)
		}
	}
}
