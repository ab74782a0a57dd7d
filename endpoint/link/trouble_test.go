package link

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// How a link behaves when its path or its peer is in trouble.

// tickFor runs one side for a while with nothing arriving, and returns the time at the end.
func (s *side) tickFor(from clock.Time, d time.Duration) clock.Time {
	for now := from; now < from+d; now += 10 * time.Millisecond {
		s.Tick(now)
		s.Flush(now)
	}
	return from + d
}

// connected returns two sides with long leases, and a session on which the dialer relies.
func connected() (a, b *side, session *Session) {
	a, b = newSide("a", 1), newSide("b", 2)
	a.Renew(began+time.Hour, began)
	b.Renew(began+time.Hour, began)
	session = a.Dial(b.self, false, began)
	session.Hold()
	exchange(a, b, began, nil)
	return a, b, session
}

func TestADialerThatOnlyReadsNoticesADeadConnection(t *testing.T) {
	a, b, session := connected()
	now := began
	for ; now < began+time.Minute; now += sweepEvery {
		exchange(a, b, now, nil)
	}
	if a.Stats.Reconnects > 0 || len(b.messages) > 0 {
		t.Fatalf("a quiet link had %d reconnections, and delivered %q", a.Stats.Reconnects, b.messages)
	}
	if now = a.tickFor(now, 2*time.Second); !a.dialing || !session.Stalled(now) {
		t.Errorf("after 2 s of silence, it dials: %v, and is stalled: %v", a.dialing, session.Stalled(now))
	}
}

func TestAFrameThatTakesLongToSendArrives(t *testing.T) {
	const takes = 10 * time.Second
	for _, dialerSends := range []bool{true, false} {
		a, b, session := connected()
		from, to := a, b
		if !dialerSends {
			from, to, session = b, a, b.sessions[0]
		}
		session.Send([]byte("large"), nil)
		now, since := began, began
		for ; now-since < takes && now < began+time.Minute; now += sweepEvery {
			a.tickFor(now, sweepEvery)
			b.tickFor(now, sweepEvery)
			if b.sessions[0].conn == 0 && !a.dialing {
				a.Broken(a.conn, now)
			}
			if a.dialing { // the greetings pass, and the frame starts again
				a.dialing, b.conn, b.unsent, since = false, b.Accepted(now), nil, now
				a.Connected(a.conn, now)
				b.Received(b.conn, a.unsent[0], now)
				a.unsent = nil
				a.Received(a.conn, b.unsent[0], now)
				b.unsent = nil
			}
		}
		if now-since < takes {
			t.Fatalf("%s never let a connection last %v", from.self.Name, takes)
		}
		if exchange(a, b, now, nil); len(to.messages) != 1 {
			t.Errorf("%s got %q", to.self.Name, to.messages)
		}
	}
}

func TestLinksWithoutLeasesAreQuiet(t *testing.T) {
	const links, outage = 100, 20 * time.Second
	b := newSide("b", 1)
	lapsed := began + 3*time.Second
	var dialers []*side
	var conns []ConnID
	for i := range uint64(links) {
		a := newSide("a", 2+i)
		session := a.Dial(b.self, false, began)
		exchange(a, b, began, nil)
		session.Send([]byte("held"), nil)
		exchange(a, b, lapsed, nil)
		dialers, conns = append(dialers, a), append(conns, b.conn)
	}
	b.tickFor(lapsed, outage)
	if frames := len(b.unsent); frames > 2*links { // one of each is an acknowledgement
		t.Errorf("%d links with no proof cost %d frames in %v", links, frames, outage)
	}
	for i, a := range dialers {
		a.Renew(lapsed+2*outage, lapsed+outage)
		a.Flush(lapsed + outage)
		for _, frame := range a.unsent {
			b.Received(conns[i], frame, lapsed+outage)
		}
	}
	if len(b.messages) != links {
		t.Errorf("the renewals delivered %d of %d messages", len(b.messages), links)
	}
}

func TestDialsOfDeadPeersDoNotGrowWithTheirNumber(t *testing.T) {
	const peers, span = 200, 20 * time.Second
	a := newSide("a", 1)
	for i := range uint64(peers) {
		a.Dial(Peer{Instance: 2 + i}, false, began).Hold()
	}
	for now := began; now < began+span; now += 10 * time.Millisecond {
		for _, s := range a.sessions {
			if s.conn != 0 {
				a.Broken(s.conn, now)
			}
		}
		a.Tick(now)
	}
	if dials, most := int(a.lastConn), peers*(hopefulDials+2)+int(span/redialSpacing); dials > most {
		t.Errorf("%d dials in %v, want at most %d", dials, span, most)
	}
}
