package baton

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"fernhollow.example/baton/internal/protocol/holder"
	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/runtime/node"
	"fernhollow.example/baton/internal/runtime/tuning"
	"fernhollow.example/baton/model"
)

// DefaultMemory is the default of StageConfig.Memory.
const DefaultMemory = 4 << 30

// StageConfig sets a stage up.
type StageConfig struct {
	Node
	Model Model
	// Stage is the place in the pipeline, from 0.
	Stage int
	// Replica is the replica's number, or AnyFree.
	Replica int
	// Replace takes the name, and its running generations, from the process that holds it.
	Replace bool
	// Memory is the bytes for state and logs. New generations may reserve half of it. The rest is
	// for standby copies and the generations of peers that fail.
	Memory int64
}

// HolderStats are the figures of a stage's work.
type HolderStats = holder.Stats

// StageStats are a stage's gauges and counters.
type StageStats struct {
	HolderStats
	Node NodeStats
}

// Stage is a running stage. It is safe for concurrent use.
type Stage struct {
	process process
	holder  *worker
}

// RunStage is the main function of a process that is one stage. The end of ctx drains the stage,
// and RunStage returns when it has stopped.
//
// It sets the whole process to one thread unless the environment has GOMAXPROCS, and to frequent
// garbage collection unless it has GOGC. An engine that computes on several goroutines wants
// StartStage instead.
func RunStage(ctx context.Context, config StageConfig) error {
	tuning.Stage.Apply()
	stage, err := StartStage(ctx, config)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, stage.Drain)()
	return stage.Wait()
}

// StartStage starts a stage beside whatever else the process does. It returns once the stage holds
// its name, waiting for the name to be free. ctx bounds only that.
func StartStage(ctx context.Context, config StageConfig) (*Stage, error) {
	s := &Stage{}
	p := &s.process
	spec, err := p.prepare(config.Node, config.Model, roster.Info{Role: roster.Stage, Replica: config.Replica, Stage: config.Stage})
	if err != nil {
		return nil, err
	}
	engine, err := config.load(spec)
	if err != nil {
		p.finish()
		return nil, err
	}
	s.holder = &worker{wake: make(chan struct{}, 1), Holder: holder.New(holder.Config{
		Spec: spec, Stage: config.Stage, Memory: cmp.Or(config.Memory, DefaultMemory), Window: holder.DefaultWindow,
		Audit: p.recorder(), Logger: p.config.Logger,
	})}
	err = p.listen(s.holder, func(question node.Question) ([]byte, error) {
		if question.Topic != node.TopicDrain {
			return nil, fmt.Errorf("a stage knows nothing of %q", question.Topic)
		}
		s.Drain()
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	go func() {
		s.holder.compute(p.node, engine)
		p.finish()
	}()

	name := func(replica int) string {
		p.info.Replica = replica
		return roster.StageName(spec.Name, replica, config.Stage)
	}
	if config.Replace {
		err = p.node.TakeOver(ctx, name(config.Replica), roster.Incoming(name(config.Replica)))
	} else {
		err = p.claim(ctx, config.Replica, name)
	}
	if err != nil {
		s.Drain() // under a temporary name it may have work already
		<-p.done
		return nil, err
	}
	return s, nil
}

func (c StageConfig) load(spec model.Spec) (model.Engine, error) {
	switch {
	case c.Stage < 0 || c.Stage >= spec.Stages:
		return nil, fmt.Errorf("stage is %d, but the model has stages 0 to %d", c.Stage, spec.Stages-1)
	case c.Replica < AnyFree:
		return nil, fmt.Errorf("replica is %d, want 0 or more", c.Replica)
	case c.Replace && c.Replica == AnyFree:
		return nil, errors.New("to replace a stage, say which replica")
	case c.Memory < 0:
		return nil, fmt.Errorf("memory is %d bytes, want more than 0", c.Memory)
	}
	engine, err := c.Model.Load(c.Stage)
	if err != nil {
		return nil, fmt.Errorf("load stage %d: %w", c.Stage, err)
	}
	return engine, nil
}

// Name returns the stage's endpoint name, such as fake/r0/s2.
func (s *Stage) Name() string { return s.process.node.Name() }

// Drain starts handing the stage's generations to its peers, or finishing them if it has none.
// The stage then stops.
func (s *Stage) Drain() {
	s.process.drain(s.holder.Drain, func(clock.Time) bool { return s.holder.Empty() })
}

// Wait returns when the stage has stopped and its model is idle. The error is nil if it was
// drained, closed or replaced.
func (s *Stage) Wait() error { return s.process.wait() }

// Close stops the stage at once, as a crash would.
func (s *Stage) Close() { s.process.node.Stop(ErrStopped) }

// Stats returns the present figures.
func (s *Stage) Stats() StageStats {
	stats := StageStats{Node: s.process.node.Stats()}
	s.process.node.Inspect(func(clock.Time) { stats.HolderStats = s.holder.Stats() })
	return stats
}
