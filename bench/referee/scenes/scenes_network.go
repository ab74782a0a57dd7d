package scenes

// The scenes in which the network fails, and those in which gateways do.

import (
	"errors"
	"fmt"
	"referee/testbed"
	"slices"
	"time"
)

// cuts parts one stage, replica or member from some of the others.
func cuts(s *scene) {
	s.open(3)
	stage := func(d testbed.Direction, others func(*node) []*node) func() {
		return func() {
			n := s.victim()
			s.cut(covered, tooLong, d, one(n), others(n))
		}
	}
	everything := func(*node) []*node { return s.all() }
	role := func(role testbed.Role) func(*node) []*node { return func(*node) []*node { return s.role(role) } }
	adjacent := func(n *node) []*node { return s.holders([stages]int{1, 2, 1, 2}[n.stage]) }
	neighbour := func(n *node) []*node { return one(adjacent(n)[n.replica]) }
	oneWay := func() testbed.Direction { return pick(s, []testbed.Direction{testbed.Outward, testbed.Inward}) }
	s.shuffled(
		stage(testbed.BothWays, everything), stage(testbed.Outward, everything), stage(testbed.Inward, everything),
		stage(testbed.BothWays, role(testbed.Gateway)), stage(oneWay(), func(*node) []*node { return one(pick(s, s.role(testbed.Gateway))) }),
		stage(testbed.BothWays, role(testbed.Directory)), stage(oneWay(), role(testbed.Directory)),
		stage(testbed.BothWays, role(testbed.Stage)), stage(testbed.BothWays, adjacent), stage(testbed.BothWays, neighbour), stage(oneWay(), neighbour),
		func() {
			replica := s.replica(s.victim().replica)
			s.cut(covered, tooLong, testbed.BothWays, replica, s.where(func(n *node) bool { return !slices.Contains(replica, n) }))
		},
		func() { s.cut(memberLost, pastLease, testbed.BothWays, one(s.member()), s.all()) },
		func() { s.cut(memberLost, pastLease, oneWay(), one(s.member()), s.role(testbed.Directory)) })
	s.finish()
}

// resets destroys connections between healthy nodes. It waits as long again with no fault, to show
// how many failovers the machine causes by itself.
func resets(s *scene) {
	const watch = 800 * time.Millisecond
	s.open(3)
	var connections, hiddenJudged int
	var unprovoked float64
	for i := range 36 + hiddenResets {
		n, filter := s.victim(), ""
		switch i % 4 {
		case 1:
			n = pick(s, s.role(testbed.Gateway))
		case 2:
			filter = " and dst " + pick(s, s.role(testbed.Gateway)).Address()
		case 3:
			filter = " and not dport = :2379"
		}
		idle := s.failovers()
		time.Sleep(watch)
		before := s.failovers()
		unprovoked += before - idle
		var count int
		var how string
		switch {
		case i < 24:
			count = s.reset(n, filter)
		case i < 36: // a connection that is new may be dialed again later than one that is old
			gap := time.Duration(20+s.random.IntN(200)) * time.Millisecond
			count = s.reset(n, filter)
			time.Sleep(gap)
			count, how = count+s.reset(n, filter), fmt.Sprintf(", in two rounds %v apart", gap)
		default:
			heal := s.mute(n, filter)
			count = s.reset(n, filter)
			muted := heal()
			how = fmt.Sprintf(", unknown to the other ends, which were not answered for up to %v", muted)
			// A holder "cut off from the gateway" is noticed after one permit, of which a third may have passed.
			if muted > 80*time.Millisecond {
				s.note("a reset of %s is not judged: it took %v, and so was a cut", n.name, muted)
				count = 0
			}
			if count > 0 {
				hiddenJudged++
			}
		}
		time.Sleep(watch)
		if connections += count; count > 0 {
			s.read("reset", s.failovers()-before, 0, "failovers after %d connections of %s were reset%s", count, n.name, how)
		}
		s.closeFaults(false)
	}
	if connections == 0 {
		s.abort(errors.New("ss -K reset nothing: the kernel needs CONFIG_INET_DIAG_DESTROY"))
	}
	s.note("%d connections were reset; %v failovers came in the quiet times between", connections, unprovoked)
	s.note("%d of %d hidden resets were judged", hiddenJudged, hiddenResets)
	s.finish() // first, so that the other promises are judged either way
	s.must(enoughHiddenResets(hiddenJudged))
}

// hiddenResets is how many resets are kept from the other end.
const hiddenResets = 12

// enoughHiddenResets keeps a run from passing on a promise that it hardly tried.
func enoughHiddenResets(judged int) error {
	if 2*judged < hiddenResets {
		return fmt.Errorf("only %d of %d hidden resets could be judged, and half must be: give the scene more CPU", judged, hiddenResets)
	}
	return nil
}

// gatewayLosses makes clients resume, after every way of losing a gateway.
func gatewayLosses(s *scene) {
	s.open(2)
	gateway := func() *node { return pick(s, s.role(testbed.Gateway)) }
	// The documents give 0.5 s, and 5 s if it still hears some stages. One more is for noticing.
	cutFrom := func(others []*node) func() {
		return func() {
			s.cut(gatewayCutOff, briefly+3*time.Second, testbed.BothWays, one(gateway()), others).RefuseAfter = briefly + time.Second
		}
	}
	s.shuffled(
		func() { s.kill(gatewayDead, briefly, gateway()) },
		func() { s.kill(gatewayDead, briefly, s.role(testbed.Gateway)...) },
		func() { s.freeze(gatewayFrozen, time.Second, gateway()) },
		func() { s.freeze(gatewayFrozen, tooLong, gateway()) },
		func() { s.freeze(gatewayFrozen, 3*pastLease, gateway()) }, // stages have freed its state
		func() { s.restart(gateway(), gatewayDrainLimit) },
		func() {
			g, n := gateway(), s.victim() // as if they shared a machine
			s.together(func() { s.kill(gatewayDead, briefly, g) }, func() { s.kill(covered, briefly, n) })
		},
		func() {
			g, n := gateway(), s.victim()
			s.together(func() { s.freeze(gatewayFrozen, tooLong, g) }, func() { s.move(n, stageDrainLimit) })
		},
		cutFrom(s.all()),
		func() { s.cut(memberLost, 8*time.Second, testbed.BothWays, one(gateway()), s.role(testbed.Directory)) },
		cutFrom(s.role(testbed.Stage)),
		func() { // architecture.md: "that witness carries the gateway's messages to it", so this excuses nothing
			s.cut(planned, 8*time.Second, testbed.BothWays, one(gateway()), s.holders(s.random.IntN(stages)))
		},
		func() { // It reaches only the first stage, which cannot bridge to the third. Routes need no such link, so the other gateway serves.
			const refuseAfter = 5*time.Second + time.Second
			g, length := gateway(), refuseAfter+2*time.Second
			s.together(func() { s.cut(planned, length, testbed.BothWays, s.holders(0), s.holders(2)) }, func() {
				later := s.where(func(n *node) bool { return n.Role == testbed.Stage && n.stage > 0 })
				s.cut(gatewayCutOff, length, testbed.BothWays, one(g), later).RefuseAfter = refuseAfter
			})
		})

	// Neither gateway can tell the stages that its clients have gone.
	both := s.role(testbed.Gateway)
	s.together(func() { s.kill(gatewayDead, briefly, both[0]) }, func() { s.freeze(gatewayFrozen, tooLong, both[1]) }, func() {
		time.Sleep(50 * time.Millisecond)
		s.stopLoad()
		s.checkFreed("clients hung up on a dead gateway and a frozen one")
	})
	s.settle()
	s.finish()
}
