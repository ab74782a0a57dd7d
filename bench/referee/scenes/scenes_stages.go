package scenes

// The scenes in which stages are lost.

import (
	"referee/testbed"
	"slices"
	"time"
)

// losses takes away one thing at a time, so every promise applies throughout.
func losses(s *scene) {
	s.open(3)
	kill := func() { s.kill(covered, briefly, s.victim()) }
	freeze := func() { s.freeze(covered, pastLease, s.victim()) }
	drain := func() { s.restart(s.victim(), stageDrainLimit) }
	move := func() { s.move(s.victim(), stageDrainLimit) }
	s.shuffled(kill, kill, kill, freeze, freeze, freeze, drain, drain, move, move,
		func() { s.freeze(covered, 130*time.Millisecond, s.victim()) }, // about one permit
		func() { s.freeze(covered, lease, s.victim()) },
		func() { s.freeze(covered, tooLong, s.victim()) },
		func() { s.kill(covered, tooLong, s.victim()) },
		func() { s.moveFrozen(s.victim()) },
		func() { s.kill(covered, tooLong, s.replica(s.victim().replica)...) },
		func() { s.freeze(covered, tooLong, s.replica(s.victim().replica)...) },
		func() { s.kill(memberLost, briefly, s.member()) },
		func() { s.freeze(memberLost, pastLease, s.member()) },
		func() { s.kill(gatewayDead, briefly, pick(s, s.role(testbed.Gateway))) },
		func() {
			s.undone(s.begin("join", planned))
			s.addReplica(s.baton, 3)
			s.settle()
			time.Sleep(pastLease)
			s.retire(s.replica(3)...)
		})
	s.finish()
}

// restless moves every holder of a stage under a client that keeps resuming, and so never stays
// long at either gateway.
func restless(s *scene) {
	const output = 900 // lasts past both moves' limits
	s.prompts = []*prompt{newPrompt(s.random, s.model, 800, output)}
	s.deploy(s.baton, 2)
	s.load(2)
	r := plainRequest(s.prompts[0], output)
	r.Resumable, r.switchEvery = true, 20
	s.clients.Go(func() { s.pursue(s.loadContext, r, 0) })
	s.rest()
	for _, n := range s.holders(s.random.IntN(stages)) {
		s.move(n, stageDrainLimit)
		s.settle()
	}
	s.finish()
}

// longContext follows a generation of the full 131,072 positions, at the model's default cost.
func longContext(s *scene) {
	const positions, output = 131072, 1500
	s.model.Work = 600
	s.prompts = []*prompt{newPrompt(s.random, s.model, 50, longestAnswer)}
	long := newPrompt(s.random, s.model, positions-output, output)
	s.deploy(s.baton, 3, noReuse)    // or the trial would leave no prompt to compute
	s.begin("long prompts", atLimit) // "State with no copy: 2.5 s of rebuilding for each peer"
	s.load(2)

	trial := plainRequest(long, 1)
	s.pursue(s.loadContext, trial, 0)
	r := plainRequest(long, output)
	r.Resumable, r.Usage, r.PromptTime = true, true, trial.last().Ended-trial.last().Sent
	s.note("the long prompt takes %.1f s with no fault", r.PromptTime.Seconds())
	s.rest()

	holder := func() *node {
		return slices.MaxFunc(s.holders(s.random.IntN(stages)), func(a, b *node) int { return s.weight(a) - s.weight(b) })
	}
	copied := func() {
		s.settle()
		poll(20*time.Second, func() bool {
			return s.sum(s.scrape(s.role(testbed.Gateway)...), "baton_gateway_exposed_generations") == 0
		})
		s.rest()
	}
	s.together(func() { s.pursue(s.loadContext, r, 0) }, func() {
		time.Sleep(r.PromptTime * 3 / 4)
		s.kill(covered, briefly, holder())
		time.Sleep(r.PromptTime / 4)
		for _, step := range []func(){
			func() { s.kill(covered, briefly, holder()) }, // its state is lost, so a quick restart is no help
			func() { s.freeze(covered, tooLong, holder()) },
			func() { s.move(holder(), stageDrainLimit) },
			func() { s.kill(gatewayDead, briefly, s.role(testbed.Gateway)[0]) },
			func() { s.kill(covered, briefly, s.replica(holder().replica)...) },
			func() { s.cut(covered, tooLong, testbed.BothWays, one(holder()), s.all()) },
		} {
			copied()
			step()
		}
		s.settle()
	})
	s.expect("survives", r.last().completed(), "the longest request did not complete: %s", r.describe(r.last()))
	s.finish()
}

// heavyContexts kills a stage just after the first tokens of long prompts, whose state is large.
// A rebuild would take too long, so the paced copies must have kept up with the prompts.
func heavyContexts(s *scene) {
	const positions, output, atOnce = 100_000, 250, 2
	s.model.Work, s.model.StateBytes = 1000, 2048
	long := newPrompt(s.random, s.model, positions, output)
	s.note("rebuilding a stage would take about %.1f s", long.time.Seconds())
	s.deploy(s.baton, 3, noReuse)
	s.begin("long prompts", atLimit)
	s.load(0)
	for _, lost := range []func(*node) []*node{one, func(n *node) []*node { return s.replica(n.replica) }} {
		before := s.tokens.Load()
		scripts := []func(){func() {
			poll(patience, func() bool { return s.tokens.Load() > before })
			s.kill(covered, briefly, lost(s.victim())...)
		}}
		for gateway := range atOnce {
			r := plainRequest(long, output)
			r.PromptTime = patience // only the waits between tokens are judged
			scripts = append(scripts, func() { s.pursue(s.loadContext, r, gateway) })
		}
		s.together(scripts...)
		s.settle()
		s.rest()
	}
	s.finish()
}

// weight is highest for the stage that runs the long generation. A standby holds as much, but is a spare.
func (s *scene) weight(n *node) int {
	m := s.scrape(n)
	if s.sum(m, "baton_stage_generations") == 0 {
		return 0
	}
	return int(s.sum(m, "baton_stage_held_bytes") / (1 + s.sum(m, "baton_stage_spares")))
}

// fullMemory offers two replicas more than they can hold, and then loses stages.
func fullMemory(s *scene) {
	const memory = 4 << 20
	s.prepare(3000, 4000)
	s.deploy(s.baton, 2, "BATON_MEMORY=4MiB")
	s.begin("full memory", atLimit)
	s.load(64)
	measured := func(step func()) func() {
		return func() {
			for _, n := range s.role(testbed.Stage) {
				s.read("memory", s.sum(s.scrape(n), "baton_stage_held_bytes"), memory, "bytes that %s holds", n.name)
			}
			step()
		}
	}
	kill := measured(func() { s.kill(covered, tooLong, s.victim()) })
	s.shuffled(kill, kill,
		measured(func() { s.freeze(covered, tooLong, s.victim()) }),
		measured(func() { s.kill(covered, tooLong, s.replica(s.random.IntN(2))...) }),
		measured(func() { s.restart(s.victim(), gatewayDrainLimit) }), // a peer with no room leaves it to finish its work
		measured(func() { s.move(s.victim(), stageDrainLimit) }),
		measured(func() { s.cut(covered, tooLong, testbed.BothWays, one(s.victim()), s.role(testbed.Stage)) }),
		measured(func() { s.cut(covered, tooLong, testbed.Outward, one(s.victim()), s.all()) }),
		measured(func() { s.kill(gatewayDead, briefly, pick(s, s.role(testbed.Gateway))) }))
	refused := s.sum(s.scrape(s.role(testbed.Gateway)...), `baton_gateway_refused_total{reason="overloaded"}`)
	s.expect("memory", refused > 0, "nothing was refused, though clients asked for more than fits")
	s.finish()
}

// unlucky loses two or three holders of a stage, each while it repairs the last one's streams.
// That is what a request that crashes engines looks like, and here there is none.
func unlucky(s *scene) {
	s.prepare(6000, 6000, 6000, 20000, 20000)
	s.deploy(s.baton, mostReplicas, "BATON_CALL_COST=10ms")
	s.load(32)
	for round := range 20 {
		stage, whole := s.random.IntN(stages), s.random.IntN(3) > 0
		var victims []*node
		var faults []*Fault
		for _, replica := range s.random.Perm(mostReplicas)[:2+min(round%4, 1)] {
			lost := s.replica(replica)
			if !whole {
				lost = lost[stage : stage+1]
			}
			victims, faults = append(victims, lost...), append(faults, s.crash(larger, lost...))
			time.Sleep(time.Duration(s.random.IntN(150)) * time.Millisecond)
		}
		s.start(victims...)
		for _, f := range faults {
			s.undone(f)
		}
		s.settle()
		s.rest()
	}
	s.finish()
}

// mayhem overlaps faults of every kind. Each round spares one replica, one gateway and two members,
// so that no request has cause to be refused there, or to be cut.
func mayhem(s *scene) {
	s.open(3)
	for range 5 {
		spared := s.random.IntN(3)
		targets := s.where(func(n *node) bool { return n.Role == testbed.Stage && n.replica != spared })
		s.random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		scripts := []func(){s.havoc(pick(s, s.role(testbed.Gateway)), 2), s.havoc(s.member(), 2)}
		for _, n := range targets[:5] {
			scripts = append(scripts, s.havoc(n, 3))
		}
		round := s.begin("mayhem", larger)
		s.together(scripts...)
		s.undone(round)
		s.settle()
		s.rest()
		s.rest()
	}
	s.finish()
}

// havoc draws a run of faults for one node.
func (s *scene) havoc(n *node, count int) func() {
	effects := map[testbed.Role][3]effect{
		testbed.Stage:     {larger, larger, larger},
		testbed.Directory: {memberLost, memberLost, memberLost},
		testbed.Gateway:   {gatewayDead, gatewayFrozen, gatewayCutOff},
	}[n.Role]
	var steps []func()
	for range count {
		delay, length := time.Duration(s.random.IntN(2000))*time.Millisecond, time.Duration(50+s.random.IntN(3500))*time.Millisecond
		d, others := testbed.Direction(s.random.IntN(3)), pick(s, [][]*node{s.all(), s.role(testbed.Stage), s.role(testbed.Directory), s.role(testbed.Gateway)})
		choices := []func(){
			func() { s.kill(effects[0], length/3, n) },
			func() { s.freeze(effects[1], length, n) },
			func() { s.cut(effects[2], length, d, one(n), others) },
			func() { s.reset(n, "") },
		}
		// A process that has only just started may not handle SIGTERM yet, so these come first or not at all.
		if len(steps) == 0 {
			choices = append(choices, func() { s.restart(n, gatewayDrainLimit) })
			if n.Role == testbed.Stage {
				choices = append(choices, func() { s.move(n, gatewayDrainLimit) })
			}
		}
		steps = append(steps, func() { time.Sleep(delay) }, pick(s, choices))
	}
	return func() {
		for _, step := range steps {
			step()
		}
	}
}
