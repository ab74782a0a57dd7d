package pace

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// Window is how many bytes one link has earned the right to have on their way: its rate times its round trip.
//
// It is what the peer has confirmed in about the last [Span]. So it more than doubles with each round trip
// that meets no queue, and shrinks once they take longer than the span. A thin cable or a slow reader keeps
// it small, and a link that rests loses it. The zero value is ready.
type Window struct {
	bytes float64
	at    clock.Time
}

// Span is the round trip at which a [Window] stops growing, given the path's round trip with no queue.
func Span(quickest time.Duration) time.Duration { return 2*quickest + minTarget }

// Confirm counts bytes that have arrived.
func (w *Window) Confirm(bytes int, quickest time.Duration, now clock.Time) {
	w.bytes, w.at = float64(w.Bytes(quickest, now)+bytes), now
}

// Bytes is the present size.
func (w *Window) Bytes(quickest time.Duration, now clock.Time) int {
	return int(w.bytes * math.Exp(-float64(max(now-w.at, 0))/float64(Span(quickest))))
}
