package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const stages = 4

// A node is a name, the machine that it runs on and its present process, set up as in docs/deploy.md.
type node struct {
	*machine
	name, binary   string
	role           string // the command that it runs
	number         int
	replica, stage int
	process        *process
	starts         int
	retired        bool // it is meant to stay away
}

// configure sets what every baton process of the scene shares.
func (s *scene) configure(settings ...string) {
	s.must(os.WriteFile("api-keys", []byte(apiKey+"\n"), 0o600))
	_, err := s.run(s.baton, "keygen", "key")
	s.must(err)
	s.env = append([]string{
		"PATH=" + os.Getenv("PATH"), "BATON_KEY=key", "BATON_API_KEYS=api-keys", "BATON_AUDIT=audit",
		"BATON_TLS=" + strconv.FormatBool(s.seed%2 == 1), "BATON_WORK=" + strconv.Itoa(s.model.work),
	}, settings...)
	token, err := s.run(s.baton, "token")
	s.must(err)
	s.token = strings.TrimSpace(token)
}

// deploy starts three members, two gateways and the replicas, and waits until all serve.
func (s *scene) deploy(binary string, replicas int, settings ...string) {
	s.configure(append(settings, "BATON_HISTORY=history", "BATON_DIRECTORY=10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379",
		"BATON_PEERS=directory/0=10.0.0.1:2380,directory/1=10.0.0.2:2380,directory/2=10.0.0.3:2380")...)
	for i := range 3 {
		s.add(&node{name: fmt.Sprint("directory/", i), role: "directory", binary: binary})
	}
	urls := map[string]string{}
	for i := range 2 {
		n := s.add(&node{name: fmt.Sprint("gateway/", i), role: "gateway", binary: binary})
		s.gateways, urls[n.name] = append(s.gateways, n.name), "http://"+n.address+":8080"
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
		s.add(&node{name: fmt.Sprintf("fake/r%d/s%d", replica, stage), role: "stage", binary: binary, replica: replica, stage: stage})
	}
}

func (s *scene) add(n *node) *node {
	n.number = len(s.nodes) + 1
	n.machine = s.newMachine(n.number)
	s.nodes = append(s.nodes, n)
	s.start(n)
	return n
}

func (s *scene) start(nodes ...*node) {
	for _, n := range nodes {
		s.startAs(n, "--name")
	}
}

func (s *scene) startAs(n *node, nameFlag string) {
	n.starts++
	args := []string{n.binary, n.role, nameFlag, n.name}
	switch n.role {
	case "directory":
		args = append(args, "--listen", n.address+":2379", "--peer-listen", n.address+":2380", "--data-dir", n.disk())
	case "gateway":
		args = append(args, "--listen", n.address+":0", "--http", n.address+":8080", "--host", fmt.Sprint("front", n.number))
	default:
		args = append(args, "--listen", n.address+":0", "--metrics", n.metricsAddress(), "--host", fmt.Sprint("rack", n.replica))
	}
	n.process = s.launch(n.name, n.command(args...))
}

func (n *node) disk() string { return fmt.Sprint("disk", n.number) }

// metricsAddress changes with each start of a stage, because two processes overlap in a move.
func (n *node) metricsAddress() string {
	if n.role == "gateway" {
		return n.address + ":8080"
	}
	return fmt.Sprintf("%s:%d", n.address, 9100+n.starts)
}

func (s *scene) where(keep func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.retired || !keep(n) })
}

func (s *scene) all() []*node { return s.where(func(*node) bool { return true }) }

func (s *scene) role(role string) []*node {
	return s.where(func(n *node) bool { return n.role == role })
}

func (s *scene) replica(replica int) []*node {
	return s.where(func(n *node) bool { return n.role == "stage" && n.replica == replica })
}

func (s *scene) holders(stage int) []*node {
	return s.where(func(n *node) bool { return n.role == "stage" && n.stage == stage })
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
	s.checkFreed("every client hung up")
	s.checkAccounts()
	for _, role := range []string{"gateway", "stage"} {
		for _, n := range s.role(role) {
			n.process.signal(syscall.SIGTERM)
		}
		for _, n := range s.role(role) {
			s.awaitExit(n.process, 15*time.Second, "SIGTERM with no work")
		}
	}
	s.checkAudit()
}
