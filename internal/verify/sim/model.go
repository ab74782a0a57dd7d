package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/model"
)

const (
	wordBytes  = 4
	vocabulary = 1 << 10
)

var errInjected = errors.New("an injected failure")

// engine is a model that costs no real time. A position's state is one word, a hash of the last
// one and the input, so any position that is skipped, repeated or mixed up changes every token.
type engine struct {
	damaged bool // by a late poison
	// unlucky means that a made-up input has met a poison, as one may that lies in the first token.
	unlucky bool

	process *process
	stage   int
	open    int // states of requests that are not closed
	madeUp  int // likewise, of canaries and probes
	device

	slowness  int           // times the usual cost
	stuckFor  time.Duration // added to the next call
	failsNext bool
	hangsNext bool
	broken    bool    // every call fails
	picky     bool    // every call fails, except for a first position
	flaky     float64 // the share of calls that fail
	panicky   bool    // it fails by a panic

	job usage
}

// device is how an engine differs from one that only computes. Its times pass with the CPU idle.
type device struct {
	callCost, exportCost, importCost time.Duration // of each, whatever its size
	exportPace                       time.Duration // of each position
	limits                           model.Limits
	overlaps                         bool // see model.Overlapping
	forkBlock                        int  // see model.Forking
	drafts                           int  // see model.Drafting
}

// usage is what one job has asked of the engine.
type usage struct {
	positions, copied, states int
	idle                      time.Duration
	hangs, exits              bool
}

type state struct {
	engine  *engine
	counter *int   // of open states
	last    uint32 // of words, or what stands before the first
	seed    uint32
	fields  model.Fields
	words   []uint32
	spoilt  bool
	joined  bool // it has imported positions that followed from other ones than it had
	// Its positions from firstDraft on are drafts. The words that it last lost began at truncatedAt.
	firstDraft, truncatedAt int
	truncated               []uint32
	draftedAs               *lease // the guest's name that its process had then, or nil
}

func mix(a, b uint32) uint32 { return uint32((uint64(a)<<32|uint64(b)+1)*0x9e3779b97f4a7c15>>29) ^ a }

// firstWord stands before a generation's first position.
func (s *setup) firstWord(seed uint32) uint32 {
	if s.stateIgnoresSampling {
		return 0
	}
	return seed
}

// compute returns a position's state and output.
func (s *setup) compute(last, input, seed uint32, stage int) (word, output uint32) {
	if s.inexact {
		return s.computeInexactly(last, input, seed, stage)
	}
	word = mix(last+uint32(stage), input)
	switch {
	case stage < s.stages-1:
		return word, mix(word, 1)
	case s.stateIgnoresSampling:
		return word, s.repeating(mix(mix(word, 1), seed), seed)
	}
	return word, s.repeating(mix(word, 1), seed)
}

// Whimsy changes only the low bits of an inexact model's words and tokens. The high ones follow from the
// history alone, and so show a token that rests on another.
const looseWordBits, looseTokenBits = 16, 5

func (s *setup) computeInexactly(last, input, seed uint32, stage int) (word, output uint32) {
	firm := input
	if stage > 0 {
		firm >>= looseWordBits
	}
	firm = mix(last>>looseWordBits+uint32(stage), firm) % (1 << (32 - looseWordBits))
	word = firm<<looseWordBits | mix(last, input)%(1<<looseWordBits)
	if stage < s.stages-1 {
		return word, word
	}
	return word, (mix(firm, seed)<<looseTokenBits | mix(word, 1)%(1<<looseTokenBits)) % vocabulary
}

// succession is the firm bits of two words, of which an inexact or checked model has computed the second from the first.
// A real state depends on all its positions, but this one only on its last word, so an import would hide what came before.
type succession [2]uint32

func successionOf(last, word uint32) succession {
	return succession{last >> looseWordBits, word >> looseWordBits}
}

// mayFollow reports whether an inexact model can give a token after a history.
func (s *setup) mayFollow(history []model.Token, seed uint32, token model.Token) bool {
	return s.newOracle(history, seed).next>>looseTokenBits == token>>looseTokenBits
}

// noteOf is what the last stage returns with the token after a position. Some tokens have nothing.
func (s *setup) noteOf(fields model.Fields, position int, token model.Token) string {
	if !s.notes || fields == "" || token%8 == 0 {
		return ""
	}
	return fmt.Sprint(fields, position, token)
}

// oracle runs one generation with no faults.
type oracle struct {
	setup *setup
	seed  uint32
	words []uint32    // by stage, of the last position
	next  model.Token // what follows that position
}

func (s *setup) newOracle(prompt []model.Token, seed uint32) oracle {
	o := oracle{setup: s, seed: seed, words: make([]uint32, s.stages)}
	for stage := range o.words {
		o.words[stage] = s.firstWord(seed)
	}
	for _, token := range prompt {
		o.feed(token)
	}
	return o
}

func (o *oracle) feed(x uint32) {
	for stage, last := range o.words {
		o.words[stage], x = o.setup.compute(last, x, o.seed, stage)
	}
	o.next = x
}

// reference returns the tokens of a run with no faults.
func (s *setup) reference(prompt []model.Token, count int, seed uint32) []model.Token {
	o := s.newOracle(prompt, seed)
	tokens := make([]model.Token, count)
	for i := range tokens {
		tokens[i] = o.next
		o.feed(o.next)
	}
	return tokens
}

func (e *engine) runsMadeUpInput() bool {
	job := e.process.job
	return job == nil || job.Empty() || job.Vetting()
}

func (e *engine) NewState(sampling model.Sampling) model.State {
	counter := &e.open
	if e.runsMadeUpInput() {
		counter = &e.madeUp
	}
	if *counter++; e.madeUp > 2 {
		e.process.world.problem("%v has left the state of a canary or a probe open", e.process)
	}
	e.job.states++
	seed := uint32(sampling.Seed)
	if w := e.process.world; counter == &e.open && !w.requested[seed] {
		w.problem("%v opened a state with a sampling that no request has", e.process)
	}
	return &state{engine: e, counter: counter, seed: seed, fields: sampling.Fields, last: e.process.world.firstWord(seed)}
}

// ForkBlock implements model.Forking.
func (e *engine) ForkBlock() int { return e.forkBlock }

// Fork implements model.Forking. It copies the words, which are far fewer bytes than the positions stand for.
func (e *engine) Fork(source model.State, count int, sampling model.Sampling) (model.State, error) {
	w := e.process.world
	from, _ := source.(*state)
	switch {
	case from.spoilt && e.process.overlapped(), e.broken, e.flaky > 0 && w.chance(e.flaky):
		return nil, errInjected
	case from.engine == nil || from.spoilt || count > len(from.words) || count%e.forkBlock != 0:
		w.problem("%v forked %d positions of a state that has %d, or is closed or spoilt", e.process, count, len(from.words))
		return nil, errInjected
	}
	w.counts.forks++
	e.open++
	e.job.states++
	words := slices.Clone(from.words[:count])
	return &state{engine: e, counter: &e.open, seed: uint32(sampling.Seed), fields: sampling.Fields, last: words[count-1], words: words, joined: from.joined}, nil
}

// Limits implements model.Limited.
func (e *engine) Limits() model.Limits { return e.limits }

// Run spoils every state that a failed call may, so that any later use of one gives wrong tokens.
func (e *engine) Run(batch []model.Step) error {
	spoilt := batch
	defer func() { // also after a panic
		for i := range spoilt {
			s, _ := spoilt[i].State.(*state)
			s.spoil()
		}
	}()
	err := e.run(batch)
	if blamed, ok := errors.AsType[*model.StepError](err); ok {
		spoilt = batch[blamed.Index:][:1]
	} else if err == nil {
		spoilt = nil
	}
	return err
}

func (s *state) spoil() {
	s.last, s.spoilt = ^s.last, true
	for i := range s.words {
		s.words[i] = ^s.words[i]
	}
}

func (e *engine) run(batch []model.Step) error {
	w := e.process.world
	e.job.idle += e.callCost
	e.checkLimits(batch)
	if e.hangsNext {
		return e.succumb(hangs)
	}
	if e.damaged {
		return e.succumb(exits)
	}
	if e.failsNext || e.broken || e.picky && batch[0].Position+batch[0].Count > 1 || e.flaky > 0 && w.chance(e.flaky) {
		return e.fail(batch)
	}
	var blame error
	for i := range batch {
		bad := e.step(&batch[i])
		switch {
		case bad == nil:
		case bad.effect == blamesStep && blame == nil:
			blame = &model.StepError{Index: i, Err: errPoison}
		default: // a StepError cannot name two steps
			return e.succumb(bad.effect)
		}
	}
	return blame
}

func (e *engine) fail(batch []model.Step) error {
	w := e.process.world
	switch {
	case e.broken:
		w.reach(brokenCall)
	case e.flaky > 0:
		w.reach(flakyCall)
	}
	for i := range batch {
		s, _ := batch[i].State.(*state)
		w.failedCalls[s.seed]++
	}
	e.failsNext = false
	if e.panicky {
		panic(errInjected)
	}
	return errInjected
}

func (e *engine) checkLimits(batch []model.Step) {
	if e.limits == (model.Limits{}) {
		return
	}
	positions := 0
	for i := range batch {
		positions += batch[i].Count
	}
	if e.limits.Steps > 0 && len(batch) > e.limits.Steps || e.limits.Positions > 0 && positions > e.limits.Positions {
		e.process.world.problem("%v ran %d steps of %d positions, over its limits %+v", e.process, len(batch), positions, e.limits)
	}
}

// step computes a step's positions, up to any that is poisoned.
func (e *engine) step(step *model.Step) *poison {
	w := e.process.world
	s, _ := step.State.(*state)
	if s.engine == nil || step.Position != len(s.words) || step.Count < 1 {
		w.problem("%v ran %d positions from %d on a state that has %d, or is closed", e.process, step.Count, step.Position, len(s.words))
		return nil
	}
	inBytes, outBytes := w.spec.InBytes(e.stage), w.spec.OutBytes(e.stage)
	clear(step.Out)
	for i := range step.Count {
		input, slip := binary.LittleEndian.Uint32(step.In[i*inBytes:]), e.slip(s.seed)
		if w.garbage != nil && input == notANumber {
			return w.garbage
		}
		last := s.last + slip
		switch {
		case s.joined:
			last = ^last
		case w.whimsy == 0 || !w.chance(w.whimsy):
		case w.inexact:
			last ^= w.random.Uint32N(1 << looseWordBits)
		default:
			last += w.random.Uint32()
		}
		word, output := w.compute(last, input, s.seed, e.stage)
		if w.garbage != nil && slip != 0 {
			output = notANumber
		}
		if bad := e.poisonAt(computing, step.Position+i, word, s.seed); bad != nil {
			return bad
		}
		if w.inexact || w.checked {
			w.successions[successionOf(s.last, word)] = true
		}
		s.last, s.words = word, append(s.words, word)
		binary.LittleEndian.PutUint32(step.Out[i*outBytes:], output)
		if w.notes && s.fields != "" && e.stage == w.stages-1 && step.Position+i >= step.PromptLength-1 {
			step.SetNote(i, []byte(w.noteOf(s.fields, step.Position+i, output)))
		}
		e.job.positions++
	}
	s.noteDrafts(step)
	return nil
}

// elapsed returns the simulated time of the job that has just run: computing, and then idle.
func (e *engine) elapsed() (busy, idle time.Duration) {
	w := e.process.world
	busy = w.cost * time.Duration(e.job.positions)
	if e.process.host == nil {
		busy += w.cost * time.Duration(e.job.copied) / 16
	} else {
		busy += w.costs.ofBytes(e.job.copied*w.spec.StateBytes) + w.costs.newState*time.Duration(e.job.states)
	}
	idle = e.job.idle + e.stuckFor
	e.stuckFor = 0
	return busy * time.Duration(max(e.slowness, 1)), idle
}

func (s *state) Export(dst []byte, from, count int) {
	if p := s.engine.process; s.spoilt && p.overlapped() {
		panic(errInjected) // the call that spoilt it has yet to return
	} else if s.spoilt {
		s.engine.process.world.problem("%v exported a state that a failed call has spoilt", s.engine.process)
	}
	size := len(dst) / count
	clear(dst)
	for i, word := range s.words[from : from+count] {
		binary.LittleEndian.PutUint32(dst[i*size:], word)
	}
	s.engine.job.copied += count
	s.engine.job.idle += s.engine.exportCost + time.Duration(count)*s.engine.exportPace
	if job, err := &s.engine.job, s.transfer(exporting, from, count); err != nil && !job.hangs && !job.exits {
		panic(err) // an export has no other way to fail
	}
}

func (s *state) Import(src []byte, count int) error {
	size := len(src) / max(count, 1)
	w := s.engine.process.world
	for i := range count {
		word := binary.LittleEndian.Uint32(src[i*size:])
		s.joined = s.joined || (w.inexact || w.checked) && !w.successions[successionOf(s.last, word)]
		s.last, s.words = word, append(s.words, word)
	}
	s.engine.job.copied += count
	s.engine.job.idle += s.engine.importCost
	return s.transfer(importing, len(s.words)-count, count)
}

// Close leaves the state such that any further use panics or is reported.
func (s *state) Close() {
	*s.counter--
	s.engine, s.words = nil, nil
}
