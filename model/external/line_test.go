package external

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/model"
)

func TestTheLinePutsAcceptedWorkFirstAndLetsClientsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l line
		var order strings.Builder
		began := time.Now()
		wait := func(ctx context.Context, name string, kind class, client string, arrived time.Duration) {
			go func() {
				if l.enter(ctx, kind, &model.Asker{Client: client, Arrived: began.Add(arrived)}, 0) == nil {
					order.WriteString(name)
					l.leave()
				}
			}()
			synctest.Wait()
		}
		_ = l.enter(t.Context(), fresh, &model.Asker{}, 0)
		leaving, leave := context.WithCancel(t.Context())
		wait(leaving, "x", fresh, "a", 0)
		wait(t.Context(), "2", fresh, "a", 2)
		wait(t.Context(), "1", fresh, "a", 1)
		wait(t.Context(), "b", fresh, "b", 3)
		for range resumesInARow + 1 {
			wait(t.Context(), "r", resuming, "a", 4)
		}
		wait(t.Context(), "P", running, "a", 5)
		leave()
		synctest.Wait()
		l.leave()
		synctest.Wait()
		if got, want := order.String(), "Prrrrrrrr1rb2"; got != want || l.taken {
			t.Errorf("got %s, want %s and a free line", got, want)
		}
	})
}

func TestTheLineIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l line
		wantBusyAfter := func(want time.Duration, kind class, client string, bytes int) {
			began := time.Now()
			err := l.enter(t.Context(), kind, &model.Asker{Client: client, Arrived: began}, bytes)
			if !errors.Is(err, model.ErrBusy) || time.Since(began) != want {
				t.Errorf("got %v after %v, want a refusal after %v", err, time.Since(began), want)
			}
		}
		_ = l.enter(t.Context(), fresh, &model.Asker{}, 0)
		for range maxWaiting {
			go wantBusyAfter(freshWait, fresh, "many", 1)
		}
		go wantBusyAfter(freshWait, fresh, "large", maxWaitingBytes)
		synctest.Wait()
		wantBusyAfter(0, fresh, "many", 1)
		wantBusyAfter(0, fresh, "large", 1)
		go wantBusyAfter(freshWait, fresh, "modest", 1)
		wantBusyAfter(resumeWait, resuming, "many", 1)
	})
}
