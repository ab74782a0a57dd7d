package sim

import (
	"errors"
	"slices"
	"time"
)

// restartDelay is how long a supervisor takes to replace a process that has crashed.
const restartDelay = time.Second

var errPoison = errors.New("a poisonous position")

// effect is what a poisonous position does to the call that computes it.
type effect uint8

const (
	failsCall effect = iota
	blamesStep
	panics
	exits
	hangs
)

// poison is a position that no engine can compute. It is known by its state, which depends on all
// tokens so far, so it also strikes a rebuild and a request that is sent again.
type poison struct {
	stage, position int
	word            uint32
	effect          effect
	strikes         int
}

// poison marks a position of a client's prompt or answer, at one stage.
func (w *world) poison(c *client, stage, position int, effect effect) *poison {
	tokens := slices.Concat(c.request.Prompt, c.want)[:position+1]
	o := w.newOracle(tokens, uint32(c.request.Sampling.Seed))
	bad := &poison{stage: stage, position: position, word: o.words[stage], effect: effect}
	w.poisons = append(w.poisons, bad)
	return bad
}

func (w *world) poisonAt(stage, position int, word uint32) *poison {
	for _, bad := range w.poisons {
		if bad.word == word && bad.position == position && bad.stage == stage {
			bad.strikes++
			return bad
		}
	}
	return nil
}

// succumb ends a call that has met poison. Nobody sees the error of one that hangs or exits.
func (e *engine) succumb(effect effect) error {
	if effect == panics {
		panic(errPoison)
	}
	e.job.hangs, e.job.exits = effect == hangs, effect == exits
	return errPoison
}

// exitOnPanic, deferred, makes a poisoned panic that nothing has recovered end the process.
func (e *engine) exitOnPanic() {
	switch cause := recover(); cause {
	case nil:
	case any(errPoison):
		e.job.exits = true
	default:
		panic(cause)
	}
}

// exit ends a process by its own doing. Its supervisor starts another.
func (p *process) exit() {
	w := p.world
	p.die(false)
	w.report(p, w.now, false)
	w.after(restartDelay, func() { w.replace(p) })
}
