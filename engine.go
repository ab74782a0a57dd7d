package baton

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// waitingEvery is how often a stage says that it still waits for its engine.
const waitingEvery = 10 * time.Second

// preparedEngine is an engine that is loaded and warm.
type preparedEngine struct {
	engine model.Engine
	sample *warmup.Sample // as in holder.Config
	// pace and call are the times of its warm-up, or 0.
	pace, call time.Duration
}

// awaitEngine loads the stage's engine and warms it up, for as long as that takes. If ctx ends
// first, the engine may still be in a call.
func (p *process) awaitEngine(ctx context.Context, config StageConfig, spec model.Spec) (preparedEngine, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var prepared preparedEngine
	done := make(chan error, 1)
	go func() {
		var err error
		prepared, err = p.prepareEngine(config, spec, giveUp)
		done <- err
	}()
	began, reminders := time.Now(), time.NewTicker(waitingEvery)
	defer reminders.Stop()
	for {
		p.config.Logger.Info("waiting for the engine to load and warm up", "waited", time.Since(began).Round(time.Second))
		select {
		case err := <-done:
			return prepared, err
		case <-ctx.Done():
			return preparedEngine{}, context.Cause(ctx)
		case <-reminders.C:
		}
	}
}

// prepareEngine calls lost if the engine is lost meanwhile, since its call may then never return.
func (p *process) prepareEngine(config StageConfig, spec model.Spec, lost func(cause error)) (prepared preparedEngine, err error) {
	stage := config.Stage
	prepared.engine, err = config.Model.Load(stage)
	if err != nil {
		return prepared, fmt.Errorf("load stage %d: %w", stage, err)
	}
	if spec.Settings == "" && !config.WarmUp {
		if !spec.Inexact {
			prepared.sample = &warmup.Sample{Replays: true}
		}
		return prepared, nil
	}
	if watched, ok := prepared.engine.(model.Watched); ok {
		life := watched.Lifetime()
		defer context.AfterFunc(life, func() { lost(context.Cause(life)) })()
	}
	prepared.pace, prepared.call, err = warmup.Run(prepared.engine, spec, stage)
	switch {
	case errors.Is(err, model.ErrEngineLost):
		return prepared, fmt.Errorf("warm up stage %d: %w", stage, err)
	case err != nil: // the input was made up, so only real requests can show that the engine is broken
		p.config.Logger.Warn("the engine failed its warm-up, so its first requests may be slow", "error", err)
	}
	if spec.Inexact && spec.Settings != "" { // with no Settings, only a sample can tell its weights apart
		return prepared, nil
	}
	prepared.sample = warmup.TakeSample(prepared.engine, spec, stage)
	if prepared.sample.Answer == 0 && !spec.Inexact {
		p.config.Logger.Warn("the engine fails on made-up input or does not repeat its answer, so it gets no work beside a peer that does")
	}
	return prepared, nil
}

// miscomputes returns an error if gateways have found that the stage's engine computes wrongly.
func (s *Stage) miscomputes() (err error) {
	s.process.node.Inspect(func(clock.Time) { err = s.holder.Miscomputes() })
	return err
}
