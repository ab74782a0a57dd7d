package link

import (
	"slices"
	"strings"
	"testing"
)

func (n *sideNetwork) SendSplit(_ ConnID, heads, tails [][]byte) {
	for i, head := range heads {
		n.unsent = append(n.unsent, slices.Concat(head, tails[i]))
	}
}

// spoilingLoan overwrites its bytes when it is returned, as their next user would.
type spoilingLoan struct {
	bytes   []byte
	returns int
}

func (l *spoilingLoan) Return() {
	l.returns++
	clear(l.bytes)
}

// lendBetweenTwo leaves a message on loan, between two that are copied.
func lendBetweenTwo(t *testing.T) (a, b *side, s *Session, loan *spoilingLoan, want []string) {
	t.Helper()
	a, b = newSide("a", 1), newSide("b", 2)
	s = a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	body := strings.Repeat("x", ackBytes)
	loan = &spoilingLoan{bytes: []byte(body)}
	s.Send([]byte("before"), nil)
	s.Lend([]byte("head"), loan.bytes, loan)
	s.Send([]byte("after"), nil)
	if a.Flush(began); loan.returns > 0 || a.QueuedBytes() < len(body) {
		t.Fatalf("before any answer, the loan was returned %d times, and %d bytes count as queued", loan.returns, a.QueuedBytes())
	}
	return a, b, s, loan, []string{"before", "head" + body, "after"}
}

func TestALentMessageIsSentAgainAndThenReturned(t *testing.T) {
	a, b, _, loan, want := lendBetweenTwo(t)
	a.unsent = nil
	a.Broken(a.conn, began)
	for now := began; now < began+5*sweepEvery; now += sweepEvery {
		exchange(a, b, now, nil)
	}
	if !slices.Equal(b.messages, want) || loan.returns != 1 || a.QueuedBytes() != 0 {
		t.Errorf("got %.10q, with %d returns and %d bytes left", b.messages, loan.returns, a.QueuedBytes())
	}
}

func TestASessionThatEndsReturnsItsLoans(t *testing.T) {
	a, _, s, loan, _ := lendBetweenTwo(t)
	if a.end(s, Exited, began); loan.returns != 1 {
		t.Errorf("the loan was returned %d times", loan.returns)
	}
}
