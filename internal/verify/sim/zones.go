package sim

import (
	"slices"
	"time"
)

// This file has seeded faults of whole zones, each of which is every third replica.

var zonesMode = mode{name: "troubled zones", maxFaults: 3, healing: 1, replicas: 6, stagesOnly: true, faults: []namedFault{
	{"flapping zone", flapZones(0)}, {"zones that fail in turn", flapZones(1)}, {"slow zone", slowZone}, {"restart of a zone", restartZone},
}}

func (w *world) cutZone(zone []*process) (undo func()) {
	reconnect := forAll(zone, func(p *process) func() { return loseDirectory(w, p) })
	heal := w.network.partition(&cut{blocks: func(from, to *process) bool { return slices.Contains(zone, from) != slices.Contains(zone, to) }})
	return func() { reconnect(); heal() }
}

// flapZones cuts a zone off several times, and goes on by so many zones each time.
func flapZones(stride int) fault {
	return func(w *world, victim *process) func() {
		var at time.Duration
		for i := range 2 + w.random.IntN(4) {
			inside := func(p *process) bool { return p.info.Replica%3 == (victim.info.Replica+i*stride)%3 }
			length := between(w.random, w.permit/2, 2500*time.Millisecond)
			w.after(at, func() { w.after(length, w.cutZone(w.stagesWhere(inside))) })
			at += length + w.upTo(time.Second)
		}
		w.faults = append(w.faults, &span{w.now, w.now + at})
		return nil
	}
}

func slowZone(w *world, victim *process) func() {
	return forAll(w.zoneOf(victim), func(p *process) func() { return slowModel(w, p) })
}

func restartZone(w *world, victim *process) func() {
	silent := w.chance(0.5)
	return forAll(w.zoneOf(victim), func(p *process) func() { return w.crash(p, betweenTurns, silent, false) })
}
