package sim

import (
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// mode is a kind of run: which faults it has, and so what it may demand.
type mode struct {
	name      string
	faults    []namedFault
	maxFaults int
	replicas  int // at least
	// gentle: nothing fails, so no state may be lost and no step redone.
	gentle bool
	// covered: each fault leaves a healthy peer, so the 5 s promise applies.
	covered bool
	// healing is the share of faults that are undone before the clients are done.
	healing float64
	// mayStall: what stays may leave no route, so generations may fail, but must still end.
	mayStall bool
	// stagesOnly: gateways are spared.
	stagesOnly bool
	// poisons: one request cannot be computed.
	poisons bool
	// meddles: gateways and stages act at random from the start.
	meddles bool
	// stores: there are conversations, and memory is short.
	stores bool
	// crowds: many requests begin alike.
	crowds bool
	// drafts: engines take them, and replies can be guessed.
	drafts bool
	// patient: clients cannot resume, and so wait for a gateway that is away.
	patient bool
	// forks: the model is inexact, and streams are long enough to go different ways.
	forks bool
	// flaws: one machine computes wrongly, and streams are long enough to outlast a check.
	flaws bool
	// juries: there are up to seven gateways, and streams are long enough to outlast leases.
	juries bool
	// divided: the fleet is a few tiny cells.
	divided bool
	// tiered: requests are of every tier.
	tiered bool
	// ticketed: clients that have no cursor yet retry with a ticket, and most name their cell.
	ticketed bool
}

type namedFault struct {
	name string
	do   fault
}

var (
	gatewayDrain = namedFault{"drain of a gateway", drainGateway}
	zoneLoss     = namedFault{"loss of a zone", loseZone}

	planned = []namedFault{
		{"drain", drain}, {"drain that times out", drainBriefly}, {"move", move}, {"move", move},
		{"join", join}, {"cancel", cancel}, {"resume", resume}, gatewayDrain,
	}
	losses   = []namedFault{{"loss of a stage", loseStage}, {"loss of a stage", loseStage}, {"loss of a replica", loseReplica}, zoneLoss}
	ailments = []namedFault{
		{"cut", cutOff}, {"cut", cutOff}, {"cut", cutOff}, {"isolation", isolate}, {"cut from the directory", loseDirectory},
		{"slow model", slowModel}, {"stuck model", stuckModel},
	}
	badEngines = []namedFault{
		{"broken model", breakModel}, {"broken replica", breakReplica}, {"flaky model", flakyModel}, {"hung model", hangModel},
	}
	badDisks = []namedFault{{"full disk", fillDisk}, {"damaging disk", damageDisk}, {"slow disk", slowDisk}}
	meddling = []namedFault{{"meddling", meddle}}
	storm    = slices.Concat([]namedFault{
		{"kill", kill}, {"kill", kill}, {"kill", kill}, {"power cut", powerCut}, {"pause", pause}, {"pause", pause}, {"pause", pause},
		{"cut", cutOff}, {"cut", cutOff}, {"cut", cutOff}, {"cut", cutOff}, {"isolation", isolate}, {"reset", resetAnyhow},
		{"noise", noise}, {"noise", noise}, {"lag", lag}, {"cut from the directory", loseDirectory}, {"stale view", staleView},
		{"outage", outage}, {"wipe", wipe}, {"split", split}, {"slow model", slowModel}, {"stuck model", stuckModel}, {"model failure", failModel},
	}, planned, badEngines, badDisks, meddling)
	storeFaults = slices.Concat(badDisks, badDisks, meddling, []namedFault{
		{"kill", kill}, {"kill", kill}, {"pause", pause}, {"drain", drain}, {"move", move}, {"cancel", cancel}, {"resume", resume}, gatewayDrain,
	})

	// harmless faults let no step run twice.
	harmless = slices.Concat(planned, badDisks, []namedFault{{"slow model", slowModel}, {"stuck model", stuckModel}})

	stormMode = mode{name: "storm", faults: storm, maxFaults: 8, healing: 1}
	modes     = []mode{
		stormMode, stormMode, stormMode, stormMode,
		{name: "one bad stage", faults: ailments, maxFaults: 1, replicas: 2, stagesOnly: true},
		{name: "unhealed", faults: storm, maxFaults: 5, healing: 0.3, mayStall: true},
		{name: "planned", faults: planned, maxFaults: 5, healing: 1, gentle: true, replicas: 2},
		{name: "one loss", faults: losses, maxFaults: 1, covered: true, replicas: 2, stagesOnly: true},
		{name: "one bad engine", faults: badEngines, maxFaults: 1, replicas: 2, stagesOnly: true},
		{name: "poison", faults: []namedFault{{"join", join}, {"cancel", cancel}, {"resume", resume}}, maxFaults: 1, replicas: 2, stagesOnly: true, poisons: true},
		{name: "stores", faults: storeFaults, maxFaults: 5, healing: 1, stores: true},
		{name: "meddling", faults: storm, maxFaults: 3, healing: 1, meddles: true},
	}
)

// survivorsHaveRoom reports whether the accepted work fits all replicas but one, as the 5 s promise assumes.
func (w *world) survivorsHaveRoom() bool {
	var needed int64
	for _, c := range w.clients {
		if c.stream != nil {
			needed += wire.Reservation(w.spec, 0, len(c.request.Prompt)+c.request.MaxTokens) + c.request.Extras().At(w.spec, w.stages-1)
		}
	}
	return needed <= int64(w.replicas-1)*w.memory
}

func loseStage(w *world, p *process) func() {
	if w.chance(0.4) {
		return w.freeze(p, w.anyPoint(), w.survivorsHaveRoom())
	}
	return w.crash(p, w.anyPoint(), w.chance(0.3), w.survivorsHaveRoom())
}

func loseReplica(w *world, victim *process) func() {
	silent := w.chance(0.5)
	for _, p := range w.processes {
		if p.holder != nil && p.info.Replica == victim.info.Replica {
			w.crash(p, betweenTurns, silent, w.survivorsHaveRoom())
		}
	}
	return nil
}

// loseZone has a third of the replicas die, go silent, freeze or be cut off together.
func loseZone(w *world, victim *process) func() {
	zone, covered := w.zoneOf(victim), w.survivorsHaveRoom()
	switch how := w.random.IntN(4); how {
	case 0, 1:
		forAll(zone, func(p *process) func() { return w.crash(p, betweenTurns, how == 1, covered) })
		return nil
	case 2:
		return forAll(zone, func(p *process) func() { return w.freeze(p, betweenTurns, covered) })
	}
	return w.cutZone(zone)
}

// zoneOf returns the stages of every third replica, a process's own among them.
func (w *world) zoneOf(member *process) []*process {
	return w.stagesWhere(func(p *process) bool { return p.info.Replica%3 == member.info.Replica%3 })
}

func (w *world) stagesWhere(fits func(*process) bool) []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return p.holder == nil || p.dead || !fits(p) })
}

// nemesis injects a run's faults. Races hide in repairs, which are short, so about half of its
// faults lie in wait for a sign of one and strike within a few round trips of it.
type nemesis struct {
	withheld []uint64 // the generations that ended while a stage withheld their result for good
	world    *world
	mode     *mode
	faults   []namedFault
	left     int
	ambush   bool
	undos    []func()
	// injected counts all faults.
	injected int
	// current and reached are the bindings that became current, and that their holder had.
	current map[uint64]bool
	reached map[uint64]*process
	// lostWork counts the bindings that were both, and were then given up as lost.
	lostWork int
	// produced is how far each binding got. haltedPositions were lost with a stage whose drain had timed out.
	produced        map[uint64]int
	haltedPositions int
	// harmed: a fault was not harmless.
	harmed bool
	// leftSlow: a slow stage was never healed, so a rebuild that diverged elsewhere may not finish in time.
	leftSlow bool
}

func newNemesis(w *world, m *mode) *nemesis {
	n := &nemesis{world: w, mode: m, faults: m.faults, left: 1 + w.random.IntN(m.maxFaults)}
	// Some runs use only a few kinds of fault, which makes a pile-up of those kinds far likelier.
	if w.chance(0.5) {
		n.faults = []namedFault{oneOf(w.random, m.faults...), oneOf(w.random, m.faults...), oneOf(w.random, m.faults...)}
	}
	w.watch = n.watch
	n.current, n.reached, n.produced = map[uint64]bool{}, map[uint64]*process{}, map[uint64]int{}
	w.after(w.upTo(600*time.Millisecond), n.strike)
	if m.meddles {
		n.undos = append(n.undos, meddle(w, nil))
	}
	return n
}

func (n *nemesis) watch(p *process, e *record.Event) {
	w := n.world
	if e.Kind == record.Ended && slices.ContainsFunc(w.processes, func(stage *process) bool { return stage.withholdsForGood(e.Generation) }) {
		n.withheld = append(n.withheld, e.Generation)
	}
	if n.mode.flaws {
		p.guilt.note(e.Generation)
	}
	switch {
	case !n.mode.gentle:
	case p.holder != nil:
		n.reached[e.Binding] = p
		if e.Kind == record.Produced {
			n.produced[e.Binding] = max(n.produced[e.Binding], e.From+e.Count)
		}
	case e.Kind == record.Current:
		n.current[e.Binding] = true
	case e.Kind == record.Lost && n.current[e.Binding] && n.reached[e.Binding] != nil:
		if n.reached[e.Binding].timedOutAt == 0 { // or else it may leave with no heir
			n.lostWork++
		} else {
			n.haltedPositions += n.produced[e.Binding]
		}
	}
	switch e.Kind {
	case record.Placed, record.Lost, record.Current, record.Rebuilt, record.Reused, record.Fenced:
		if n.ambush && w.chance(0.3) {
			n.ambush = false
			w.after(w.upTo(w.upTo(6*w.latency)), n.strike)
		}
	default:
	}
}

func (n *nemesis) strike() {
	w := n.world
	if n.left == 0 {
		return
	}
	n.left--
	if victim := n.victim(); victim != nil {
		n.inject(oneOf(w.random, n.faults...), victim)
	}
	if n.ambush = w.chance(0.5); !n.ambush {
		w.after(between(w.random, 100*time.Microsecond, 2*time.Second), n.strike)
	}
}

// victim prefers stages that have work.
func (n *nemesis) victim() *process {
	w := n.world
	if w.chance(0.75) {
		if p := w.pick(func(p *process) bool { return p.holder != nil && !p.holder.Empty() }); p != nil {
			return p
		}
	}
	return w.pick(func(p *process) bool { return p.holder != nil || !n.mode.stagesOnly })
}

func (n *nemesis) inject(f namedFault, victim *process) {
	w := n.world
	w.say("FAULT %s: %v", f.name, victim)
	n.harmed = n.harmed || !slices.ContainsFunc(harmless, func(other namedFault) bool { return other.name == f.name })
	n.injected++
	undo := f.do(w, victim)
	if undo == nil {
		return
	}
	lasts := &span{w.now, clock.Never}
	w.faults = append(w.faults, lasts)
	heal := sync.OnceFunc(func() {
		lasts.until = w.now
		w.say("HEAL %s: %v", f.name, victim)
		undo()
	})
	n.undos = append(n.undos, heal)
	if n.mode.healing == 1 || w.chance(n.mode.healing) {
		// Most last for about a permit or a lease, where the close calls are.
		w.after(oneOf(w.random, between(w.random, time.Millisecond, healTime), w.upTo(3*w.permit), w.upTo(4*time.Second)), heal)
	}
}

func (n *nemesis) healAll() {
	n.left = 0
	for _, heal := range n.undos {
		heal()
	}
}
