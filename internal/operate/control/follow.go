package control

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
)

// readEvery leaves time, within a second, for a slow member and for the pulse that tells proxies.
const readEvery = 400 * time.Millisecond

// Follower has the newest controls that a gateway has seen, wherever they came from. It is safe for concurrent use.
type Follower struct {
	// Obey gets each newer value, one at a time.
	Obey   func(Controls)
	File   *File // may be nil
	Logger *slog.Logger

	mu     sync.Mutex
	newest Controls
	moved  Controls // until there are any others
}

// RecallMoved takes the controls that the gateway had from a directory at other addresses. They count only if the present
// one turns out to have started empty since, or to share their past. It is otherwise another cluster's.
func (f *Follower) RecallMoved(moved Controls) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.moved = moved
}

// offerStored is Offer for the directory's own value.
func (f *Follower) offerStored(found Controls) Controls {
	f.mu.Lock()
	if found.Serial == 0 {
		found = f.moved
	}
	f.mu.Unlock()
	return f.Offer(found)
}

// Offer obeys and saves controls if they are newer, and returns the newest.
func (f *Follower) Offer(controls Controls) Controls {
	f.mu.Lock()
	defer f.mu.Unlock()
	if controls.Serial > f.newest.Serial {
		if controls.beganAfter(f.moved) || controls.isKinOf(f.moved) {
			controls = controls.over(f.moved)
		}
		controls, f.moved = controls.over(f.newest), Controls{}
		f.Logger.Info("the cordons or shares have changed", "cordons", controls.Cordons, "shares", controls.Shares)
		f.newest = controls
		f.Obey(controls)
	}
	f.File.keep(f.newest)
	return f.newest
}

// Follow reads the store until ctx ends, and calls read each time that it has answered.
func (f *Follower) Follow(ctx context.Context, store directory.ControlStore, read func(newest Controls)) {
	var unreadable []byte
	for ticks := time.Tick(readEvery); ; {
		if value, err := store.Controls(ctx); err == nil {
			found, err := decode(value)
			newest := f.offerStored(found)
			switch {
			case err != nil && !bytes.Equal(value, unreadable):
				f.Logger.Error("keeping the cordons and shares that were last known", "error", err)
				unreadable = value
			case err == nil && found.Serial < newest.Serial:
				f.putBack(ctx, store, value, newest)
			}
			read(newest)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (f *Follower) putBack(ctx context.Context, store directory.ControlStore, found []byte, newest Controls) {
	if swapped, _ := store.SwapControls(ctx, found, newest.encode()); swapped { // or else at the next read
		f.Logger.Warn("put back the cordons and shares that the directory had lost")
	}
}
