package resume

import (
	"slices"
	"time"
)

// This file keeps a fleet that is short of CPU from being taken for lost, one gateway after another.
//
// Each stream that is moved costs its new gateway a question to every stage, and so makes that one late too. Pulses
// that pause and come back show how long a silence means nothing, whether the gateways are late or this process is.
// Lost gateways never come back, so however many there are, they lengthen no wait. See journal/a-cold-start-under-load.md.

const (
	// pauseMemory is how long a pause counts.
	pauseMemory = 2 * time.Second
	// A freeze is a silence of so many times the usual lateness, as leastFreeze is of so many beats.
	freezeBeats = 7
)

// pause is how late a gateway's latest beats have come, at most.
type pause struct{ late, until time.Duration }

// notePause takes a beat that follows another. The caller holds the lock.
func (w *watch) notePause(g *gateway) {
	if late := g.quiet - tick; late >= g.pause.late || w.clock >= g.pause.until {
		g.pause = pause{late, w.clock + pauseMemory}
	}
}

func (w *watch) calmFreeze() time.Duration { return max(leastFreeze, w.config.Silence/freezeBeats) }

// allowForStrain is called at every tick. It goes by a lateness that most gateways have had, so a few slow ones gain nothing.
func (w *watch) allowForStrain() {
	var lates []time.Duration
	for _, g := range w.gateways {
		if g.state == beating && w.clock < g.pause.until {
			lates = append(lates, g.pause.late)
		}
	}
	w.freeze = w.calmFreeze()
	if slices.Sort(lates); len(lates) > 1 {
		w.freeze = max(w.freeze, min(freezeBeats*lates[(len(lates)-1)/2], w.config.Silence, pulseTimeout))
	}
}
