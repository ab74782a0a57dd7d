package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"fernhollow.example/baton/model"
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
	crashes // in a child process, so that the stage lives to tell
)

// task is what an engine is doing when it meets poison.
type task uint8

const (
	computing task = iota
	exporting
	importing
)

// poison is a position that no engine can compute. It is known by its state, which depends on all
// tokens so far, so it also strikes a rebuild and a request that is sent again.
type poison struct {
	stage, position int
	word            uint32
	effect          effect
	task            task // that meets it
	strikes         int
	late            bool   // the call returns, and the next one ends the process
	seed            uint32 // if set, the only one that meets it
	// onSpared, if set, lets the position be computed once, and is then called. So only a rebuild meets the poison.
	onSpared func(*process)
	computed bool
}

// poison marks a position of a client's prompt or answer, at one stage.
func (w *world) poison(c *client, stage, position int, effect effect) *poison {
	bad := &poison{stage: stage, position: position, word: c.stateAt(stage, position), effect: effect}
	w.poisons = append(w.poisons, bad)
	return bad
}

// drawPoison poisons one client. Sometimes the poison strikes only in a rebuild, which a death soon forces.
func (w *world) drawPoison() {
	c := oneOf(w.random, w.clients...)
	bad := w.poison(c, w.random.IntN(w.stages), w.random.IntN(c.positions()), oneOf(w.random, failsCall, blamesStep, panics, exits, hangs, crashes))
	switch draw := w.random.Float64(); {
	case draw > 0.7:
		bad.task = oneOf(w.random, exporting, importing)
	case draw < 0.3:
		bad.onSpared = func(p *process) {
			w.after(w.upTo(200*time.Millisecond), func() { w.after(restartDelay, w.crash(p, betweenTurns, false, false)) })
		}
	}
}

// casualtyLimit is how many processes one bad request may end. Only exits that no stage lives to report need them all.
func (w *world) casualtyLimit() int {
	if slices.ContainsFunc(w.poisons, func(bad *poison) bool { return bad.effect == exits }) {
		return maxCasualties
	}
	return maxCasualties / 2
}

// positions is how many a stage computes for the client: all but the answer's last.
func (c *client) positions() int { return len(c.request.Prompt) + len(c.want) - 1 }

func (c *client) stateAt(stage, position int) uint32 {
	return c.world.newOracle(slices.Concat(c.request.Prompt, c.want)[:position+1], c.seed()).words[stage]
}

// poisoned reports whether the client's request has a poisonous position. Two may begin alike by chance.
func (c *client) poisoned() bool { return slices.ContainsFunc(c.world.poisons, c.meets) }

// doomed reports whether a client's request cannot be computed. One that only cannot be copied must go on.
func (c *client) doomed() bool {
	return slices.ContainsFunc(c.world.poisons, func(bad *poison) bool { return bad.task == computing && c.meets(bad) })
}

func (c *client) meets(bad *poison) bool {
	return bad.position < c.positions() && c.stateAt(bad.stage, bad.position) == bad.word
}

func (e *engine) poisonAt(task task, position int, word, seed uint32) *poison {
	w := e.process.world
	for _, bad := range w.poisons {
		switch spared := bad.onSpared; {
		case bad.word != word || bad.position != position || bad.stage != e.stage || bad.task != task || bad.seed != 0 && bad.seed != seed:
		case bad.late:
			e.damaged = true
		case spared != nil:
			bad.onSpared, bad.computed = nil, true
			spared(e.process)
		default:
			bad.strikes++
			e.unlucky = e.unlucky || e.runsMadeUpInput()
			w.reach(poisonFailsCall + situation(bad.effect))
			if task != computing {
				w.reach(poisonedTransfer)
			}
			if bad.computed {
				w.reach(poisonedRebuild)
			}
			return bad
		}
	}
	return nil
}

// transfer meets any poison among some positions that a state exports or imports.
func (s *state) transfer(task task, from, count int) error {
	e := s.engine
	if w := e.process.world; w.noExport {
		w.problem("%v moved a state, though its model has no export", e.process)
	}
	for position := from; position < from+count && len(e.process.world.poisons) > 0 && !e.job.hangs && !e.job.exits; position++ {
		if bad := e.poisonAt(task, position, s.words[position], s.seed); bad != nil {
			return e.succumb(bad.effect)
		}
	}
	return nil
}

// succumb ends a call that has met poison. Nobody sees the error of one that hangs or exits.
func (e *engine) succumb(effect effect) error {
	if effect == panics {
		panic(errPoison)
	}
	if effect == crashes {
		return model.ErrEngineCrashed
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
	w.exits++
	p.die(false)
	w.report(p, w.now, false)
	w.after(cmp.Or(w.restartTime, restartDelay), func() { w.replace(p) })
}
