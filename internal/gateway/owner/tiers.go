package owner

import (
	"fmt"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// ErrBatchStalled is the [ErrStalled] of batch work.
var ErrBatchStalled error = batchStalledError{}

type batchStalledError struct{}

func (batchStalledError) Unwrap() error { return ErrStalled }
func (batchStalledError) Error() string {
	return fmt.Sprintf("the batch generation made no progress for %.0f minutes", wire.BatchPatience.Minutes())
}

// Tier is as in [Request].
func (g *Generation) Tier() wire.Tier { return g.tier }

// headStart makes a priority generation older than the others until its first preemption. One that always went
// first would keep them from memory until they failed.
func headStart(tier wire.Tier) time.Duration {
	if tier == wire.Priority {
		return time.Hour
	}
	return 0
}

// Patience is how long a generation may make no progress, and its ending after that.
// It leaves time to notice, also by a slow clock.
func Patience(tier wire.Tier) (time.Duration, error) {
	if tier == wire.Batch {
		return wire.BatchPatience * 99 / 100, ErrBatchStalled
	}
	return progressLimit, ErrStalled
}
