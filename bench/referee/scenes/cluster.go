package scenes

import (
	"fmt"
	"os"
	"referee/testbed"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const stages = 4

// A node is a name, the machine that it runs on and its present process, set up as in docs/guides/deploy.md.
type node struct {
	*testbed.Machine
	name, binary   string
	replica, stage int
	process        *process
	starts         int
	retired        bool     // it is meant to stay away
	flags          []string // beyond the usual
}

const memberCount, gatewayCount, mostReplicas = 3, 2, 4

// connect makes a machine for each node that a scene may have.
func (s *scene) connect() {
	// Otherwise ss searches the table of every socket on the computer, and a reset takes most of a permit.
	s.must(os.WriteFile("/proc/sys/net/ipv4/tcp_child_ehash_entries", []byte("1024"), 0))
	s.machines = map[testbed.Role][]*testbed.Machine{}
	var all []*testbed.Machine
	for role, count := range map[testbed.Role]int{testbed.Directory: memberCount, testbed.Gateway: gatewayCount, testbed.Stage: mostReplicas * stages} {
		for index := range count {
			s.machines[role] = append(s.machines[role], &testbed.Machine{Role: role, Index: index})
		}
		all = append(all, s.machines[role]...)
	}
	var err error
	s.network, err = testbed.NewNetwork(all)
	s.must(err)
}

const noReuse = "BATON_KEEP_TURNS=0"

// configure sets what every baton process of the scene shares.
func (s *scene) configure(settings ...string) {
	// Clients draw from few prompts. If those were always stored, no fault would strike in the middle of one.
	if s.seed%4 >= 2 {
		settings = append(settings, noReuse)
	}
	s.must(s.site.Secure(s.baton))
	s.apiKey.Store(&s.site.APIKey)
	s.site.Env = slices.Concat(s.site.Env, settings, []string{
		"BATON_AUDIT=audit", "BATON_TLS=" + strconv.FormatBool(s.tls()),
		"BATON_WORK=" + strconv.Itoa(s.model.Work), "BATON_STATE_BYTES=" + strconv.Itoa(s.model.StateBytes),
	})
	token, err := s.run(s.baton, "token")
	s.must(err)
	s.token = strings.TrimSpace(token)
}

// deploy starts the members, the gateways and the replicas, and waits until all serve.
func (s *scene) deploy(binary string, replicas int, settings ...string) {
	s.configure(append(settings, "BATON_HISTORY=history")...)
	s.site.UseDirectory(s.machines[testbed.Directory])
	for i, m := range s.machines[testbed.Directory] {
		s.add(&node{Machine: m, name: fmt.Sprint("directory/", i), binary: binary})
	}
	urls := map[string]string{}
	for i, m := range s.machines[testbed.Gateway] {
		name := fmt.Sprint("gateway/", i)
		s.add(&node{Machine: m, name: name, binary: binary})
		s.gateways, urls[name] = append(s.gateways, name), "http://"+m.Address()+":8080"
	}
	for replica := range replicas {
		s.addReplica(binary, replica)
	}
	s.url = func(gateway string) string { return urls[gateway] }
	s.wanted = func() []string { return names(s.all()) }
	s.settle()
}

func (s *scene) addReplica(binary string, replica int) {
	for stage := range stages {
		m := s.machines[testbed.Stage][replica*stages+stage]
		s.add(&node{Machine: m, name: fmt.Sprintf("fake/r%d/s%d", replica, stage), binary: binary, replica: replica, stage: stage})
	}
}

func (s *scene) add(n *node) {
	s.nodes = append(s.nodes, n)
	s.start(n)
}

func (s *scene) start(nodes ...*node) {
	for _, n := range nodes {
		s.startAs(n, "--name")
	}
}

func (s *scene) startAs(n *node, nameFlag string) {
	n.starts++
	flags := append([]string{nameFlag, n.name}, n.flags...)
	switch n.Role {
	case testbed.Gateway:
		flags = append(flags, "--http", n.Address()+":8080", "--host", n.Name())
	case testbed.Stage:
		flags = append(flags, "--metrics", n.metricsAddress(), "--host", fmt.Sprint("rack", n.replica))
	}
	started, err := s.site.StartNode(strings.ReplaceAll(n.name, "/", "-"), n.binary, n.Machine, flags...)
	s.must(err)
	n.process = s.watch(n.name, started)
}

// metricsAddress changes with each start of a stage, because two processes overlap in a move.
func (n *node) metricsAddress() string {
	if n.Role == testbed.Gateway {
		return n.Address() + ":8080"
	}
	return fmt.Sprintf("%s:%d", n.Address(), 9100+n.starts)
}

func (s *scene) where(keep func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.retired || !keep(n) })
}

func (s *scene) all() []*node { return s.where(func(*node) bool { return true }) }

func (s *scene) role(role testbed.Role) []*node {
	return s.where(func(n *node) bool { return n.Role == role })
}

func (s *scene) replica(replica int) []*node {
	return s.where(func(n *node) bool { return n.Role == testbed.Stage && n.replica == replica })
}

func (s *scene) holders(stage int) []*node {
	return s.where(func(n *node) bool { return n.Role == testbed.Stage && n.stage == stage })
}

func machinesOf(nodes []*node) (machines []*testbed.Machine) {
	for _, n := range nodes {
		machines = append(machines, n.Machine)
	}
	return machines
}

func names(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.name)
	}
	return names
}

// finish hangs up, checks that nothing is left, and stops the cluster in good order so that its record is whole.
func (s *scene) finish() {
	s.hangUp()
	// As "baton stage --help" says, a stage with no peer stays until 37 s after its last stream was cut.
	// All peers leave together here. Two more seconds are for exiting.
	resultsKeptUntil := s.now() + 39*time.Second
	s.checkFreed("every client hung up")
	s.checkAccounts()
	for _, role := range []testbed.Role{testbed.Gateway, testbed.Stage} {
		for _, n := range s.role(role) {
			n.process.signal(syscall.SIGTERM)
		}
		deadline := s.now() + 15*time.Second
		if role == testbed.Stage {
			deadline = max(deadline, resultsKeptUntil)
		}
		for _, n := range s.role(role) {
			s.awaitExit(n.process, max(deadline-s.now(), briefly), "SIGTERM with no work")
		}
	}
	s.checkAudit()
}

func (s *scene) tls() bool { return s.seed%2 == 1 }
