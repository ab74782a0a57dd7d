package worker_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/stage/worker"
)

type freezing struct {
	began       time.Time
	frozen      func(since time.Duration) bool
	abandonedAt time.Duration
}

func (f *freezing) Frozen() error {
	if f.frozen(time.Since(f.began)) {
		return errors.New("frozen")
	}
	return nil
}

func (f *freezing) Abandon(error) { f.abandonedAt = time.Since(f.began) }

func TestOnlyALastingFreezeBesideAPeerEndsAnEngine(t *testing.T) {
	always := func(time.Duration) bool { return true }
	for name, test := range map[string]struct {
		frozen      func(time.Duration) bool
		peerFrom    time.Duration
		least, most time.Duration
	}{
		"lasting":     {always, 0, time.Second, 2 * time.Second},
		"fitful":      {frozen: func(since time.Duration) bool { return since%time.Second != 0 }},
		"alone":       {frozen: always, peerFrom: time.Hour},
		"a late peer": {always, 10 * time.Second, 10 * time.Second, 12 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			engine := &freezing{began: time.Now(), frozen: test.frozen}
			worker.AbandonIfFrozen(ctx, engine, func(context.Context) bool { return time.Since(engine.began) >= test.peerFrom })
			if engine.abandonedAt < test.least || engine.abandonedAt > test.most {
				t.Errorf("%s: it was abandoned at %v", name, engine.abandonedAt)
			}
		})
	}
}
