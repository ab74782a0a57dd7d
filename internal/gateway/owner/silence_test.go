package owner

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A move can end long after its holder lost the work, and resumes may have that holder judged again meanwhile.
func TestAMoveRecordsTheVerdictThatItWaitedFor(t *testing.T) {
	o, p := New(Config{Random: rand.New(rand.NewPCG(1, 1))}), &Peer{}
	first := Silence{Lasted: 200 * time.Millisecond, WaitedFor: "a poll"}
	o.RevokeSilent(p, first)
	o.noteEvicted(p, true, 0)
	o.RevokeSilent(p, Silence{Lasted: time.Second, WaitedFor: "witnesses"})
	if got := (&Binding{peer: p, reason: stoppedAnswering}).silence(); got != first {
		t.Errorf("the move has %+v", got)
	}
}
