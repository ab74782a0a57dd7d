//go:build !linux

package connlimit

import "time"

// sinceLastSent is not known here, so the grace starts when a connection is accepted.
func sinceLastSent(int) time.Duration { return 0 }
