package steer

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// maxRetryLine bounds the line, since many that are refused never come back. SDKs ignore a wait of over a minute.
const maxRetryLine = 30 * time.Second

// retryLine gives refused clients their times to come back, one after another, at the pace at which
// they can be served. If all were told when the first will fit, all but a few would be refused again.
type retryLine struct{ end clock.Time }

// join returns the wait of a client for which there would be room after some time, if nobody else had been refused.
// A client with leeway passes that share of the line, as it passes the limits.
func (l *retryLine) join(room, spacing time.Duration, leeway float64, now clock.Time) time.Duration {
	ahead := max(l.end-now-room, 0)
	if room+ahead > maxRetryLine {
		ahead = 0
	}
	l.end = now + room + ahead + spacing
	return room + time.Duration(float64(ahead)*(1-leeway))
}
