package link

import (
	"testing"
	"time"
)

// sendBulk has a new session send 8 MiB as fast as it may. Each round of frames reaches the reader after a delay,
// and each byte takes perByte more. It returns how long that took, and the most that was sent at once after the first rounds.
func sendBulk(delay, perByte time.Duration) (took time.Duration, most int) {
	return newBulkPath().send(8<<20, delay, perByte)
}

// bulkPath is a session with both of its sides.
type bulkPath struct {
	a, b    *side
	session *Session
	now     time.Duration
}

func newBulkPath() *bulkPath {
	a, b := newSide("a", 1), newSide("b", 2)
	session := a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	return &bulkPath{a, b, session, began}
}

func (p *bulkPath) send(bytes int, delay, perByte time.Duration) (took time.Duration, most int) {
	a, b, session, now := p.a, p.b, p.session, p.now
	for left, round := bytes, 0; left > 0; round++ {
		a.Renew(now+time.Minute, now)
		queued := 0
		for room := session.Room(); room > 0 && left > 0; room = session.Room() {
			size := min(room, maxChunkBytes)
			session.Send(make([]byte, size), nil)
			session.SentBulk()
			queued, left = queued+size, left-size
		}
		if round > spreadFlights {
			most = max(most, queued)
		}
		a.Flush(now)
		now += delay
		for _, frame := range a.unsent {
			now += perByte * time.Duration(len(frame))
			b.Received(b.conn, frame, now)
			b.Flush(now)
		}
		a.unsent = nil
		exchange(a, b, now, nil)
	}
	took, p.now = now-p.now, now
	return took, most
}

// A reader whose host withholds its cores for a moment looks just like a thin cable.
func TestAFastPathThatSeemedThinIsSoonFastAgain(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
		p := newBulkPath()
		p.send(200<<10, delay, 2*time.Microsecond)
		if p.session.table.cable.thinUntil < p.now {
			t.Fatal("the cable does not seem thin")
		}
		if took, _ := p.send(64<<20, delay, time.Nanosecond); took > time.Second {
			t.Errorf("behind a delay of %v, 64 MiB took %v", delay, took)
		}
		p.send(2<<20, delay, 2*time.Microsecond)
		if _, most := p.send(1<<20, delay, 2*time.Microsecond); most > firstFlight {
			t.Errorf("once the cable was thin after all, it got %d bytes at once", most)
		}
	}
}

func TestBulkDataGoesInSmallFlightsOnlyOnAThinCable(t *testing.T) {
	if _, most := sendBulk(time.Millisecond, 2*time.Microsecond); most > leastFlight {
		t.Errorf("a cable of 4 Mbit/s got %d bytes at once", most)
	}
	for _, delay := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond} {
		// Eight rounds would do with a whole window from the start.
		limit := 16*delay + thinWindow
		if took, most := sendBulk(delay, time.Nanosecond); most < BulkWindow || took > limit {
			t.Errorf("behind a delay of %v, it took %v with up to %d bytes at once; want a whole window, and at most %v", delay, took, most, limit)
		}
	}
}

// The kernel may send a flight as one packet, and a cable lets the start of a burst through at full speed.
func TestFlightsThatArriveWholeKeepAThinCablesQueueShort(t *testing.T) {
	const perByte, burst = 2 * time.Microsecond, 256 << 10
	a, b := newSide("a", 1), newSide("b", 2)
	session, now := a.Dial(b.self, false, began), began
	for ; now < began+3*sweepEvery; now += sweepEvery { // a table that has just woken times no round trip
		exchange(a, b, now, nil)
	}
	for sent := 0; sent < 8<<20; {
		a.Renew(now+time.Minute, now)
		queued := 0
		for room := session.Room(); room > 0; room = session.Room() {
			size := min(room, maxChunkBytes)
			session.Send(make([]byte, size), nil)
			session.SentBulk()
			queued += size
		}
		if queued > firstFlight {
			t.Fatalf("after %d bytes, a cable of 4 Mbit/s got %d at once", sent, queued)
		}
		a.Flush(now)
		if sent += queued; sent > burst {
			took := perByte * time.Duration(queued)
			now, a.queueWait = now+took, a.queueWait+(took-a.queueWait)/8
		}
		exchange(a, b, now, nil)
	}
}

func TestAFastPathEarnsMoreThanTheBulkWindow(t *testing.T) {
	if _, most := sendBulk(time.Millisecond, 0); most < 2*BulkWindow {
		t.Errorf("a path with no limit got at most %d bytes in a round trip", most)
	}
}

// The sender always has more, so the queue never empties, and every recent round trip is long.
func TestAStandingQueueEarnsNoWindow(t *testing.T) {
	const perByte = 40 * time.Nanosecond // 200 Mbit/s
	a, b := newSide("a", 1), newSide("b", 2)
	session, now := a.Dial(b.self, false, began), began
	for ; now < began+3*sweepEvery; now += sweepEvery { // a table that has just woken times no round trip
		exchange(a, b, now, nil)
	}
	var cable [][]byte
	most, piece := 0, make([]byte, maxChunkBytes)
	for end := now + 3*quickestFor; now < end; {
		a.Renew(now+time.Minute, now)
		b.Renew(now+time.Minute, now)
		for room := session.Room(); room > 0; room = session.Room() {
			session.Send(piece[:min(room, len(piece))], nil)
			session.SentBulk()
		}
		a.Flush(now)
		cable, a.unsent, most = append(cable, a.unsent...), nil, max(most, session.out.bytes)
		now += perByte * time.Duration(len(cable[0]))
		b.Received(b.conn, cable[0], now)
		b.Flush(now)
		for _, ack := range b.unsent {
			a.Received(a.conn, ack, now)
		}
		cable, b.unsent, b.messages = cable[1:], nil, nil
	}
	if most > 2*BulkWindow {
		t.Errorf("%d bytes were on their way", most)
	}
}
