package resume

import (
	"sync/atomic"
	"time"
)

// This file notices the loss of a busy gateway sooner than its pulse alone could.
//
// A lost packet holds up one connection, for as long as TCP's timer takes, and a stage's failover holds up only streams.
// So if the pulse and streams that have been flowing steadily all stop at once, there is nothing to wait out.
// See journal/noticing-a-silent-gateway.md.

// steadyTime is how long streams must have had no such silence, for it to mean anything.
const steadyTime = time.Second

// flow is how a gateway's streams have arrived, all taken together.
type flow struct {
	// hush is how long all have been silent, and steady for how long before that they had never been for the hush time.
	steady, hush time.Duration
	// pulseQuiet is the time since any byte of the pulse. A gateway sends spaces while its lock delays a line.
	pulseQuiet time.Duration
	pulsed     atomic.Bool
}

// Write takes the bytes of the pulse.
func (f *flow) Write(p []byte) (int, error) {
	f.pulsed.Store(true)
	return len(p), nil
}

// note is called at every tick.
func (f *flow) note(spoke bool, hushTime time.Duration) {
	if f.pulseQuiet += tick; f.pulsed.Swap(false) {
		f.pulseQuiet = 0
	}
	switch {
	case !spoke:
		f.hush += tick
	case f.hush >= hushTime:
		f.steady, f.hush = 0, 0
	default:
		f.steady, f.hush = f.steady+f.hush+tick, 0
	}
}

// hushTime is the silence after which such a gateway counts as frozen: 150 ms by default.
func (w *watch) hushTime() time.Duration { return w.freeze * 3 / 7 }

// isHushed reports whether a gateway's pulse has stopped with its streams. That may be only the work of a
// crowd of resumes, and sending them on again would stall the next gateway too.
func (w *watch) isHushed(g *gateway) bool {
	f := &g.flow
	return g.state != pulseless && w.clock >= g.crowdedUntil && f.steady >= steadyTime && f.hush >= w.hushTime() && f.pulseQuiet >= max(f.hush-tick, w.hushTime())
}
