package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

const (
	pollInterval = 20 * time.Millisecond
	// noticeTime lets a signal that was sent just before a start take effect. A gateway may put its drain off for 1 s.
	noticeTime = 2 * time.Second
	// exitTime is how long a process that has lost its name may take to exit, unless it is frozen.
	exitTime = 2 * time.Second
)

// Signal sends a signal to the process that has a name, and returns its pid. During a move, that
// is the old holder until the newcomer has taken over.
func (c *Cluster) Signal(name string, signal os.Signal) (pid int, err error) {
	s, err := c.find(name)
	if err != nil {
		return 0, err
	}
	running := c.running(s)
	if len(running) == 0 {
		return 0, noProcess(name)
	}
	holder := running[0]
	for _, p := range running {
		if p.isReady() {
			holder = p
		}
	}
	return holder.pid(), holder.cmd.Process.Signal(signal)
}

// ReloadGateways sends SIGHUP to every gateway that serves. One that is starting reads its files anyway.
func (c *Cluster) ReloadGateways() {
	for _, p := range c.processes(roster.Gateway) {
		if p.isReady() {
			p.signal(syscall.SIGHUP)
		}
	}
}

func noProcess(name string) error { return fmt.Errorf("%s has no process", name) }

// Start gives a new process to a name that is gone or leaving, and returns once that one serves.
func (c *Cluster) Start(ctx context.Context, name string) error {
	s, err := c.find(name)
	if err != nil {
		return err
	}
	done, err := s.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer done()
	if err := c.awaitVacancy(ctx, s); err != nil {
		return err
	}
	old := c.retire(s)
	if s.role != roster.Stage { // the newcomer needs their ports
		if err := awaitExit(ctx, old); err != nil {
			return err
		}
	}
	p, err := c.launch(s, whenFree)
	if err != nil {
		return err
	}
	if err := p.awaitReady(ctx); err != nil || s.role != memberRole {
		return err
	}
	return c.awaitVoter(ctx, p)
}

// awaitVoter returns once a member serves, which is later than it listens. With no quorum it may be
// waiting for the others to be started, so there is nothing to wait for.
func (c *Cluster) awaitVoter(ctx context.Context, p *process) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		report, err := c.Status(ctx)
		switch i := slices.IndexFunc(report.Directories, func(row status.Process) bool { return row.Name == p.name }); {
		case errors.Is(err, etcd.ErrNoQuorum), i >= 0 && report.Directories[i].State == status.Serving:
			return nil
		case i >= 0 && report.Directories[i].State == status.Gone:
			<-p.exited
			return p.failure()
		}
		if err := sleep(ctx, 5*pollInterval); err != nil {
			return fmt.Errorf("%s is not serving yet (see %s): %w", p.name, p.log, err)
		}
	}
}

// awaitVacancy fails if the name has a process that is not on its way out.
func (c *Cluster) awaitVacancy(ctx context.Context, s *slot) error {
	for deadline := time.Now().Add(noticeTime); ; {
		staying := slices.DeleteFunc(c.running(s), func(p *process) bool { return p.retired.Load() || c.isLeaving(ctx, s, p) })
		if len(staying) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s is already running as pid %d", s.name, staying[0].pid())
		}
		if err := sleep(ctx, 5*pollInterval); err != nil {
			return err
		}
	}
}

// isLeaving reports whether someone else has killed or drained the process, or it has lost its lease.
func (c *Cluster) isLeaving(ctx context.Context, s *slot, p *process) bool {
	if isDying(p.pid()) {
		return true
	}
	if s.role == memberRole {
		return false
	}
	report, err := c.Status(ctx)
	return err == nil && slices.ContainsFunc(report.All(), func(row status.Process) bool {
		return row.PID == p.pid() && (row.State == status.Draining || row.State == status.Lapsed)
	})
}

// Move hands a stage's name and generations to a new process. It returns once that one holds the
// name and the old one has exited. An old one that is frozen exits when it wakes, or is killed.
func (c *Cluster) Move(ctx context.Context, name string) error {
	s, err := c.find(name)
	if err != nil {
		return err
	}
	if s.role != roster.Stage {
		return fmt.Errorf("only a stage can move: drain %s and start it again", name)
	}
	done, err := s.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer done()
	old := c.running(s)
	p, err := c.launch(s, takeOver)
	if err != nil {
		return err
	}
	if err := p.awaitReady(ctx); err != nil {
		return err
	}
	old = slices.DeleteFunc(old, func(p *process) bool { return p.retired.Load() })
	for _, p := range old {
		p.retire(c.config.DrainLimit)
	}
	exiting, cancel := context.WithTimeout(ctx, exitTime)
	defer cancel()
	if err := awaitExit(exiting, old); err != nil {
		c.config.Logger.Warn("the old holder will leave when it wakes", "name", name)
	}
	return nil
}

// seeIfItStays ends the doubt about a holder whose newcomer has crashed, if it still serves when that one's lease
// is over. A later drain is then an operator's.
func (c *Cluster) seeIfItStays(holder, newcomer *process) {
	for sleep(c.ctx, noticeTime) == nil {
		select {
		case <-holder.exited:
			return
		default:
		}
		report, _ := c.readDirectory(c.ctx) // an empty one shows nobody serving
		listed := func(row status.Process) bool { return row.PID == newcomer.pid() }
		serves := func(row status.Process) bool { return row.PID == holder.pid() && row.State == status.Serving }
		if slices.ContainsFunc(report.Endpoints, serves) && !slices.ContainsFunc(report.Endpoints, listed) {
			c.mu.Lock()
			holder.jilted--
			c.mu.Unlock()
			c.config.Logger.Info("the holder stays after a failed move", "name", holder.name, "pid", holder.pid())
			return
		}
	}
}

// Drain ends the process of a name once it has handed over or finished its work.
func (c *Cluster) Drain(ctx context.Context, name string) error {
	s, err := c.find(name)
	if err != nil {
		return err
	}
	leaving := c.retire(s) // this calls off a start or a move, which has the turn
	done, err := s.takeTurn(ctx)
	if err != nil {
		return err
	}
	leaving = append(leaving, c.retire(s)...) // a restart may have slipped in
	done()
	if len(leaving) == 0 {
		return noProcess(name)
	}
	// Those that began before the last holder were replaced, and may be frozen for good.
	var holder *process
	for _, p := range leaving {
		if p.isReady() && (holder == nil || p.began.After(holder.began)) {
			holder = p
		}
	}
	leaving = slices.DeleteFunc(leaving, func(p *process) bool { return holder != nil && p.began.Before(holder.began) })
	if err := awaitExit(ctx, leaving); err != nil {
		return err
	}
	if holder != nil && (!holder.cmd.ProcessState.Success() || holder.timedOut.Load()) {
		return holder.failure()
	}
	return nil
}

// Scale starts or drains the highest replicas, and returns once they serve or have exited. One stage's
// failure stops no other. With the present number, it finishes what an earlier call left undone.
func (c *Cluster) Scale(ctx context.Context, replicas int) error {
	if err := c.config.checkReplicas(replicas); err != nil {
		return err
	}
	coming, leaving := c.resize(replicas)
	defer c.shareMemory() // what the leavers had
	if err := cmp.Or(c.provideAll(ctx, new(errgroup.Group), coming), awaitExit(ctx, leaving)); err != nil {
		return err
	}
	if i := slices.IndexFunc(leaving, func(p *process) bool { return p.overdue.Load() || p.timedOut.Load() }); i >= 0 {
		return leaving[i].failure()
	}
	return nil
}

// resize sets the number of replicas, and returns what a scale has to wait for.
func (c *Cluster) resize(replicas int) (coming []*slot, leaving []*process) {
	c.scaling.Lock()
	defer c.scaling.Unlock()
	c.mu.Lock()
	before := c.replicas
	c.replicas, c.mostReplicas = replicas, max(c.mostReplicas, before)
	most := c.mostReplicas
	c.mu.Unlock()
	if replicas > before {
		c.shareMemory()
		c.markDue(c.replicaSlots(before, replicas))
	}
	if replicas >= before {
		coming = c.replicaSlots(0, replicas)
	}
	if replicas <= before {
		for _, s := range c.replicaSlots(replicas, most) {
			leaving = append(leaving, c.retire(s)...)
		}
	}
	return coming, leaving
}
