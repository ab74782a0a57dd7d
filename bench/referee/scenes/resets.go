package scenes

import (
	"fmt"
	"strings"
	"time"

	"referee/testbed"
)

// sockets runs ss on a node's connections that match a filter, sparing clients, and returns a line for each.
func (s *scene) sockets(n *node, flags, filter string) string {
	out, err := n.Tool("", "ss", flags, "state", "established", "not dst "+testbed.Clients+filter)
	s.must(err)
	return out
}

// reset destroys connections, and returns how many there were.
func (s *scene) reset(n *node, filter string) int {
	f := s.begin("reset", planned, n)
	f.Cut = true
	defer s.undone(f)
	return strings.Count(s.sockets(n, "-HKtn", filter), "\n")
}

// mute drops what a node sends on those of its present connections that match an ss filter. A reset
// made meanwhile is known only to that end, as when a firewall forgets a connection. The cure
// returns how long that lasted.
//
// It uses routing rules, because removing a rule from the switch's filter takes a third of the time that a reset may.
func (s *scene) mute(n *node, filter string) (heal func() time.Duration) {
	connections := s.sockets(n, "-Htn", filter)
	apply := func(verb string) {
		var rules strings.Builder
		for line := range strings.Lines(connections) {
			fields := strings.Fields(line)
			_, port, _ := strings.Cut(fields[2], ":")
			peer, peerPort, _ := strings.Cut(fields[3], ":")
			fmt.Fprintf(&rules, "rule %s to %s ipproto tcp sport %s dport %s blackhole\n", verb, peer, port, peerPort)
		}
		_, err := n.Tool(rules.String(), "ip", "-batch", "-")
		s.must(err)
	}
	began := s.now()
	apply("add")
	return func() time.Duration {
		apply("delete")
		return s.now() - began
	}
}
