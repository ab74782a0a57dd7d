package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A scene's own network namespace holds its clients and routes between its machines, each of which
// is another namespace. None has a name, so the kernel removes them when their processes end.
const router = "10.0.0.254"

type machine struct {
	address string
	keeper  *exec.Cmd // holds the namespace open while no node runs in it
}

// tied makes a command that dies with this process, whatever kills that.
func tied(args ...string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (m *machine) command(args ...string) *exec.Cmd {
	return tied(append([]string{"nsenter", "--net", "--target", strconv.Itoa(m.keeper.Process.Pid)}, args...)...)
}

func (s *scene) batch(cmd *exec.Cmd, lines ...string) {
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		s.abort(fmt.Errorf("%v: %w: %s", lines, err, out))
	}
}

func (s *scene) makeRouter() {
	links, err := net.Interfaces()
	s.must(err)
	if slices.ContainsFunc(links, func(link net.Interface) bool { return link.Flags&net.FlagUp != 0 }) {
		s.abort(fmt.Errorf("%s needs a network namespace of its own", s.rec.Scene))
	}
	s.batch(tied("ip", "-batch", "-"), "link set lo up")
	for file, value := range map[string]string{
		"ip_forward": "1",
		// Reverse-path filtering would make every one-way cut two-way.
		"conf/all/rp_filter": "0", "conf/default/rp_filter": "0",
		// Otherwise ss searches the table of every socket on the computer, and a reset takes most of a permit.
		"tcp_child_ehash_entries": "1024",
	} {
		s.must(os.WriteFile("/proc/sys/net/ipv4/"+file, []byte(value), 0))
	}
}

func (s *scene) newMachine(number int) *machine {
	m := &machine{address: fmt.Sprintf("10.0.0.%d", number), keeper: tied("sleep", "infinity")}
	m.keeper.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	s.must(m.keeper.Start())
	// Neighbours are permanent because all namespaces share one small table of learned ones.
	const near, far = "02:00:00:00:00:01", "02:00:00:00:00:02"
	port := fmt.Sprintf("port%d", number)
	s.batch(tied("ip", "-batch", "-"),
		fmt.Sprintf("link add %s address %s up type veth peer name eth0 address %s netns %d", port, near, far, m.keeper.Process.Pid),
		fmt.Sprintf("address add %s peer %s dev %s", router, m.address, port),
		fmt.Sprintf("neighbour replace %s lladdr %s dev %s nud permanent", m.address, far, port))
	s.batch(m.command("ip", "-batch", "-"), "link set lo up", "link set eth0 up",
		fmt.Sprintf("address add %s peer %s dev eth0", m.address, router),
		fmt.Sprintf("neighbour replace %s lladdr %s dev eth0 nud permanent", router, near),
		"route add default via "+router)
	return m
}

type direction int

const (
	bothWays direction = iota
	outward
	inward
)

// drop makes the router lose packets between two groups, with no word to either. It returns the cure.
func (s *scene) drop(these, those []*node, d direction) (heal func()) {
	apply := func(verb string) {
		var lines []string
		for _, a := range these {
			for _, b := range those {
				// The kernel refuses equal rules, so those of overlapping cuts differ in priority.
				rule := "rule " + verb + " priority " + strconv.Itoa(a.number) + " from %s to %s blackhole"
				if a != b && d != inward {
					lines = append(lines, fmt.Sprintf(rule, a.address, b.address))
				}
				if a != b && d != outward {
					lines = append(lines, fmt.Sprintf(rule, b.address, a.address))
				}
			}
		}
		s.batch(tied("ip", "-batch", "-"), lines...)
	}
	apply("add")
	return func() { apply("delete") }
}

// destroySockets resets a node's connections that match an ss filter, sparing clients, and counts them.
func (s *scene) destroySockets(n *node, filter string) int {
	out, err := n.command("ss", "-HKtn", "state", "established", "not dst "+router+filter).Output()
	s.must(err)
	return strings.Count(string(out), "\n")
}

// mute drops what a node sends on those of its present connections that match an ss filter. A reset
// made meanwhile is known only to that end, as when a firewall forgets a connection. The cure
// returns how long that lasted.
func (s *scene) mute(n *node, filter string) (heal func() time.Duration) {
	out, err := n.command("ss", "-Htn", "state", "established", "not dst "+router+filter).Output()
	s.must(err)
	var add, remove []string
	for line := range strings.Lines(string(out)) {
		fields := strings.Fields(line)
		_, port, _ := strings.Cut(fields[2], ":")
		peer, peerPort, _ := strings.Cut(fields[3], ":")
		rule := fmt.Sprintf("from %s to %s ipproto tcp sport %s dport %s blackhole", n.address, peer, port, peerPort)
		add, remove = append(add, "rule add "+rule), append(remove, "rule delete "+rule)
	}
	began := s.now()
	s.batch(tied("ip", "-batch", "-"), add...)
	return func() time.Duration {
		s.batch(tied("ip", "-batch", "-"), remove...)
		return s.now() - began
	}
}
