// Package cluster runs a whole cluster on this machine, each node as its own process. It is the
// supervisor behind `baton up`: it starts the nodes, restarts those that crash, carries out an
// operator's commands, and leaves no process behind.
//
// The nodes do not depend on it. They find each other through the directory, as on real machines.
package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

// The largest cluster that one machine is asked to run.
const (
	maxDirectories = 7
	maxGateways    = 256
	maxStages      = 4000
)

// minStarting is how many processes may be starting at once, on a machine with fewer cores.
const minStarting = 8

// oldLeaseTime is the longest that a start waits for the leases of the last run to end.
const oldLeaseTime = 10 * time.Second

// stopGrace is how long gateways get to end their streams when the cluster stops.
const stopGrace = time.Second

// Config describes a cluster.
type Config struct {
	// Program is the baton executable. The default is the one that is running, whatever becomes of its file.
	Program string
	// Dir holds the cluster's state, logs and control socket. It is created if missing.
	Dir string
	// Port is the first gateway's port, and the others follow it. 0 chooses free ones.
	Port int

	Directories, Gateways, Replicas int
	// Model and Stages are the model's name and depth. They must agree with the flags below.
	Model  string
	Stages int

	// DirectoryFlags, GatewayFlags and StageFlags are added to each node's command line.
	DirectoryFlags, GatewayFlags, StageFlags []string
	// ShareMemory divides the machine's memory among the stages, however many there come to be.
	ShareMemory bool
	// DirectoryTLS lets the supervisor read the directory, if the flags give it a key. It is called
	// for each reading, and returns nil if there is no key.
	DirectoryTLS func() (*tls.Config, error)

	// DrainLimit is how long a process may take to leave before it is killed. 0 sets no limit.
	DrainLimit time.Duration
	// SaveTime is how much longer a stop waits for gateways, if they have records to save.
	SaveTime time.Duration
	// Restart replaces processes that crash. One that is drained or replaced stays away.
	Restart bool
	Logger  *slog.Logger
}

// Validate reports the first number that is out of range.
func (c Config) Validate() error {
	switch {
	case c.Directories < 1 || c.Directories > maxDirectories:
		return fmt.Errorf("directories is %d, want 1 to %d", c.Directories, maxDirectories)
	case c.Gateways < 1 || c.Gateways > maxGateways:
		return fmt.Errorf("gateways is %d, want 1 to %d", c.Gateways, maxGateways)
	case c.Port < 0 || c.Port > 1<<16-c.Gateways:
		return fmt.Errorf("port is %d, want 0 to %d", c.Port, 1<<16-c.Gateways)
	case c.Stages < 1:
		return fmt.Errorf("stages is %d, want at least 1", c.Stages)
	}
	return c.checkReplicas(c.Replicas)
}

func (c Config) checkReplicas(replicas int) error {
	if most := maxStages / c.Stages; replicas < 0 || replicas > most {
		return fmt.Errorf("replicas is %d, want 0 to %d", replicas, most)
	}
	return nil
}

// Cluster is a running supervisor. It is safe for concurrent use.
type Cluster struct {
	config  Config
	home    home
	pinned  string // what is run in place of config.Program, if that is this program
	ports   Ports
	members memberPorts

	ctx       context.Context // ends when the cluster stops
	cancel    context.CancelCauseFunc
	launching sync.RWMutex   // read-held across a launch, so that Close misses no process
	tasks     sync.WaitGroup // one for each process
	undo      []func()       // what Close gives back, last first
	closing   sync.Once
	scaling   sync.Mutex // held while the number of replicas changes

	mu       sync.Mutex
	slots    map[string]*slot
	replicas int
	// mostReplicas bounds the replicas that may still be leaving.
	mostReplicas int
}

// Start starts a cluster, and returns once every node serves. ctx bounds only the starting.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Cluster{config: config, slots: map[string]*slot{}, replicas: config.Replicas}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	err := c.prepare()
	if err == nil {
		err = c.startNodes(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// prepare takes the folder and the ports, and opens the control socket.
func (c *Cluster) prepare() error {
	dir, err := filepath.Abs(c.config.Dir)
	if err != nil {
		return err
	}
	c.home = home(dir)
	release, err := c.home.occupy()
	if err != nil {
		return err
	}
	c.undo = append(c.undo, release, c.ports.Release)
	if c.config.Program == "" {
		if c.config.Program, err = os.Executable(); err == nil {
			c.pinned, err = c.home.pinProgram(c.config.Program)
		}
		if err != nil {
			return fmt.Errorf("keep the program for restarts: %w", err)
		}
	}

	if c.config.Port == 0 {
		c.config.Port, err = c.ports.Choose(c.config.Gateways)
	} else {
		err = c.ports.insist(c.config.Port, c.config.Gateways)
	}
	if err != nil {
		return err
	}
	if c.members, err = c.home.directoryPorts(&c.ports, c.config.Directories); err != nil {
		return err
	}
	return c.serveControl()
}

func (c *Cluster) startNodes(ctx context.Context) error {
	var members, gateways []*slot
	for index := range c.config.Directories {
		members = append(members, c.memberSlot(index))
	}
	for index := range c.config.Gateways {
		gateways = append(gateways, c.gatewaySlot(index))
	}
	c.scaling.Lock()
	defer c.scaling.Unlock()
	stages := c.replicaSlots(0, c.config.Replicas)
	c.markDue(slices.Concat(members, stages, gateways))
	start := func(slots []*slot) error {
		group, ctx := errgroup.WithContext(ctx) // one failure ends the start
		return c.provideAll(ctx, group, slots)
	}
	if err := start(members); err != nil {
		return err
	}
	freeing, stopFreeing := context.WithCancel(ctx)
	defer stopFreeing()
	go c.freeLastRun(freeing)
	defer time.AfterFunc(oldLeaseTime, func() { // a member with a damaged folder names the command that it waits for
		if _, err := c.readDirectory(freeing); err != nil && freeing.Err() == nil {
			c.config.Logger.Warn("waiting for the directory", "cause", err)
		}
	}).Stop()
	if err := start(stages); err != nil {
		return err
	}
	// Gateways go last, so that each one's first view of the directory has every stage, and nothing else.
	c.forgetLastRun(ctx)
	c.clearBooks(ctx)
	if err := start(gateways); err != nil || len(stages) == 0 {
		return err
	}
	return c.awaitGateways(ctx)
}

// forgetLastRun keeps the live page from missing the processes of an earlier cluster in the folder.
// The directory lists them until their leases end, and the gateways' files for a week.
func (c *Cluster) forgetLastRun(ctx context.Context) {
	if err := chronicle.ForgetProcesses(HistoryDir(string(c.home))); err != nil {
		c.config.Logger.Warn("the live page may miss processes of the last run", "error", err)
	}
	ctx, cancel := context.WithTimeout(ctx, oldLeaseTime)
	defer cancel()
	for {
		report, err := c.readDirectory(ctx)
		c.mu.Lock()
		lingering := slices.ContainsFunc(slices.Concat(report.Gateways, report.Endpoints), c.hasExited)
		c.mu.Unlock()
		if err == nil && !lingering || sleep(ctx, 5*pollInterval) != nil {
			return
		}
	}
}

// provideAll waits until each slot that is due a process has one that serves. Only a few are starting
// at any time, so that those already serving keep their share of the CPU.
func (c *Cluster) provideAll(ctx context.Context, group *errgroup.Group, slots []*slot) error {
	group.SetLimit(max(runtime.GOMAXPROCS(0), minStarting))
	for _, s := range slots {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			p, err := c.provide(ctx, s)
			if p == nil {
				return err
			}
			return p.awaitReady(ctx)
		})
	}
	return group.Wait()
}

// awaitGateways returns once every gateway has seen enough stages to accept a request. A cordon from the
// last run ends the wait too, since only a running cluster can be rid of it.
func (c *Cluster) awaitGateways(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	ready := func(url string) bool {
		reply, err := client.Get(url + "/ready")
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		return reply.StatusCode == http.StatusOK
	}
	for _, url := range c.URLs() {
		for !ready(url) {
			if c.warnIfCordoned(ctx) {
				return nil
			}
			if err := sleep(ctx, pollInterval); err != nil {
				return fmt.Errorf("the gateway at %s accepts no requests (see %s): %w", url, c.home.path("logs"), err)
			}
		}
	}
	return nil
}

func (c *Cluster) warnIfCordoned(ctx context.Context) bool {
	report, _ := c.readDirectory(ctx) // a failure shows no cordon
	if !slices.ContainsFunc(report.All(), func(p status.Process) bool { return p.State == status.Cordoned }) {
		return false
	}
	c.config.Logger.Warn("requests may be refused until baton uncordon lifts the last run's cordons", "cordons", report.Controls.Cordons)
	return true
}

// URLs returns each gateway's address for clients, by index.
func (c *Cluster) URLs() []string {
	urls := make([]string, c.config.Gateways)
	for index := range urls {
		urls[index] = "http://" + loopback(c.config.Port+index)
	}
	return urls
}

// Endpoints returns each directory member's address for nodes, by index.
func (c *Cluster) Endpoints() []string {
	endpoints := make([]string, c.config.Directories)
	for index := range endpoints {
		endpoints[index] = c.members.client(index)
	}
	return endpoints
}

// Close stops every process, frozen ones too, and returns when they have exited.
func (c *Cluster) Close() {
	c.closing.Do(func() {
		c.launching.Lock()
		c.cancel(errors.New("the cluster is stopping"))
		c.launching.Unlock()

		// Gateways go first, so that their clients get an error and nothing fails over.
		gateways := c.processes(roster.Gateway)
		for _, p := range gateways {
			p.dismiss()
		}
		grace, cancel := context.WithTimeout(context.Background(), stopGrace+c.config.SaveTime)
		defer cancel()
		_ = awaitExit(grace, gateways) // those that are late are killed with the rest
		for _, p := range slices.Concat(gateways, c.processes(roster.Stage), c.processes(memberRole)) {
			p.signal(syscall.SIGKILL)
		}
		c.tasks.Wait()
		for _, undo := range slices.Backward(c.undo) {
			undo()
		}
	})
}

func (c *Cluster) processes(role roster.Role) []*process {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all []*process
	for _, s := range c.slots {
		if s.role == role {
			all = append(all, s.running...)
		}
	}
	return all
}
