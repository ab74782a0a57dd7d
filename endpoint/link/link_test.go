package link

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/sys/clock"
)

const began = time.Hour

// side is a table with the network and the handler that it talks to. It has one connection at a time.
type side struct {
	*Table
	self      Peer
	conn      ConnID
	dialing   bool
	unsent    [][]byte
	messages  []string
	disowned  []string
	endings   []Reason
	queueWait time.Duration
	logged    bytes.Buffer
}

func newSide(name string, instance uint64) *side {
	s := &side{self: Peer{Identity: Identity{name, directory.Epoch{Number: 1}}, Instance: instance}}
	s.Table = NewTable(instance, (*sideNetwork)(s), s, rand.New(rand.NewPCG(instance, 0)), slog.New(slog.NewTextHandler(&s.logged, nil)))
	s.SetName(s.self.Identity, began+2*time.Second, began)
	return s
}

func (s *side) Message(from *Session, message []byte, _ clock.Time) error {
	if from.Disowned() {
		s.disowned = append(s.disowned, string(message))
	}
	s.messages = append(s.messages, string(message))
	return nil
}

func (s *side) Closed(_ *Session, why Reason, _ clock.Time) { s.endings = append(s.endings, why) }

type sideNetwork side

func (n *sideNetwork) Dial(conn ConnID, _ string)     { n.conn, n.dialing, n.unsent = conn, true, nil }
func (*sideNetwork) Gaps(ConnID) int                  { return 0 }
func (n *sideNetwork) QueueWait(ConnID) time.Duration { return n.queueWait }
func (*sideNetwork) Watch(ConnID, string)             {}
func (*sideNetwork) Close(ConnID)                     {}

func (n *sideNetwork) Send(_ ConnID, frames [][]byte) {
	for _, frame := range frames {
		n.unsent = append(n.unsent, slices.Clone(frame))
	}
}

// exchange carries frames both ways until both sides are quiet. Each goes through change, if there is one.
func exchange(dialer, listener *side, now clock.Time, change func([]byte) []byte) {
	carry := func(from, to *side) bool {
		from.Tick(now)
		from.Flush(now)
		frames := from.unsent
		from.unsent = nil
		for _, frame := range frames {
			if change != nil {
				frame = change(frame)
			}
			to.Received(to.conn, frame, now)
		}
		return len(frames) > 0
	}
	for busy := true; busy; {
		if dialer.dialing {
			dialer.dialing, listener.conn, listener.unsent = false, listener.Accepted(now), nil
			dialer.Connected(dialer.conn, now)
		}
		there, back := carry(dialer, listener), carry(listener, dialer)
		busy = there || back || dialer.dialing
	}
}

func TestMessagesArriveOnceAcrossABrokenConnection(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	session := a.Dial(b.self, false, began)
	session.Send([]byte("one"), nil)
	exchange(a, b, began, nil)
	session.Send([]byte("two"), nil)
	a.Flush(began)
	a.Broken(a.conn, began) // with "two" lost and "one" not yet acknowledged
	exchange(a, b, began, nil)
	if !slices.Equal(b.messages, []string{"one", "two"}) {
		t.Errorf("got %q", b.messages)
	}
}

func TestANewSessionWithBulkDataHasNotWaited(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	now := began
	for ; now < began+minStall*3/2; now += sweepEvery {
		a.Tick(now)
	}
	session := a.Dial(b.self, false, now)
	for range 2 { // the second closes the first one's frame
		session.Send(make([]byte, maxChunkBytes), nil)
	}
	if a.Flush(now); session.Waiting(now) != 0 {
		t.Errorf("it has waited %v", session.Waiting(now))
	}
}

func TestAMessageWaitsForALeaseProof(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	session := a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	lapsed := began + 3*time.Second
	session.Send([]byte("late"), nil)
	exchange(a, b, lapsed, nil)
	if len(b.messages) > 0 {
		t.Fatal("a message was delivered after its sender's lease")
	}
	a.Renew(lapsed+2*time.Second, lapsed)
	exchange(a, b, lapsed, nil)
	if len(b.messages) != 1 {
		t.Error("the renewal did not deliver the message")
	}
}

func TestOnlyTheExpectedHolderAnswers(t *testing.T) {
	for story, change := range map[string]func(*Peer){
		"another name":  func(p *Peer) { p.Name, p.Instance = "c", 3 },
		"another epoch": func(p *Peer) { p.Epoch.Number, p.Instance = 7, 3 },
		"the same epoch, granted again by a restored directory": func(p *Peer) { p.Instance = 3 },
	} {
		a, b := newSide("a", 1), newSide("b", 2)
		expected := b.self
		change(&expected)
		a.Dial(expected, false, began).Send([]byte("misdirected"), nil)
		exchange(a, b, began, nil)
		if !slices.Equal(a.endings, []Reason{Refused}) || len(b.messages) > 0 {
			t.Errorf("%s: the dialer saw %v, and the listener got %q", story, a.endings, b.messages)
		}
	}
}

func TestAnotherProtocolIsRefusedAndBothSidesSayWhy(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	a.Dial(b.self, false, began)
	exchange(a, b, began, func(frame []byte) []byte {
		if frame[0] == frameHello { // a later version may change all that follows the protocol
			return binary.LittleEndian.AppendUint32(frame[:1], Protocol+1)
		}
		return frame
	})
	if !slices.Equal(a.endings, []Reason{Refused}) || b.Sessions() > 0 {
		t.Errorf("the dialer saw %v, and the listener has %d sessions", a.endings, b.Sessions())
	}
	if want := fmt.Sprintf("speaks protocol %d, not %d", Protocol, Protocol+1); !strings.Contains(a.logged.String(), want) {
		t.Errorf("the dialer logged %q", &a.logged)
	}
	if !strings.Contains(b.logged.String(), "another protocol version") {
		t.Errorf("the listener logged %q", &b.logged)
	}
}

func TestPostponedMessagesGoAtResumeOrWithANewerOne(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	session := a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	for _, release := range []func(){a.Resume, func() { session.Send([]byte("newer"), nil) }, a.Resume} {
		b.messages = nil
		session.Send([]byte("postponed"), nil)
		a.Postpone()
		if exchange(a, b, began, nil); len(b.messages) > 0 {
			t.Fatal("a flush sent a postponed message")
		}
		release()
		if exchange(a, b, began, nil); len(b.messages) == 0 || b.messages[0] != "postponed" {
			t.Fatalf("got %q", b.messages)
		}
	}
}

func TestMessagesBeforeAGarbledOneArrive(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	session := a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	var want []string
	for i := range 2*PreviewSize + 3 {
		want = append(want, strconv.Itoa(i))
		session.Send([]byte(want[i]), nil)
	}
	session.Send([]byte("cut short"), nil)
	exchange(a, b, began, func(frame []byte) []byte { return bytes.TrimSuffix(frame, []byte("short")) })
	if !slices.Equal(b.messages, want) || !slices.Equal(b.endings, []Reason{Garbled}) {
		t.Errorf("got %q and then %v", b.messages, b.endings)
	}
}

// FuzzFrames overwrites part of one frame of a session's life, and perhaps cuts it short.
// Neither table may panic, or keep anything once its peer has gone.
func FuzzFrames(f *testing.F) {
	for victim := range uint8(10) {
		for _, offset := range []uint8{0, 1, 9, 17, headerBytes} {
			f.Add(victim, offset, []byte{0xff, 0xff, 0xff, 0xff}, false)
			f.Add(victim, offset, []byte{frameBye}, true)
		}
	}
	f.Fuzz(func(t *testing.T, victim, offset uint8, patch []byte, cut bool) {
		count := 0
		damage := func(frame []byte) []byte {
			if count++; count-1 != int(victim) {
				return frame
			}
			at := min(int(offset), len(frame))
			if cut || at+len(patch) > len(frame) {
				return append(frame[:at], patch...)
			}
			copy(frame[at:], patch)
			return frame
		}
		a, b := newSide("a", 1), newSide("b", 2)
		session, now := a.Dial(b.self, false, began), began
		for round := range 4 {
			session.Send([]byte("there"), make([]byte, round*minChunkBytes))
			for _, accepted := range b.sessions {
				accepted.Send([]byte("back"), nil)
			}
			exchange(a, b, now, damage)
			now += sweepEvery
		}
		a.Retire(now)
		exchange(a, b, now, damage)

		b.Broken(b.conn, now)
		for end := now + time.Minute; now < end; now += sweepEvery {
			a.Tick(now)
			b.Tick(now)
		}
		if left := len(b.sessions) + len(b.accepted) + len(b.conns) + len(b.loose); left > 0 || !a.Releasable(now) {
			t.Errorf("the listener keeps %d things, and the dialer %d sessions", left, a.Sessions())
		}
	})
}

func TestAMessageThatWaitsForCompanyIsNotLate(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	session := a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	const quiet = 150 * time.Millisecond
	session.SendLater([]byte("later"))
	if waiting := session.Waiting(began + quiet); waiting != 0 {
		t.Errorf("a message that has not been sent has waited %v for its acknowledgement", waiting)
	}
	session.Send([]byte("now"), nil)
	a.Flush(began + quiet)
	if waiting := session.Waiting(began + 2*quiet); waiting != quiet {
		t.Errorf("a message that was sent %v ago has waited %v", quiet, waiting)
	}
}
