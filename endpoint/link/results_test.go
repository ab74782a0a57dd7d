package link

import (
	"slices"
	"testing"
	"time"
)

// The sender's lease ends, and it takes a guest's name. Its messages wait at the reader, or were lost with a connection.
func TestOnlyAResultOnItsWayEndsAGuestsSession(t *testing.T) {
	for _, senderDials := range []bool{true, false} {
		for _, lost := range []bool{true, false} {
			for _, lateIsResult := range []bool{true, false} {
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
				session.SentResults()
				exchange(a, b, began, nil)
				if session.Send([]byte("late"), nil); lateIsResult {
					session.SentResults()
				}
				if lost {
					a.Broken(a.conn, lapsed)
					b.Broken(b.conn, lapsed)
				} else {
					exchange(a, b, lapsed, nil)
				}
				sender.DisownResults()
				sender.SetName(Identity{Name: "guest"}, lapsed+2*time.Second, lapsed)
				exchange(a, b, lapsed+time.Second/2, nil)

				want := []string{"timely", "late"}
				if lateIsResult {
					want = want[:1]
				}
				if !slices.Equal(reader.messages, want) || len(reader.endings) != 2-len(want) {
					t.Errorf("dials %t, lost %t: the reader got %q and %v, want %q", senderDials, lost, reader.messages, reader.endings, want)
				}
			}
		}
	}
}
