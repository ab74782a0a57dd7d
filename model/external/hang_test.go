package external_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/model"
)

// One reply hangs every engine that parses it.
func TestAReplyThatHasHungAnEngineIsTriedApart(t *testing.T) {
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
	go must(m.NewParser([]model.Token{1}, "")).Parse([]model.Token{3}) //nolint:errcheck // it lasts as long as the test
	othersWaitIn := func(hang int32) error {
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
	first := othersWaitIn(1)
	if err := othersWaitIn(2); err != nil {
		t.Error("in the second try,", err)
	}
	known.Fails(t, "hung-parser-holds-replies", first)
}
