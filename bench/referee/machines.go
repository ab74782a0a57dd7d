package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
)

// machineShape spreads a cluster over machines, each a network namespace with cores of its own.
type machineShape struct {
	Count           int    `json:"count"` // stage machines, which share the replicas equally
	Cores           int    `json:"cores"`
	Spares          int    `json:"spares"` // more stage machines, off until they join
	Layout          string `json:"layout"` // packed: whole replicas, by --name; auto: by --stage
	GatewayMachines int    `json:"gateway_machines"`
	GatewayCores    int    `json:"gateway_cores"`
	DirectoryCores  int    `json:"directory_cores"` // shared by the members' machines; 0 means 1
}

// coresNeeded leaves out the referee's own.
func (m machineShape) coresNeeded() int {
	return (m.Count+m.Spares)*m.Cores + m.GatewayMachines*m.GatewayCores + cmp.Or(m.DirectoryCores, 1)
}

func (c clusterShape) replicasPerMachine() int { return c.Replicas / c.Machines.Count }

func (c clusterShape) validateMachines() error {
	switch m := c.Machines; {
	case m == nil:
	case min(m.Count, m.Cores, m.GatewayMachines, m.GatewayCores) < 1 || min(m.Spares, m.DirectoryCores) < 0:
		return errors.New("machines need a count, cores, gateway_machines and gateway_cores")
	case max(m.Count+m.Spares, m.GatewayMachines) > 250:
		return errors.New("at most 250 machines of a kind")
	case m.Layout != "packed" && m.Layout != "auto":
		return fmt.Errorf("unknown layout %q: packed or auto", m.Layout)
	case c.Replicas < m.Count || c.Replicas%m.Count != 0:
		return fmt.Errorf("%d machines can't share %d replicas equally", m.Count, c.Replicas)
	case c.Gateways < m.GatewayMachines:
		return errors.New("there are more gateway machines than gateways")
	}
	return nil
}

// machine is one host. It runs processes of one role.
type machine struct {
	role  role
	index int // among those of its role
	cores []int

	namespace atomic.Pointer[os.File] // the only thing but its processes that keeps the namespace alive
	off       atomic.Bool             // it has lost power
}

func (m *machine) name() string {
	return fmt.Sprintf("%s%d", [...]string{stageRole: "m", gatewayRole: "gw", directoryRole: "dir"}[m.role], m.index)
}

func (m *machine) address() string { return fmt.Sprintf("10.0.%d.%d", m.role+1, m.index+1) }

func subnet(r role) string { return fmt.Sprintf("10.0.%d.0/24", r+1) }

// layOut deals cores to machines, by role, and returns the cores that are left. Spares come last among the stages'.
func (m machineShape) layOut(cores []int) (machines map[role][]*machine, left []int) {
	take := func(n int) (taken []int) {
		cores, taken = cores[:len(cores)-n], slices.Clone(cores[len(cores)-n:])
		return taken
	}
	machines = map[role][]*machine{}
	add := func(r role, cores []int) {
		machines[r] = append(machines[r], &machine{role: r, index: len(machines[r]), cores: cores})
	}
	for range m.Count + m.Spares {
		add(stageRole, take(m.Cores))
	}
	for range m.GatewayMachines {
		add(gatewayRole, take(m.GatewayCores))
	}
	shared := take(cmp.Or(m.DirectoryCores, 1))
	for range directoryMembers {
		add(directoryRole, shared)
	}
	return machines, cores
}
