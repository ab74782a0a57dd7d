package resume

import (
	"slices"
	"sync/atomic"
	"time"
)

// This file keeps a fleet that is short of CPU from being taken for lost, one gateway after another.
//
// Each stream that is moved costs its new gateway a question to every stage, and so makes that one late too. Pulses
// that pause and come back show how long a silence means nothing, whether the gateways are late or this process is.
// Lost gateways never come back, so however many there are, they lengthen no wait. See journal/a-cold-start-under-load.md.
//
// Moves show it too. While they are slow, no stream is moved for a wait that is shorter, unless its machine is lost.
// The moves of one fault have taken no longer than its silence, so they delay none of its other streams.

const (
	// pauseMemory is how long a pause counts.
	pauseMemory = 2 * time.Second
	// A freeze is a silence of so many times the usual lateness, as leastFreeze is of so many beats.
	freezeBeats = 7
	// chanceLead is by how many the silent machines may outnumber the others, as when a small fleet has really lost most.
	chanceLead = 2
	// A move's time counts for about moveMemory ticks, and in full only among leastMoves, since one may have rebuilt a long prompt.
	moveMemory, leastMoves = 10, 16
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
	if w.mostHaveJustFallenSilent() {
		w.doubtUntil = w.clock + leastFreeze
	}
	var lates []time.Duration
	for _, g := range w.gateways {
		if g.state == beating && w.clock < g.pause.until {
			lates = append(lates, g.pause.late)
		}
	}
	w.moves.fade()
	patience := w.moves.mean()
	if slices.Sort(lates); len(lates) > 1 {
		patience = max(patience, freezeBeats*lates[(len(lates)-1)/2])
	}
	w.freeze = max(w.calmFreeze(), min(patience, w.config.Silence, pulseTimeout))
}

// doubtsItself reports whether our own network is the likely cause of any silence. A machine that lacks CPU loses or
// delays its packets to most peers at once, and to some not at all. Neither knocks nor lags count then, but only a freeze.
func (w *watch) doubtsItself() bool { return w.clock < w.doubtUntil }

func (w *watch) mostHaveJustFallenSilent() bool {
	lead := 0
	for _, g := range w.gateways {
		switch {
		case g.state != beating:
		case g.machine.answers():
			lead--
		case g.machine.quiet <= leastFreeze:
			lead++
		}
	}
	return lead > chanceLead
}

// moveTimes is how much the pool's latest moves have delayed their streams' next tokens.
type moveTimes struct {
	// Tokens come under a shared connection's lock, where the watch's cannot be taken.
	newTotal, newCount atomic.Int64

	total, count float64 // guarded by the watch's lock
}

func (m *moveTimes) add(took time.Duration) {
	m.newTotal.Add(int64(min(max(took, 0), pulseTimeout)))
	m.newCount.Add(1)
}

// fade is called at every tick.
func (m *moveTimes) fade() {
	m.total += float64(m.newTotal.Swap(0)) - m.total/moveMemory
	m.count += float64(m.newCount.Swap(0)) - m.count/moveMemory
}

func (m *moveTimes) mean() time.Duration { return time.Duration(m.total / max(m.count, leastMoves)) }
