package baton

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/timesheet"
	"fernhollow.example/baton/internal/pool"
	"fernhollow.example/baton/internal/process"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/stage/readiness"
	"fernhollow.example/baton/internal/stage/schedule"
	"fernhollow.example/baton/internal/stage/scratch"
	"fernhollow.example/baton/internal/stage/worker"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
	"fernhollow.example/baton/internal/sys/quickexit"
	"fernhollow.example/baton/internal/sys/tuning"
	"fernhollow.example/baton/internal/sys/wallclocks"
	"fernhollow.example/baton/model"
)

// DefaultMemory as StageConfig.Memory means 60% of the limit of the process's cgroup, divided among
// the stages in it that use this default. With no such limit, it means 60% of the machine's memory,
// divided by the model's number of stages.
const DefaultMemory = 0

// MostNeeded as StageConfig.Stage takes a stage that nobody runs, or else one that lacks a peer, or else the one that limits
// the pipeline. So one pool of identical processes serves any model. It needs the directory, and AnyFree as the replica.
const MostNeeded = math.MinInt32

// DefaultKeepTurns is the default of StageConfig.KeepTurns.
const DefaultKeepTurns = 5 * time.Minute

// lastCallTimeout is how long a stage that has stopped in good order waits for its model to return.
const lastCallTimeout = 30 * time.Second

// typicalCall is the positions of the call by which stages' costs are compared.
const typicalCall = 32

// StageConfig sets a stage up.
type StageConfig struct {
	Node
	Model Model
	// Stage is the place in the pipeline, from 0, or MostNeeded.
	Stage int
	// Replica is the replica's number, or AnyFree.
	Replica int
	// Replace takes the name, and its running generations, from the process that holds it.
	// It fails if that process has other model settings or another protocol.
	Replace bool
	// Memory is the most bytes of state and logs that the stage holds, or DefaultMemory.
	Memory int64
	// KeepTurns is how long a finished turn's state is kept for the conversation's next turn.
	// Zero means DefaultKeepTurns, and a negative value keeps nothing.
	KeepTurns time.Duration
	// Store is the folder for standby copies and finished turns, or StoreInMemory. They go in a file
	// with no name, of at most four times Memory. The default is /var/tmp if that can be written.
	// A folder on a tmpfs means StoreInMemory.
	Store string
	// WarmUp matters only to an inexact model with no Settings. It has the stage compared with its peers on one
	// made-up input, since nothing else tells their weights apart. It is off because sound engines of such a
	// model may differ. Turn it on if they agree on a call that they run alone. See journal/book-of-answers.md.
	WarmUp bool
}

// StoreInMemory as StageConfig.Store keeps everything in memory, where it counts against Memory.
const StoreInMemory = "memory"

// defaultStore is on a disk by convention, where /tmp is often in memory.
const defaultStore = "/var/tmp"

// StageStats are a stage's gauges and counters.
type StageStats struct {
	HolderStats
	Node NodeStats
}

// Stage is a running stage. It is safe for concurrent use.
type Stage struct {
	process   process.Process
	index     int
	holder    *worker.Worker
	store     *scratch.File // may be nil
	readiness readiness.Probe
	meter     timesheet.Meter
	clocks    wallclocks.Set // the gateways', for when all of those have gone
	// mostMemory follows from the engine's capacity.
	mostMemory int64
	// modelErr is set before process.done is closed.
	modelErr error
}

// RunStage is the main function of a process that is one stage. The end of ctx drains the stage,
// and RunStage returns when it has stopped.
//
// It sets the whole process to one thread, or two for a [model.Overlapping] engine with cores to spare,
// frequent garbage collection and a soft memory limit that follows StageConfig.Memory.
// GOMAXPROCS, GOGC and GOMEMLIMIT in the environment take precedence.
// An engine that computes on several goroutines wants StartStage instead.
func RunStage(ctx context.Context, config StageConfig) error {
	tuning.Stage.Apply()
	quickexit.Prepare()
	stage, err := StartStage(ctx, config)
	if err != nil {
		return err
	}
	tuning.LimitMemory(stage.Memory())
	defer context.AfterFunc(ctx, stage.Drain)()
	return stage.Wait()
}

// StartStage starts a stage beside whatever else the process does. It loads the engine, warms it up,
// and returns once the stage holds its name, waiting for the name to be free, or serves as a guest. ctx bounds only that.
func StartStage(ctx context.Context, config StageConfig) (*Stage, error) {
	s := &Stage{}
	p := &s.process
	spec, err := config.prepare(p, config.Model, roster.Info{Role: roster.Stage, Replica: config.Replica, Stage: config.Stage})
	if err != nil {
		return nil, err
	}
	if config.Stage == MostNeeded && config.Replica == AnyFree && !config.Replace {
		ticket, err := pool.Take(ctx, p.Config.Directory, p.Info, p.Config.Logger)
		if err != nil {
			p.Finish()
			return nil, err
		}
		defer func() { go ticket.Linger(p.Done()) }()
		config.Stage, p.Info.Stage, p.Info.Ticket = ticket.Stage, ticket.Stage, ticket.ID
	}
	s.index = config.Stage
	prepared, err := s.load(ctx, config, spec)
	if err != nil {
		p.Finish()
		return nil, err
	}
	sharesMemory := config.Memory == DefaultMemory
	config = config.withDefaults(spec)
	settings := holder.Config{
		Spec: spec, Stage: config.Stage, Memory: config.Memory, KeepTurns: config.KeepTurns, Cores: runtime.NumCPU(),
		CPUTimes: cputime.Read, IdleTime: cputime.Idle, Window: holder.DefaultWindow, Audit: p.Recorder(), Logger: p.Config.Logger,
		WarmUpPace: prepared.Pace, WarmUpCall: prepared.Call, Sample: prepared.Sample, ForkBlock: prepared.ForkBlock, Drafts: prepared.Drafts,
		FarSource: leastSlowStep,
	}
	if limited, ok := prepared.Engine.(model.Limited); ok {
		settings.Limits = limited.Limits()
	}
	s.mostMemory = memoryFor(settings.Limits.Capacity, spec)
	settings.Memory = min(settings.Memory, s.mostMemory)
	if overlapping, ok := prepared.Engine.(model.Overlapping); ok {
		settings.Overlaps = overlapping.Overlaps()
	}
	if settings.Overlaps && runtime.NumCPU() >= 2*spec.Stages { // a machine is taken to run one replica
		tuning.OverlappingStage.Widen()
	}
	if err := s.openStore(config.Store); err != nil {
		p.Finish()
		return nil, err
	} else if s.store != nil {
		settings.Disk = s.store
	}
	s.holder = worker.New(holder.New(settings, schedule.New))
	info := p.Info
	p.StartDrain = s.Drain
	err = p.Listen(s.holder, func(question node.Question) ([]byte, error) {
		if question.Topic == node.TopicInvitation {
			return s.acceptInvitation(config, info, question.Argument)
		}
		if question.Topic == control.Topic {
			return json.Marshal(censusAnswer(p, info))
		}
		if question.Topic == wallclocks.Topic {
			known, _, err := s.clocks.Answer(question.Argument, clock.Now())
			return known, err
		}
		if question.Topic == node.TopicTime {
			return s.Timesheet(), nil
		}
		if question.Topic == process.TopicGiveWay {
			p.GiveWay()
			return nil, nil
		}
		if question.Topic != node.TopicDrain {
			return nil, fmt.Errorf("a stage knows nothing of %q", question.Topic)
		}
		s.Drain()
		return nil, nil
	})
	if err != nil {
		s.closeStore()
		return nil, err
	}
	if s.store != nil {
		s.store.Run(p.Node.Context(), p.Node.Do)
	}
	if sharesMemory {
		tuning.ShareCgroup(p.Node.Context(), s.SetMemory)
	}
	go s.run(prepared.Engine)
	s.meter.Start(p.Node.Context(), s.totalsReader(config.Stage, prepared.Engine))
	if freezable, ok := prepared.Engine.(model.Freezable); ok {
		go worker.AbandonIfFrozen(p.Node.Context(), freezable, func(ctx context.Context) bool { return p.MayHavePeer(ctx, info) })
	}

	name := func(replica int) string {
		p.Info.Replica = replica
		return roster.StageName(spec.Name, replica, config.Stage)
	}
	enter := func(ctx context.Context) error { return p.Claim(ctx, config.Replica, name) }
	if config.Replace {
		enter = func(ctx context.Context) error {
			return p.Replace(ctx, config.Replica, name, func(holder directory.Record) error { return s.readiness.CheckForMove(p, holder) })
		}
	}
	if err := p.Join(ctx, enter); err != nil {
		s.Drain()    // under a temporary name it may have work already
		_ = p.Wait() // err says more
		return nil, err
	}
	return s, nil
}

// load returns an engine that is ready for requests, and may share state with the stage's peers.
func (s *Stage) load(ctx context.Context, config StageConfig, spec model.Spec) (worker.Prepared, error) {
	p := &s.process
	if err := config.validate(spec); err != nil {
		return worker.Prepared{}, err
	}
	prepared, err := worker.Load(ctx, worker.Order{Model: config.Model, Spec: spec, Stage: config.Stage, WarmUp: config.WarmUp, Logger: p.Config.Logger})
	if err != nil {
		return worker.Prepared{}, err
	}
	p.Info.Sample, p.Info.Cost = prepared.Sample.String(), prepared.Call+typicalCall*prepared.Pace
	return prepared, p.GuardWeights(ctx, spec)
}

// memoryFor returns the memory in which no more than capacity positions fit. Logs take some of it too.
func memoryFor(capacity int, spec model.Spec) int64 {
	if capacity <= 0 {
		return math.MaxInt64
	}
	return int64(capacity) * int64(max(spec.StateBytes, 1))
}

func (s *Stage) openStore(dir string) (err error) {
	if dir == StoreInMemory {
		return nil
	}
	s.store, err = scratch.Create(cmp.Or(dir, defaultStore))
	switch {
	case err == nil:
	case errors.Is(err, scratch.ErrInMemory):
		s.process.Config.Logger.Info("standby copies and finished turns count as memory", "reason", err)
	case dir != "":
		return fmt.Errorf("store: %w", err)
	default:
		s.process.Config.Logger.Warn("standby copies and finished turns stay in memory", "error", err)
	}
	return nil
}

func (s *Stage) closeStore() {
	if s.store != nil {
		s.store.Close()
	}
}

// run computes until the node stops, and then ends the process. After a failure it does not wait
// for the model, which may be stuck in a call for ever.
func (s *Stage) run(engine model.Engine) {
	p := &s.process
	defer p.Finish()
	defer s.closeStore()
	if watched, ok := engine.(model.Watched); ok {
		life := watched.Lifetime()
		defer context.AfterFunc(life, func() { worker.StopSoon(p.Node.Stop, context.Cause(life)) })()
	}
	idle := make(chan struct{})
	go func() {
		s.holder.Compute(p.Node, engine)
		close(idle)
	}()
	<-p.Node.Context().Done()
	if p.Failure() != nil {
		return
	}
	select {
	case <-idle:
	case <-time.After(lastCallTimeout):
		s.modelErr = fmt.Errorf("the model is still in a call, %v after the stage stopped", lastCallTimeout)
	}
}

// withDefaults returns a config whose Memory is in bytes, and whose KeepTurns is 0 to keep nothing.
func (c StageConfig) withDefaults(spec model.Spec) StageConfig {
	if c.Memory == DefaultMemory {
		c.Memory = tuning.DefaultMemory(spec.Stages)
	}
	c.KeepTurns = max(cmp.Or(c.KeepTurns, DefaultKeepTurns), 0)
	return c
}

func (c StageConfig) validate(spec model.Spec) error {
	switch {
	case c.Stage == MostNeeded:
		return errors.New("a process that takes the stage that is most needed can name no replica, and replace none")
	case c.Stage < 0 || c.Stage >= spec.Stages:
		return fmt.Errorf("stage is %d, but the model has stages 0 to %d", c.Stage, spec.Stages-1)
	case c.Replica < AnyFree:
		return fmt.Errorf("replica is %d, want 0 or more", c.Replica)
	case c.Replace && c.Replica == AnyFree:
		return errors.New("to replace a stage, say which replica")
	case c.Memory < 0:
		return fmt.Errorf("memory is %d bytes, want more than 0", c.Memory)
	}
	return nil
}

// Name returns the stage's endpoint name, such as fake/r0/s2.
func (s *Stage) Name() string { return s.process.Node.Name() }

// Index returns the stage's place in the pipeline, from 0.
func (s *Stage) Index() int { return s.index }

// Drain starts handing the stage's generations to its peers, or finishing them if it has none.
// The stage then stops.
func (s *Stage) Drain() {
	s.process.Drain(s.holder.Drain, s.holder.Drained, s.holder.Halt)
}

// Wait returns when the stage has stopped. If it was drained, closed or replaced, the error is nil
// and the model is idle. After an error, the model may still be in a call.
func (s *Stage) Wait() error {
	if err := s.process.Wait(); err != nil {
		return err
	}
	return s.modelErr
}

// Alive returns nil until the stage has stopped. Trouble elsewhere, such as an outage of the
// directory, does not fail it, so it suits a liveness probe.
func (s *Stage) Alive() error {
	if !s.process.Node.Do(func(clock.Time) {}) {
		return errors.New("the stage has stopped")
	}
	return nil
}

// Ready returns nil if some gateway says that it can give the stage work, or if the cluster has had
// no gateway to ask. Otherwise it returns the reason. It may take half a second, and suits a readiness probe.
func (s *Stage) Ready() error {
	if err := s.Alive(); err != nil {
		return err
	}
	if s.process.Draining.Load() {
		return errors.New("the stage is draining")
	}
	if s.process.Node.Stats().LeaseLeft <= 0 {
		return errors.New("the stage has no lease from the directory")
	}
	if err := s.miscomputes(); err != nil {
		return err
	}
	return s.readiness.Check(&s.process)
}

// Memory returns the most bytes of state and logs that the stage holds.
func (s *Stage) Memory() (bytes int64) {
	s.process.Node.Inspect(func(clock.Time) { bytes = s.holder.Memory() })
	return bytes
}

// SetMemory changes that limit, as when more stages come to share the machine. Running generations
// keep their state. A limit that is not above zero is ignored.
func (s *Stage) SetMemory(bytes int64) {
	if bytes > 0 {
		s.process.Node.Do(func(clock.Time) { s.holder.SetMemory(min(bytes, s.mostMemory)) })
	}
}

// Close stops the stage at once, as a crash would.
func (s *Stage) Close() { s.process.Node.Stop(ErrStopped) }

// Stats returns the present figures.
func (s *Stage) Stats() StageStats {
	stats := StageStats{Node: s.process.Node.Stats()}
	s.process.Node.Inspect(func(clock.Time) { stats.HolderStats = HolderStats(s.holder.Stats()) })
	return stats
}

// miscomputes returns an error if gateways have found that the stage's engine computes wrongly.
func (s *Stage) miscomputes() (err error) {
	s.process.Node.Inspect(func(clock.Time) { err = s.holder.Miscomputes() })
	return err
}
