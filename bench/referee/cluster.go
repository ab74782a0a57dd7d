package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// process is one row of `baton status --json`.
type process struct {
	Name    string `json:"name"`
	PID     int    `json:"pid"`
	State   string `json:"state"`
	Live    int    `json:"live"`
	URL     string `json:"url"`
	Leader  bool   `json:"leader"`
	Replica int    `json:"replica"`
	Stage   int    `json:"stage"`
	role    role
	seat    string // on machines, what stays the same through restarts, moves and changes of name
	ousted  bool   // a victim that lost its name to another process, and never came back
}

// role is the list in which a process appears.
type role int

const (
	stageRole role = iota
	gatewayRole
	directoryRole
)

func isStage(p process) bool     { return p.role == stageRole }
func isGateway(p process) bool   { return p.role == gatewayRole }
func isDirectory(p process) bool { return p.role == directoryRole }

type status struct {
	Directories []process `json:"directories"`
	Gateways    []process `json:"gateways"`
	Endpoints   []process `json:"endpoints"`
}

func (s status) all() []process { return slices.Concat(s.Directories, s.Gateways, s.Endpoints) }

// held adds up the generations that live processes say they are running.
func held(all []process) (n int) {
	for _, p := range all {
		if p.Live > 0 && owned(p.PID) {
			n += p.Live
		}
	}
	return n
}

const directoryMembers = 3

// cluster is one `baton up` or one fleet, driven only through its commands.
type cluster struct {
	baton, dir string
	up         *exec.Cmd
	exited     chan struct{}
	fleet      *fleet

	cpu map[int]time.Duration // by pid, including processes that have since died

	asking     sync.Mutex // held while a status command runs
	mu         sync.Mutex
	last       status
	showedWork bool // some status had a generation on a stage
}

func startCluster(ctx context.Context, baton string, shape clusterShape, port int) (*cluster, error) {
	if err := adoptOrphans(); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "referee-")
	if err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(dir, "up.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	c := &cluster{baton: baton, dir: dir, exited: make(chan struct{}), cpu: map[int]time.Duration{}}
	c.up = exec.Command(baton, strings.Fields(fmt.Sprintf(
		"up --no-restart --port %d --directories %d --gateways %d --replicas %d",
		port, directoryMembers, shape.Gateways, shape.Replicas))...)
	c.up.Args = slices.Concat(c.up.Args, shape.modelFlags(), shape.stageFlags(), c.locate())
	c.up.Stdout, c.up.Stderr = log, log
	c.up.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := c.up.Start(); err != nil {
		return nil, err
	}
	go func() { _ = c.up.Wait(); close(c.exited) }()

	deadline := time.After(2 * time.Minute)
	for {
		if c.refresh(ctx) == nil && c.status().ready(shape) {
			return c, nil
		}
		select {
		case <-time.After(200 * time.Millisecond):
			continue
		case <-c.exited:
		case <-deadline:
		case <-ctx.Done():
		}
		c.stop()
		return nil, fmt.Errorf("status and /ready never showed a ready cluster: see %s", log.Name())
	}
}

// ready reports whether every node serves, the directory has a leader and every gateway passes /ready.
func (s status) ready(shape clusterShape) bool {
	notReady := func(gateway process) bool { return !answersReady(gateway.URL) }
	return len(serving(s.Endpoints)) == shape.Replicas*shape.Stages && len(serving(s.Gateways)) == shape.Gateways &&
		len(serving(s.Directories)) == directoryMembers &&
		slices.ContainsFunc(s.Directories, func(p process) bool { return p.Leader }) &&
		!slices.ContainsFunc(s.Gateways, notReady)
}

// locate returns the flags by which a command finds the cluster.
func (c *cluster) locate() []string {
	if c.fleet != nil {
		return c.fleet.locate()
	}
	return []string{"--dir", filepath.Join(c.dir, "cluster")}
}

func (c *cluster) command(ctx context.Context, limit time.Duration, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.baton, append(args, c.locate()...)...)
	cmd.WaitDelay = time.Second
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("baton %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(exit.Stderr))
	}
	return out, err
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
	var s status
	out, err := c.command(ctx, 3*time.Second, "status", "--json")
	if err != nil {
		return err
	}
	if err := json.Unmarshal(out, &s); err != nil {
		return fmt.Errorf("baton status --json: %w", err)
	}
	for i := range s.Gateways {
		s.Gateways[i].role = gatewayRole
	}
	for i := range s.Directories {
		s.Directories[i].role = directoryRole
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
func (c *cluster) stats() map[int]procStat {
	if c.fleet != nil {
		return c.fleet.stats()
	}
	return family(c.up.Process.Pid)
}

// usage returns the CPU time spent so far by the cluster's processes, and their private memory now.
func (c *cluster) usage() (cpu time.Duration, memory int64) {
	for pid, stat := range c.stats() {
		c.cpu[pid] = stat.cpu
		memory += privateMemory(pid)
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
	} else {
		_ = c.up.Process.Signal(os.Interrupt)
		select {
		case <-c.exited:
		case <-time.After(30 * time.Second):
		}
	}
	time.Sleep(200 * time.Millisecond)
	for pid := range family(os.Getpid()) {
		if pid != os.Getpid() {
			orphans++
			sendSignal(pid, syscall.SIGKILL)
		}
	}
	return orphans
}

func serving(all []process) []process {
	return slices.DeleteFunc(slices.Clone(all), func(p process) bool { return p.State != "serving" })
}
