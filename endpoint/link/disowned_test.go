package link

import (
	"slices"
	"testing"
	"time"
)

// The sender's lease ends, and it takes a guest's name. A message waits at the reader, or was lost with a connection.
func TestAMessageFromALostNameIsDisowned(t *testing.T) {
	for _, senderDials := range []bool{true, false} {
		for _, lost := range []bool{true, false} {
			a, b := newSide("a", 1), newSide("b", 2)
			a.Dial(b.self, false, began)
			exchange(a, b, began, nil)
			sender, reader, lapsed := a, b, began+3*time.Second
			if !senderDials {
				sender, reader = b, a
			}
			var session *Session
			sender.Each(func(s *Session) { session = s })
			session.Send([]byte("timely"), nil)
			exchange(a, b, began, nil)
			if session.Send([]byte("late"), nil); lost {
				a.Broken(a.conn, lapsed)
				b.Broken(b.conn, lapsed)
			} else {
				exchange(a, b, lapsed, nil)
			}
			sender.Disown()
			sender.SetName(Identity{Name: "guest"}, lapsed+2*time.Second, lapsed)
			session.Send([]byte("the guest's"), nil)
			exchange(a, b, lapsed+time.Second/2, nil)
			if len(reader.messages) != 3 || !slices.Equal(reader.disowned, []string{"late"}) {
				t.Errorf("dials %t, lost %t: the reader got %q, of which %q are disowned", senderDials, lost, reader.messages, reader.disowned)
			}
		}
	}
}
