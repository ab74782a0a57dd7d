package external_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/model"
)

// hangingParsers has engines that hang at token 3. othersWaitIn waits for a hang, and then times a prompt and another reply.
func hangingParsers(t *testing.T) (hang func(), othersWaitIn func(hang int32) error) {
	t.Helper()
	var engines, hangs atomic.Int32
	m, bystander := openParsing(t, func(request byte, body []byte) bool {
		switch {
		case request == 'O':
			engines.Add(1)
		case request == 'P' && body[len(body)-4] == 3:
			hangs.Add(1)
			<-t.Context().Done()
		}
		return true
	})
	awaitOwnEngine(t, bystander, &engines)
	hang = func() {
		go must(m.NewParser([]model.Token{1}, "")).Parse([]model.Token{3}) //nolint:errcheck // it lasts as long as the test
	}
	return hang, func(hang int32) error {
		for deadline := time.Now().Add(30 * time.Second); hangs.Load() < hang; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("there was no hang number", hang)
			}
		}
		began := time.Now()
		wantTokens(t, m, "hi")
		wantDelta(t, bystander)
		if waited := time.Since(began); waited > 5*time.Second {
			return fmt.Errorf("a prompt and another reply waited %v", waited)
		}
		return nil
	}
}

func TestAReplyThatHangsEveryEngineHoldsUpNoOther(t *testing.T) {
	hang, othersWaitIn := hangingParsers(t)
	hang()
	for try := range int32(2) {
		if err := othersWaitIn(try + 1); err != nil {
			t.Errorf("in try %d, %v", try+1, err)
		}
	}
}

// The second hangs the engine that the others have fled to.
func TestKnownTwoHungRepliesHoldUpOthers(t *testing.T) {
	hang, othersWaitIn := hangingParsers(t)
	hang()
	if err := othersWaitIn(1); err != nil {
		t.Fatal(err)
	}
	hang()
	known.Fails(t, "hung-parser-holds-replies", othersWaitIn(2))
}
