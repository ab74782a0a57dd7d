package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

const (
	// runLimit is far more than any client needs to get its ending.
	runLimit = 10 * time.Minute
	// crawlLimit is for a network whose round trips may outlast a lease, or that loses a frame in twelve. Most
	// proofs then come too late, or connections break, so a window of one position moves only every few seconds.
	crawlLimit = 6 * runLimit
	// freeLimit is how soon state must be freed once nobody wants it.
	freeLimit = 10 * time.Second
	// resultsLimit is how long a stage may keep an ended stream's results.
	resultsLimit = 38 * time.Second
	// absenceLimit is how long a stage may keep results for a gateway that it does not hear.
	absenceLimit = 32 * time.Second
	// cacheMoveLimit is how long a draining stage may try to reach the heir of its stored turns.
	cacheMoveLimit = 11 * time.Second
	// settleLimit is how much longer than a dozen frames' time a new gateway may take to hear from all stages.
	settleLimit = 50 * time.Millisecond
	// hangLimit is how soon a stage whose engine hangs must exit, though its calls may have been slowed.
	hangLimit = 5 * time.Minute
	// maxCasualties is how many processes a poisonous request may cost.
	maxCasualties = 8
)

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	Mode string
	// Report is the checker's verdict, and Problems are what the simulator itself saw go wrong.
	Report   audit.Report
	Problems []string
	// Digest stands for the whole record.
	Digest uint64
	Events int
	// Replayed is as in owner.Counts, for all gateways.
	Replayed int

	reached    situations
	forks      int
	keptDrafts int
}

// OK reports whether all went well.
func (r *Result) OK() bool { return r.Report.OK() && len(r.Problems) == 0 }

func (r *Result) String() string {
	replay := fmt.Sprint("make sim SEED=", r.Seed)
	if r.Mode != modeOf(r.Seed).name {
		replay += " MODE='" + r.Mode + "'"
	}
	return fmt.Sprintf("seed %d (%s)\n%s\n%v\nreplay: %s", r.Seed, r.Mode, strings.Join(r.Problems, "\n"), r.Report, replay)
}

// Run simulates the cluster, the load and the faults that a seed stands for. If trace is not nil,
// every message and fault is written to it.
func Run(seed uint64, trace io.Writer) Result {
	return runMode(modeOf(seed), seed, trace)
}

func modeOf(seed uint64) *mode { return &modes[seed%uint64(len(modes))] }

func runMode(m *mode, seed uint64, trace io.Writer) (result Result) {
	random := rand.New(rand.NewPCG(seed, 0xba707))
	s := drawSetup(random, m)
	crowd := stretch(&s, rand.New(rand.NewPCG(seed, 2)))
	if m.stores {
		shortenMemory(&s, random)
	}
	if rand.New(rand.NewPCG(seed, 3)).IntN(4) == 0 {
		widen(&s)
	}
	if r := rand.New(rand.NewPCG(seed, 44)); s.memory != plenty && r.IntN(3) == 0 { // a nearly full disk
		s.diskRoom = 1 + r.Int64N(s.memory)
	}
	if r := rand.New(rand.NewPCG(seed, 45)); m.stores && r.IntN(4) == 0 { // a disk that answers, but slowly
		s.readTime = between(r, 20*time.Millisecond, time.Second)
	}
	s.device.overlaps = rand.New(rand.NewPCG(seed, 49)).IntN(3) == 0
	if m.crowds {
		s.device.forkBlock, s.keepTurns = 1, max(s.keepTurns, time.Second)
		s.memory = min(3*s.memory, plenty) // it has three times the requests, which may all skip admission
	}
	s.notes = rand.New(rand.NewPCG(seed, 24)).IntN(3) == 0
	if m.meddles && random.IntN(4) == 0 {
		s.device.limits = model.Limits{Steps: 2, Positions: 20}
	}
	if m.poisons { // its position has to be known, and reached
		s.whimsy, s.endOfText = 0, nil
	}
	s.inexact = s.whimsy > 0 && rand.New(rand.NewPCG(seed, 46)).IntN(2) == 0
	if m.forks {
		s.whimsy, s.inexact, s.gateways, s.standby, s.endOfText = oneOf(random, 0.1, 1), true, 2, placement.Always, nil
	}
	if seed/uint64(len(modes))%4 == 3 { // a quarter of each mode's seeds
		s.hosts, s.regroups = 4, rand.New(rand.NewPCG(seed, 77)).IntN(2) == 0
		if s.regroups {
			s.cores = s.stages
		}
	}
	if m.flaws {
		s.whimsy, s.inexact, s.endOfText, s.hosts, s.ownHosts, s.memory = 0, false, nil, 0, true, plenty
	}
	if m.juries {
		s.gateways, s.stepDelay, s.endOfText, s.memory = oneOf(random, 1, 2, 3, 3, 4, 5, 7), 30*time.Millisecond, nil, plenty
	}
	if m.drafts {
		allowDrafts(&s, rand.New(rand.NewPCG(seed, 67)))
	}
	s.checked = m.flaws || s.whimsy == 0 && rand.New(rand.NewPCG(seed, 47)).IntN(4) > 0
	long := !m.stores && rand.New(rand.NewPCG(seed, 4)).IntN(longRunEvery) == 0
	if long {
		lengthen(&s)
	}
	if m.divided {
		divide(&s, rand.New(rand.NewPCG(seed, 48)))
	}
	if m.tiered { // batch work may wait for as much longer, and most events are ticks
		s.eventLimit = maxEvents * max(s.replicas/3, 1) * int(crawlLimit/runLimit)
	}
	s.allFaults, s.oneFault = true, m.stagesOnly && m.maxFaults == 1
	w := newWorld(s, random, trace)
	w.say("%s: %+v", m.name, s)
	defer func() {
		if cause := recover(); cause != nil {
			w.problem("panic: %v\n%s", cause, debug.Stack())
		}
		result.Seed, result.Mode, result.Problems, result.Digest, result.Events = seed, m.name, w.problems, w.digest, w.events
		result.keptDrafts = w.keptDrafts()
		result.reached, result.forks, result.Replayed = w.reached, w.counts.forks, w.replayed()
	}()
	w.warmUp()
	if m.juries {
		w.seatJuries()
	}
	if long {
		w.streamCalmly()
	}
	w.patient, w.tiered, w.ticketed = m.patient, m.tiered, m.ticketed
	w.drawClients(m, crowd)
	if m.stores && crowd == 0 && rand.New(rand.NewPCG(seed, 47)).IntN(2) == 0 {
		w.skipAdmission()
	}
	n := newNemesis(w, m)
	w.awaitClients()
	n.leftSlow = slices.ContainsFunc(w.processes, func(p *process) bool { return p.holder != nil && p.engine.slowness > 0 })
	n.healAll()
	w.awaitHungStages()
	w.awaitZeroState()
	if long {
		w.restAndServe()
	}
	w.reportLapses()
	result.Report = w.checker.Finish(w.now)
	w.judgeEndings(m, n)
	n.judgeLosses(&result.Report)
	return result
}

func (w *world) replayed() (tokens int) {
	for _, p := range w.processes {
		if p.owner != nil {
			tokens += int(p.owner.Counts().Replayed)
		}
	}
	return tokens
}

// judgeLosses holds the causes in the record to what really happened.
func (n *nemesis) judgeLosses(r *audit.Report) {
	w, m := n.world, n.mode
	if n.harmed || w.exits > 0 || m.poisons || m.flaws || m.meddles || w.whimsy > 0 && !w.inexact {
		return
	}
	// A stream that is not resumable leaves nothing, and short memory need not keep the results of a completed one.
	excused := w.memory < plenty || slices.ContainsFunc(w.clients, func(c *client) bool { return !c.request.Resumable && len(c.generations) > 1 })
	if r.RedoneSteps > r.AbandonedSteps || r.RedoneSteps > 0 && !excused {
		w.problem("%d steps were redone, though nothing died, paused, failed or was cut off", r.RedoneSteps)
	}
	lost := n.lostWork > 0 || r.LostPositions > n.haltedPositions
	// The only failover allowed is of a bind that crossed the goodbye of an empty holder.
	if m.gentle && lost && w.memory == plenty {
		w.problem("with no fault, %d bindings and %d positions were lost", n.lostWork, r.LostPositions)
	}
}

const plenty = 1 << 30

func drawSetup(random *rand.Rand, m *mode) setup {
	s := setup{
		stages: oneOf(random, 1, 2, 2, 3, 3, 4), replicas: max(oneOf(random, 1, 2, 2, 3, 3), m.replicas), gateways: oneOf(random, 1, 2),
		standby: oneOf(random, placement.ByBudget, placement.Always, placement.Never),
		window:  oneOf(random, 1, 32, holder.DefaultWindow), memory: plenty,
		permit:    oneOf(random, steer.DefaultPermit, steer.DefaultPermit, 2*steer.DefaultPermit),
		stepDelay: oneOf(random, 0, 8*time.Millisecond, 30*time.Millisecond, 30*time.Millisecond),
		cost:      between(random, 50*time.Microsecond, 5*time.Millisecond),
		latency:   between(random, 200*time.Microsecond, 20*time.Millisecond),
		vouches:   random.IntN(4) > 0,
		disks:     random.IntN(4) > 0, keepTurns: oneOf(random, 0, time.Second, time.Minute, time.Minute), stateIgnoresSampling: random.IntN(2) == 0,
	}
	if random.IntN(8) == 0 {
		spec := model.Spec{Stages: s.stages, ActivationBytes: wordBytes, StateBytes: wordBytes}
		s.memory = wire.Reservation(spec, 0, 40) * int64(2+random.IntN(3))
	}
	if random.IntN(6) == 0 && !m.covered {
		s.whimsy = oneOf(random, 0.01, 0.1, 1)
	}
	if m.poisons {
		s.longestCall = oneOf(random, 0, 2*time.Second)
	}
	return s
}

// stretch takes a few runs to a size that is costly to simulate, and that alone reaches some code.
// It returns a number of extra clients.
func stretch(s *setup, random *rand.Rand) (crowd int) {
	switch n := random.IntN(256); {
	case n < 2: // enough bytes to congest a link
		s.padding, s.window, s.memory = 16<<10, 4*holder.DefaultWindow, plenty
	case n < 6: // enough generations to rebalance, and to limit copies, on more replicas than one gateway uses
		s.replicas, s.cost = oneOf(random, s.replicas, s.replicas, 10), s.cost/8
		return 20 + random.IntN(40)
	case n < 32:
		for token := range model.Token(vocabulary / 32) {
			s.endOfText = append(s.endOfText, token)
		}
	}
	return 0
}

// widen makes activations outweigh the state, so that stages keep only the ends of their logs.
func widen(s *setup) {
	if s.padding > 0 {
		return
	}
	before := model.Spec{Stages: 2, ActivationBytes: wordBytes, StateBytes: max(s.stateBytes, wordBytes)}
	after := before
	after.ActivationBytes = 2 * max(before.StateBytes, 128)
	s.activationBytes = after.ActivationBytes
	if s.memory != plenty { // it holds as many positions
		perPosition := wire.PositionBytes(before, 0)
		s.memory = wire.Reservation(after, 0, int((s.memory-wire.Reservation(before, 0, 0))/perPosition))
	}
}

// shortestRamble is a longer answer than a new gateway expects, so that it admits more than fits.
const shortestRamble = 300

// shortenMemory leaves a stage room for one or two of the longest generations.
func shortenMemory(s *setup, random *rand.Rand) {
	s.stages, s.stateBytes, s.padding, s.keepTurns = min(s.stages, 3), 256, 0, time.Minute
	spec := model.Spec{Stages: s.stages, ActivationBytes: wordBytes, StateBytes: s.stateBytes}
	s.memory = wire.Reservation(spec, 0, oneOf(random, 300, 700, 700, 1000))
}

func (w *world) drawClients(m *mode, crowd int) {
	random := w.random
	chats, rambles := m.stores || w.chance(0.2), m.stores && crowd == 0 && w.chance(0.3)
	if m.crowds {
		w.drawPrefixCrowd()
	}
	for i := range 1 + random.IntN(4) + crowd {
		prompt, tokens, turns := 1+random.IntN(oneOf(random, 3, 20, 20, 200)), 1+random.IntN(24), 0
		switch {
		case m.drafts && !rambles && !chats:
			tokens = 10 + random.IntN(70)
		case rambles:
			tokens = shortestRamble + random.IntN(150)
		case m.forks:
			prompt, tokens, turns = 31+random.IntN(30), 40+random.IntN(100), random.IntN(2)
		case m.juries:
			tokens = 40 + random.IntN(100)
		case m.flaws:
			prompt, tokens, turns = 50+random.IntN(100), 40+random.IntN(100), random.IntN(3)
		case chats && i < 4:
			prompt, turns = 50+random.IntN(100), 1+random.IntN(2)
		}
		delay := w.upTo(w.upTo(time.Second))
		c := w.newClient(delay, prompt, tokens)
		c.request.Resumable, c.turnsLeft = i%3 != 2 && !m.patient, turns
		if turns > 0 && w.chance(0.6) {
			c.addTwin(delay + w.upTo(time.Duration(prompt)*w.cost+time.Duration(tokens*w.stages)*(w.stepDelay+w.latency)))
		}
	}
	if m.poisons {
		w.drawPoison()
	}
	if m.flaws {
		w.drawFlaw()
	}
	if chats || w.memory < plenty {
		w.watchStores()
	}
}

// awaitHungStages runs until each stage whose engine hangs has noticed, and exited.
func (w *world) awaitHungStages() {
	for _, p := range w.processes {
		p.engine.hangsNext, p.engine.stuckFor = false, 0
	}
	if !w.runUntil(hangLimit, func() bool { return !slices.ContainsFunc(w.processes, (*process).hung) }) {
		w.problem("a stage still runs, %v after its engine hung", hangLimit)
	}
}

func (p *process) hung() bool {
	return !p.dead && (p.working && p.engine.job.hangs || p.side.usage.hangs)
}

// warmUp waits until every gateway knows every stage.
func (w *world) warmUp() {
	w.runFor(12 * w.latency)
	unsettled := func(p *process) bool { return p.owner != nil && !p.owner.Settled() }
	if !w.runUntil(settleLimit, func() bool { return !slices.ContainsFunc(w.processes, unsettled) }) {
		w.problem("a gateway has not heard from every stage, %v after it could have", settleLimit)
	}
}

// awaitClients runs until every client has its ending. A client gives up on a gateway that has
// stayed frozen, as its read timeout would make it.
func (w *world) awaitClients() {
	for began := w.now; w.now-began < w.patience() && w.events < w.eventLimit; {
		if w.runUntil(3*time.Second, func() bool { return !slices.ContainsFunc(w.clients, func(c *client) bool { return !c.done }) }) {
			return
		}
		for _, c := range w.clients {
			if c.stream != nil && c.stream.gateway.paused && !w.patient {
				c.resume()
			}
		}
	}
	w.problem("a client never got its ending")
}

func (w *world) patience() time.Duration {
	if 2*w.network.lag > w.lease || w.network.noise > 0 || w.tiered {
		return crawlLimit
	}
	return runLimit
}

// awaitZeroState runs until no live process holds anything for a generation.
func (w *world) awaitZeroState() {
	// A call of a slowed model may outlast the limit, and the state that it uses cannot go before it ends.
	freeBy := map[*process]clock.Time{}
	for _, p := range w.processes {
		if endsAt := max(p.callEndsAt, p.side.endsAt); endsAt > w.now+freeLimit {
			freeBy[p] = endsAt + 10*time.Millisecond
		}
	}
	holds := func(p *process) bool {
		switch {
		case p.dead:
			return false
		case p.owner != nil:
			return p.owner.Live()+p.owner.Relay.Live() > 0
		}
		if w.now < freeBy[p] { // what the call uses may stay, but for no generation
			stats := p.holder.Stats()
			return stats.Live+stats.Spares > 0
		}
		return !p.holder.Empty() && !p.movesCache() || p.engine.open > 0
	}
	w.runUntil(freeLimit, func() bool { return !slices.ContainsFunc(w.processes, holds) })
	if slices.ContainsFunc(w.processes, (*process).hung) { // on an input that was on its way when the last client left
		w.awaitHungStages()
	}
	for _, p := range w.processes {
		switch {
		case p.dead:
		case holds(p):
			w.problem("%v still holds state, %v after the last client left", p, freeLimit)
		case p.owner != nil:
			if slices.ContainsFunc(p.owner.Holders(), func(h steer.HolderView) bool { return h.Bound != 0 }) {
				w.problem("%v still counts bindings: %+v", p, p.owner.Holders())
			}
		default:
			if s := p.holder.Stats(); s.Live != 0 || s.Spares != 0 || s.ReservedBytes != 0 {
				w.problem("%v is empty and its gauges are not zero: %+v", p, s)
			}
		}
	}
	for _, p := range w.processes {
		if by := freeBy[p]; by > 0 && !w.runUntil(by-w.now, func() bool { return p.dead || p.engine.open == 0 && (p.holder.Empty() || p.movesCache()) }) {
			w.problem("%v still holds state after its model's last call", p)
		}
	}
	keepsResults := func(p *process) bool { return !p.dead && p.holder != nil && p.holder.Remnants() > 0 }
	freed := func() bool { return !slices.ContainsFunc(w.processes, keepsResults) }
	// A stage counts from when it hears of a stream's end, which may have been held up by the last fault.
	if !w.runUntil(resultsLimit, freed) && !w.runUntil(w.droppedAt+resultsLimit-w.now, freed) {
		w.problem("a stage still keeps a stream's results, %v after its state", resultsLimit)
	}
	awaitsGateway := func(p *process) bool { return !p.dead && p.holder != nil && p.holder.Unattended() > 0 }
	if !w.runUntil(absenceLimit, func() bool { return !slices.ContainsFunc(w.processes, awaitsGateway) }) {
		w.problem("a stage still keeps results for a lost gateway, %v after their state", absenceLimit)
	}
	for _, p := range w.processes {
		if p.dead || p.holder == nil {
			continue
		}
		if !p.holder.Empty() || p.holder.Remnants()+p.holder.Unattended() > 0 {
			continue
		}
		if bytes := p.holder.ClaimedBytes(); bytes != 0 {
			w.problem("%v is empty, and %d bytes of its memory are still claimed", p, bytes)
		}
		if p.holder.ResultBytes() != 0 {
			w.problem("%v keeps no results, and counts %d bytes of them", p, p.holder.ResultBytes())
		}
	}
	if !w.runUntil(cacheMoveLimit, func() bool { return !slices.ContainsFunc(w.processes, (*process).movesCache) }) {
		w.problem("a draining stage still hands its stored turns on, after %v", cacheMoveLimit)
	}
}

// movesCache reports whether all that a draining stage has left is stored turns, on their way to a peer.
func (p *process) movesCache() bool {
	if p.dead || !p.draining || p.holder.Empty() {
		return false
	}
	stats := p.holder.Stats()
	return stats.Live+stats.Spares+p.engine.open == 0
}

// judgeEndings finds generations that failed though nothing forced them to.
func (w *world) judgeEndings(m *mode, n *nemesis) {
	poisoned, outbreaks := 0, 0
	for _, c := range w.clients {
		if c.poisoned() {
			poisoned, outbreaks = poisoned+1, outbreaks+c.cellsReached()
		}
	}
	for _, c := range w.clients {
		switch {
		case c.sentAway && (m.gentle || m.stagesOnly): // two resumes at once cut each other
			w.problem("client %d was sent away, though its gateway reached a whole route", c.number)
		case c.err == nil, c.refused, errors.Is(c.err, owner.ErrCancelled):
		case errors.Is(c.err, owner.ErrStalled) && (m.mayStall || c.diverged && n.leftSlow):
		case errors.Is(c.err, owner.ErrStalled) && (n.injected > 1 || poisoned > 1 || c.doomed()) && w.heldUpByEngines(c):
		case errors.Is(c.err, owner.ErrStalled) && len(c.generations) > 0 && slices.Contains(n.withheld, c.generations[len(c.generations)-1]):
		case errors.Is(c.err, owner.ErrDiverged) && w.whimsy > 0 && !w.inexact:
		case errors.Is(c.err, owner.ErrDiverged) && w.servedWrongly(c):
		// Poison that has failed on only one machine is not named.
		case (errors.Is(c.err, owner.ErrPoisonous) || errors.Is(c.err, owner.ErrModel)) && c.doomed():
		default:
			w.problem("client %d failed needlessly: %v", c.number, c.err)
		}
	}
	if m.poisons && w.exits-w.lostToChecks() > w.casualtyLimit()*outbreaks {
		w.problem("%d poisonous requests cost %d processes", poisoned, w.exits)
	}
}
