package schedule

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// leisure is the time that steps have lately left the engine, and the positions that they have had. See wire.Costs.Leisure.
type leisure struct {
	idle, positions float64
	at              clock.Time
}

func (l *leisure) add(took time.Duration, positions int, now clock.Time) {
	elapsed := min(now-l.at, costMemory)
	keep := 1 - float64(elapsed)/float64(costMemory)
	l.idle, l.positions, l.at = l.idle*keep+float64(max(elapsed-took, 0)), l.positions*keep+float64(positions), now
}

func (l *leisure) perPosition() time.Duration { return time.Duration(l.idle / max(l.positions, 1)) }
