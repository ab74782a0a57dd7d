package sim

import (
	"time"

	"fernhollow.example/baton/internal/record"
)

// This file makes a few runs outlast every timer in the code. Most are over in seconds.

const (
	longRunEvery = 256
	// longStream outlasts an idle link, and longRest a ban.
	longStream, longRest = 150 * time.Second, 11 * time.Minute
)

// lengthen slows tokens down, so that a long stream has few of them and nothing ends it early.
func lengthen(s *setup) {
	s.stepDelay, s.memory, s.endOfText, s.whimsy, s.padding = 100*time.Millisecond, plenty, nil, 0, 0
}

// streamCalmly runs one long stream before any fault. It must lose no binding, not even a standby.
func (w *world) streamCalmly() {
	w.watch = func(p *process, e *record.Event) {
		if e.Kind == record.Lost {
			w.problem("%v lost a binding of stage %d in a calm", p, e.Stage)
		}
	}
	w.serve(200, int(longStream/w.stepDelay)/w.stages)
	w.watch, w.clients = nil, nil
}

// restAndServe leaves a healed cluster idle until every timer has run out. It must then still serve.
func (w *world) restAndServe() {
	w.runFor(longRest)
	for _, p := range w.processes { // faults that lie in wait for a call
		p.engine.failsNext, p.engine.stuckFor = false, 0
	}
	w.serve(20, 10)
	w.awaitZeroState()
	w.reach(outlasted)
}

func (w *world) serve(prompt, tokens int) {
	c := w.newClient(0, prompt, tokens)
	c.request.Tag[0] += 1 << 31 // the record has only this half, and the calm's client leaves its number to another
	w.awaitClients()
	if c.err != nil && !c.doomed() { // by chance, it may begin as a poisonous request did
		w.problem("with every fault healed, a request ended with: %v", c.err)
	}
}
