package control

import (
	"bytes"
	"context"
	"log/slog"
	"time"

	"fernhollow.example/baton/directory"
)

// readEvery leaves time, within a second, for a slow member and for the pulse that tells proxies.
const readEvery = 400 * time.Millisecond

// Follow calls obey with the newest controls that it has seen, each time that it has read the store, until ctx ends.
func Follow(ctx context.Context, store directory.ControlStore, logger *slog.Logger, obey func(Controls)) {
	f := follower{store: store, logger: logger}
	for ticks := time.Tick(readEvery); ; {
		if value, err := store.Controls(ctx); err == nil {
			f.take(ctx, value)
			obey(f.newest)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

type follower struct {
	store  directory.ControlStore
	logger *slog.Logger
	newest Controls
	taken  []byte // the last value that needs nothing more
}

func (f *follower) take(ctx context.Context, value []byte) {
	if bytes.Equal(value, f.taken) {
		return
	}
	switch found, err := decode(value); {
	case err != nil:
		f.logger.Error("keeping the cordons and shares that were last known", "error", err)
		f.taken = value
	case found.Serial >= f.newest.Serial:
		f.logger.Info("the cordons or shares have changed", "cordons", found.Cordons, "shares", found.Shares)
		f.newest, f.taken = found, value
	default:
		if swapped, _ := f.store.SwapControls(ctx, value, f.newest.encode()); swapped { // or else at the next read
			f.logger.Warn("put back the cordons and shares that the directory had lost")
		}
	}
}
