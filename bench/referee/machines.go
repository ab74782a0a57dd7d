package main

import (
	"cmp"
	"errors"
	"fmt"
	"referee/testbed"
	"slices"
	"time"
)

// machineShape spreads a cluster over machines, each a network namespace with cores of its own.
type machineShape struct {
	Count           int     `json:"count"`  // stage machines, which share the replicas equally
	Cores           int     `json:"cores"`  // 0, with no gateway_cores either, lets all machines share all cores
	Spares          int     `json:"spares"` // more stage machines, off until they join
	Layout          string  `json:"layout"` // packed: whole replicas, by --name; spread: each over neighbours; auto: by --stage
	GatewayMachines int     `json:"gateway_machines"`
	GatewayCores    int     `json:"gateway_cores"`
	DirectoryCores  int     `json:"directory_cores"` // shared by the members' machines; 0 means 1
	Mbit            int     `json:"mbit"`            // what a stage machine can send, and receive, each second; 0 is no limit
	GatewayMbit     int     `json:"gateway_mbit"`    // the same for a gateway machine, whose clients share it with the stages
	GatewayPackets  int     `json:"gateway_packets"` // and in packets; 0 is no limit
	FreeGateways    int     `json:"free_gateways"`   // how many of the gateway machines have no such limits
	DelayUS         int     `json:"delay_us"`        // added to all that a stage machine sends
	LossPercent     float64 `json:"loss_percent"`    // of every machine's packets, all the time; it is no fault, and excuses nothing
	Zones           int     `json:"zones"`           // the machines of each role are dealt round so many; 0 gives no --zone
}

func (m machineShape) zoneOf(one *machine) int { return one.Index % m.Zones }

func (m machineShape) gatewayCable() testbed.Cable {
	return testbed.Cable{Mbit: m.GatewayMbit, Packets: m.GatewayPackets}
}

func (m machineShape) sharesCores() bool { return m.Cores == 0 }

func (m machineShape) directoryCores() int {
	if m.sharesCores() {
		return 0
	}
	return cmp.Or(m.DirectoryCores, 1)
}

// coresNeeded leaves out the referee's own.
func (m machineShape) coresNeeded() int {
	return (m.Count+m.Spares)*m.Cores + m.GatewayMachines*m.GatewayCores + m.directoryCores()
}

func (c clusterShape) replicasPerMachine() int { return c.Replicas / c.Machines.Count }

func (c clusterShape) validateMachines() error {
	switch m := c.Machines; {
	case m == nil:
	case min(m.Count, m.GatewayMachines) < 1 || min(m.Spares, m.Cores, m.GatewayCores, m.DirectoryCores, m.Mbit, m.FreeGateways, m.DelayUS, m.Zones) < 0:
		return errors.New("machines need a count and gateway_machines, and no negative number")
	case m.LossPercent < 0 || m.LossPercent > 100:
		return errors.New("loss_percent is from 0 to 100")
	case m.sharesCores() != (m.GatewayCores == 0) || m.sharesCores() && m.DirectoryCores > 0:
		return errors.New("give machines both cores and gateway_cores, or no cores at all")
	case max(m.Count+m.Spares, m.GatewayMachines) > 250:
		return errors.New("at most 250 machines of a kind")
	case !slices.Contains([]string{"packed", "spread", "auto"}, m.Layout):
		return fmt.Errorf("unknown layout %q: packed, spread or auto", m.Layout)
	case c.Replicas < m.Count || c.Replicas%m.Count != 0:
		return fmt.Errorf("%d machines can't share %d replicas equally", m.Count, c.Replicas)
	case c.Gateways < m.GatewayMachines:
		return errors.New("there are more gateway machines than gateways")
	case m.FreeGateways > m.GatewayMachines:
		return errors.New("there are more free_gateways than gateway machines")
	default:
		return m.gatewayCable().Validate()
	}
	return nil
}

// layOut deals cores to machines, by role, and returns the cores that are left. Spares come last among the stages'.
func (m machineShape) layOut(cores []int) (machines map[testbed.Role][]*machine, left []int) {
	take := func(n int) (taken []int) {
		cores, taken = cores[:len(cores)-n], slices.Clone(cores[len(cores)-n:])
		return taken
	}
	machines = map[testbed.Role][]*machine{}
	add := func(r testbed.Role, cores []int) {
		machines[r] = append(machines[r], &machine{Role: r, Index: len(machines[r]), Cores: cores})
	}
	for range m.Count + m.Spares {
		add(testbed.Stage, take(m.Cores))
	}
	for _, stage := range machines[testbed.Stage] {
		stage.Cable = testbed.Cable{Mbit: m.Mbit, Delay: time.Duration(m.DelayUS) * time.Microsecond}
	}
	for range m.GatewayMachines {
		add(testbed.Gateway, take(m.GatewayCores))
	}
	for _, gateway := range machines[testbed.Gateway][m.FreeGateways:] {
		gateway.Cable = m.gatewayCable()
	}
	shared := take(m.directoryCores())
	for range directoryMembers {
		add(testbed.Directory, shared)
	}
	return machines, cores
}
