package main

import (
	"context"
	"fmt"
	"os"
	"referee/testbed"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

type (
	process = testbed.Row
	status  = testbed.Status
	machine = testbed.Machine
)

func isStage(p process) bool     { return p.Role == testbed.Stage }
func isGateway(p process) bool   { return p.Role == testbed.Gateway }
func isDirectory(p process) bool { return p.Role == testbed.Directory }

// held adds up the generations that live processes say they are running.
func held(all []process) (n int) {
	for _, p := range all {
		if p.Live > 0 && testbed.Owned(p.PID) {
			n += p.Live
		}
	}
	return n
}

const directoryMembers = 3

// cluster is one `baton up` or one fleet, driven only through its commands.
type cluster struct {
	testbed.Site
	baton string
	up    *testbed.Process
	fleet *fleet

	cpu map[int]time.Duration // by pid, including processes that have since died

	asking     sync.Mutex // held while a status command runs
	mu         sync.Mutex
	last       status
	showedWork bool // some status had a generation on a stage
}

// startCluster starts a workload's cluster, and waits until it is ready.
func startCluster(ctx context.Context, baton string, w workload, port int) (*cluster, error) {
	c := &cluster{baton: baton, cpu: map[int]time.Duration{}}
	if w.Cluster.Machines != nil {
		cores, err := isolate(*w.Cluster.Machines)
		if err != nil {
			return nil, err
		}
		c.fleet = newFleet(&c.Site, baton, w.Cluster, cores)
	}
	if err := testbed.AdoptOrphans(); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "referee-")
	if err != nil {
		return nil, err
	}
	c.Dir, c.Env = dir, os.Environ()
	if c.fleet != nil {
		err = c.fleet.boot(w.Seed)
	} else {
		err = c.startUp(w.Cluster, port)
	}
	for giveUp := time.Now().Add(2 * time.Minute); err == nil && (c.refresh(ctx) != nil || !ready(c.status(), w.Cluster)); {
		if !sleep(ctx, 200*time.Millisecond) || time.Now().After(giveUp) || c.lostAProcess() {
			err = fmt.Errorf("status and /ready never showed a ready cluster: see the logs in %s", dir)
		}
	}
	if err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *cluster) startUp(shape clusterShape, port int) (err error) {
	c.Env = append(c.Env, "BATON_DIR=cluster")
	flags := strings.Fields(fmt.Sprintf("--no-restart --port %d --directories %d --gateways %d --replicas %d",
		port, directoryMembers, shape.Gateways, shape.Replicas))
	c.up, err = c.Launch("up", slices.Concat([]string{c.baton, "up"}, flags, shape.modelFlags(), shape.stageFlags())...)
	return err
}

func (c *cluster) lostAProcess() bool {
	if c.fleet != nil {
		return slices.ContainsFunc(c.fleet.all(), node.gone)
	}
	return !testbed.Owned(c.up.PID)
}

// ready reports whether every node serves, the directory has a leader and every gateway passes /ready.
func ready(s status, shape clusterShape) bool {
	notReady := func(gateway process) bool { return !answersReady(gateway.URL) }
	return len(testbed.Serving(s.Endpoints)) == shape.Replicas*shape.Stages && len(testbed.Serving(s.Gateways)) == shape.Gateways &&
		len(testbed.Serving(s.Directories)) == directoryMembers &&
		slices.ContainsFunc(s.Directories, func(p process) bool { return p.Leader }) &&
		!slices.ContainsFunc(s.Gateways, notReady)
}

func answersReady(url string) bool {
	_, _, err := testbed.Get(url+"/ready", "")
	return err == nil
}

// status returns the newest status that refresh got: an old one while the directory is down.
func (c *cluster) status() status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last
}

// refresh asks for a new status, unless an answer is already on its way.
func (c *cluster) refresh(ctx context.Context) error {
	if !c.asking.TryLock() {
		return nil
	}
	defer c.asking.Unlock()
	s, err := c.Status(ctx, 3*time.Second, c.baton)
	if err != nil {
		return err
	}
	if c.fleet != nil {
		c.fleet.match(s)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = s
	c.showedWork = c.showedWork || slices.ContainsFunc(s.Endpoints, func(p process) bool { return p.Live > 0 })
	return nil
}

// stats covers a fleet's nodes, or `baton up` and all that it started.
func (c *cluster) stats() map[int]testbed.Stat {
	if c.fleet != nil {
		return c.fleet.stats()
	}
	return testbed.Family(c.up.PID)
}

// usage returns the CPU time spent so far by the cluster's processes, and their private memory now.
func (c *cluster) usage() (cpu time.Duration, memory int64) {
	for pid, stat := range c.stats() {
		c.cpu[pid] = stat.CPU
		memory += testbed.PrivateMemory(pid)
	}
	for _, spent := range c.cpu {
		cpu += spent
	}
	return cpu, memory
}

// stop ends the cluster. It kills and counts the processes that are left once `baton up` has exited or had 30 s to.
func (c *cluster) stop() (orphans int) {
	if c.fleet != nil {
		c.fleet.stop()
	} else if c.up != nil {
		c.up.Signal(syscall.SIGINT)
		c.up.EndsWithin(30 * time.Second)
	}
	time.Sleep(200 * time.Millisecond)
	for pid := range testbed.Family(os.Getpid()) {
		if pid != os.Getpid() {
			orphans++
			testbed.Signal(pid, syscall.SIGKILL)
		}
	}
	return orphans
}
