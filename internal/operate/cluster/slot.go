package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernhollow.example/baton/internal/roster"
)

// memberRole completes the roles of package roster. A role is also the command that runs it.
const memberRole roster.Role = "directory"

// A name that keeps crashing is restarted after twice the wait each time, until a process lasts.
const (
	shortestBackoff = 100 * time.Millisecond
	longestBackoff  = 10 * time.Second
	lastingRun      = 30 * time.Second
)

// slot is a name that the supervisor looks after. It has several processes during a move, or
// while one that was replaced is frozen.
type slot struct {
	name           string
	role           roster.Role
	replica, stage int
	flags          []string      // all but the name
	turn           chan struct{} // held by whatever is giving the name a new process

	// Guarded by Cluster.mu.
	running []*process // oldest first
	ports   []int      // where its processes have listened, the latest first
	lastPID int        // of the process that exited last
	backoff time.Duration
	// due means that the name is owed a process whenever it has none: it was added, or it crashed.
	// A drain ends that.
	due bool
}

// staying returns the oldest process that has not been told to leave, or nil. Cluster.mu is held.
func (s *slot) staying() *process {
	for _, p := range s.running {
		if !p.retired.Load() {
			return p
		}
	}
	return nil
}

func memberName(index int) string { return "directory/" + strconv.Itoa(index) }

func (c *Cluster) memberSlot(index int) *slot {
	var peers []string
	for member := range c.config.Directories {
		peers = append(peers, memberName(member)+"="+c.members.peer(member))
	}
	name := memberName(index)
	return c.slotFor(&slot{name: name, role: memberRole, flags: slices.Concat([]string{
		"--data-dir", c.home.path(name), "--listen", c.members.client(index),
		"--peer-listen", c.members.peer(index), "--peers", strings.Join(peers, ","),
	}, c.config.DirectoryFlags)})
}

func (c *Cluster) gatewaySlot(index int) *slot {
	return c.slotFor(&slot{name: roster.GatewayName(index), role: roster.Gateway, flags: slices.Concat([]string{
		"--directory", strings.Join(c.Endpoints(), ","), "--http", loopback(c.config.Port + index), "--history", HistoryDir(string(c.home)),
	}, c.config.GatewayFlags)})
}

// replicaSlots returns the stages of the replicas from first up to, but not including, end.
func (c *Cluster) replicaSlots(first, end int) []*slot {
	flags := slices.Concat([]string{"--directory", strings.Join(c.Endpoints(), ",")}, c.config.StageFlags)
	var slots []*slot
	for replica := first; replica < end; replica++ {
		for stage := range c.config.Stages {
			name := roster.StageName(c.config.Model, replica, stage)
			slots = append(slots, c.slotFor(&slot{name: name, role: roster.Stage, replica: replica, stage: stage, flags: flags}))
		}
	}
	return slots
}

// slotFor returns the slot with the name of fresh, which it adds if there is none.
func (c *Cluster) slotFor(fresh *slot) *slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.slots[fresh.name] == nil {
		fresh.turn = make(chan struct{}, 1)
		c.slots[fresh.name] = fresh
	}
	return c.slots[fresh.name]
}

// find returns the slot of a name that is part of the cluster at its present size.
func (c *Cluster) find(name string) (*slot, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.slots[name]; s != nil && !c.scaledAway(s) {
		return s, nil
	}
	return nil, fmt.Errorf(`"baton up" has no name %q: it runs %d x %d stage, %d gateway and %d directory processes, named like %s, gateway/0 and directory/0`,
		name, c.replicas, c.config.Stages, c.config.Gateways, c.config.Directories, roster.StageName(c.config.Model, 0, 0))
}

// scaledAway is called with c.mu held.
func (c *Cluster) scaledAway(s *slot) bool { return s.role == roster.Stage && s.replica >= c.replicas }

func (c *Cluster) running(s *slot) []*process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(s.running)
}

// takeTurn waits until nothing else is giving the name a new process.
func (s *slot) takeTurn(ctx context.Context) (done func(), err error) {
	select {
	case s.turn <- struct{}{}:
		return func() { <-s.turn }, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("an earlier command on %s has not finished: %w", s.name, context.Cause(ctx))
	}
}

// claim is the flag with which a process is given its name.
type claim string

const (
	whenFree claim = "--name"
	takeOver claim = "--replace"
)

// launch gives the slot a new process.
func (c *Cluster) launch(s *slot, how claim) (*process, error) {
	c.launching.RLock()
	defer c.launching.RUnlock()
	if c.ctx.Err() != nil {
		return nil, context.Cause(c.ctx)
	}
	args := slices.Concat([]string{c.config.Program, string(s.role), string(how), s.name}, s.flags, c.memoryFlags(s))
	port := 0
	if s.role != memberRole {
		port = c.portFor(s)
		args = append(args, "--listen", loopback(port))
	}
	p, err := spawn(s.name, cmp.Or(c.pinned, c.config.Program), args, c.home.log(s.name))
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	p.port, s.running = port, append(s.running, p)
	away := c.scaledAway(s)
	if c.config.ShareMemory && s.role == roster.Stage { // a scale may have changed it since the flag
		p.sendMemory(c.memoryShare())
	}
	c.mu.Unlock()
	if away { // a scale overtook this launch
		p.retire(c.config.DrainLimit)
	}
	c.tasks.Go(func() { c.supervise(s, p, how) })
	return p, nil
}

// portFor returns the latest of a slot's ports that is free, since gateways with no directory look for a stage
// where it last was. It returns 0, for any port, if the machine has none to reserve.
func (c *Cluster) portFor(s *slot) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	free := func(port int) bool {
		return !slices.ContainsFunc(s.running, func(p *process) bool { return p.port == port }) && checkFree(port) == nil
	}
	var port int
	if i := slices.IndexFunc(s.ports, free); i >= 0 {
		port = s.ports[i]
		s.ports = slices.Delete(s.ports, i, i+1)
	} else {
		port, _ = c.ports.Choose(1)
	}
	s.ports = slices.Insert(s.ports, 0, port)
	return port
}

// supervise follows a process to its end, and replaces it if that leaves its name with a crash to repair.
func (c *Cluster) supervise(s *slot, p *process, how claim) {
	p.follow()
	c.mu.Lock()
	crashed := !p.retired.Load() && !p.cmd.ProcessState.Success()
	s.running = slices.DeleteFunc(s.running, func(other *process) bool { return other == p })
	s.lastPID = p.pid()
	if time.Since(p.began) > lastingRun {
		s.backoff = 0
	}
	switch {
	case p.retired.Load() || p.jilted > 0 && !crashed:
	case crashed: // with no restarts, a name that has yet to serve is left for the next scale
		s.due = c.config.Restart || s.due && !p.isReady()
		for _, holder := range s.running {
			if how == takeOver {
				holder.jilted++
				c.tasks.Go(func() { c.seeIfItStays(holder, p) })
			}
		}
	case p.isReady() || how == whenFree: // it was drained by hand, which a move that is called off is not
		s.due = false
	}
	c.mu.Unlock()
	close(p.exited)

	switch {
	case c.ctx.Err() != nil:
		return
	case crashed:
		c.config.Logger.Warn("process crashed", "name", s.name, "pid", p.pid(), "cause", p.cmd.ProcessState.String(), "log", p.log)
	case p.overdue.Load():
		c.config.Logger.Warn("process killed, since its drain was overdue", "name", s.name, "pid", p.pid())
	default:
		c.config.Logger.Info("process left", "name", s.name, "pid", p.pid())
	}
	for c.config.Restart && !p.retired.Load() {
		if _, vacant := c.provision(s); !vacant {
			return
		}
		err := c.restart(s)
		if err == nil || c.ctx.Err() != nil {
			return
		}
		c.config.Logger.Error("cannot restart", "name", s.name, "error", err)
	}
}

// restart repairs a crash, unless an operator deals with the name first.
func (c *Cluster) restart(s *slot) error {
	c.mu.Lock()
	s.backoff = min(max(2*s.backoff, shortestBackoff), longestBackoff)
	wait := s.backoff/2 + rand.N(s.backoff/2)
	c.mu.Unlock()
	if err := sleep(c.ctx, wait); err != nil {
		return err
	}
	_, err := c.provide(c.ctx, s)
	return err
}

// provide returns the process of a name that is due one, and launches it if there is none.
// For any other name it returns nil.
func (c *Cluster) provide(ctx context.Context, s *slot) (*process, error) {
	if p, vacant := c.provision(s); !vacant {
		return p, nil
	}
	done, err := s.takeTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if p, vacant := c.provision(s); !vacant {
		return p, nil
	}
	return c.launch(s, whenFree)
}

// provision returns the process of a name that is due one, and reports whether it lacks it.
func (c *Cluster) provision(s *slot) (p *process, vacant bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.due {
		p = s.staying()
	}
	return p, s.due && p == nil
}

// markDue records that each slot is owed a process.
func (c *Cluster) markDue(slots []*slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range slots {
		s.due = true
	}
}

// retire drains the slot's processes, calls off any restart, and returns those still running.
func (c *Cluster) retire(s *slot) []*process {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range s.running {
		p.retire(c.config.DrainLimit)
	}
	s.due = false
	return slices.Clone(s.running)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
