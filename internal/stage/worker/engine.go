package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/model"
)

// waitingEvery is how often a stage says that it still waits for its engine.
const waitingEvery = 10 * time.Second

// Prepared is an engine that is loaded and warm.
type Prepared struct {
	Engine model.Engine
	Sample *warmup.Sample // as in holder.Config
	// Pace and Call are the times of its warm-up, or 0.
	Pace, Call time.Duration
	// ForkBlock is as in model.Forking, or 0.
	ForkBlock int
	// Drafts is from model.DraftsOf.
	Drafts int
}

// Order says which engine to load. WarmUp is as in baton.StageConfig.
type Order struct {
	Model  model.Model
	Spec   model.Spec
	Stage  int
	WarmUp bool
	Logger *slog.Logger
}

// Load loads the stage's engine and warms it up, for as long as that takes. If ctx ends
// first, the engine may still be in a call.
func Load(ctx context.Context, order Order) (Prepared, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var prepared Prepared
	done := make(chan error, 1)
	go func() {
		var err error
		prepared, err = prepare(order, giveUp)
		done <- err
	}()
	began, reminders := time.Now(), time.NewTicker(waitingEvery)
	defer reminders.Stop()
	for {
		order.Logger.Info("waiting for the engine to load and warm up", "waited", time.Since(began).Round(time.Second))
		select {
		case err := <-done:
			return prepared, err
		case <-ctx.Done():
			return Prepared{}, context.Cause(ctx)
		case <-reminders.C:
		}
	}
}

// prepare calls lost if the engine is lost meanwhile, since its call may then never return.
func prepare(order Order, lost func(cause error)) (prepared Prepared, err error) {
	stage, spec := order.Stage, order.Spec
	prepared.Engine, err = order.Model.Load(stage)
	if err != nil {
		return prepared, fmt.Errorf("load stage %d: %w", stage, err)
	}
	if spec.RealInputOnly { // and no forks, since nothing could check them
		return prepared, nil
	}
	if watched, ok := prepared.Engine.(model.Watched); ok {
		life := watched.Lifetime()
		defer context.AfterFunc(life, func() { lost(context.Cause(life)) })()
	}
	prepared.Pace, prepared.Call, err = warmup.Run(prepared.Engine, spec, stage)
	switch {
	case errors.Is(err, model.ErrEngineLost):
		return prepared, fmt.Errorf("warm up stage %d: %w", stage, err)
	case err != nil: // the input was made up, so only real requests can show that the engine is broken
		order.Logger.Warn("the engine failed its warm-up, so its first requests may be slow", "error", err)
	}
	if !spec.Inexact || spec.Settings == "" && order.WarmUp { // with no Settings, only a sample can tell its weights apart
		prepared.Sample = warmup.TakeSample(prepared.Engine, spec, stage)
		if prepared.Sample.Answer == 0 && !spec.Inexact {
			order.Logger.Warn("the engine fails on made-up input or does not repeat its answer, so it gets no work beside a peer that does")
		}
	}
	if err := checkMoves(order, prepared); err != nil {
		return prepared, err
	}
	if prepared.Drafts, err = checkDrafts(order, prepared.Engine); err != nil {
		return prepared, err
	}
	prepared.ForkBlock, err = checkForks(order, prepared.Engine)
	return prepared, err
}

// checkDrafts returns the most drafts for a step. It treats an engine as checkForks does.
func checkDrafts(order Order, engine model.Engine) (most int, err error) {
	switch err := warmup.CheckDrafts(engine, order.Spec, order.Stage); {
	case errors.Is(err, warmup.ErrDraftsDiffer) || errors.Is(err, model.ErrEngineLost):
		return 0, fmt.Errorf("check stage %d: %w", order.Stage, err)
	case err != nil:
		order.Logger.Warn("the engine's drafts could not be checked, so streams will gain one token a pass", "error", err)
		return 0, nil
	}
	return model.DraftsOf(engine, order.Spec), nil
}

// checkForks returns the engine's block. It refuses an engine whose forks would give wrong tokens, and lets one that
// only fails in them serve without.
func checkForks(order Order, engine model.Engine) (block int, err error) {
	switch err := warmup.CheckForks(engine, order.Spec, order.Stage); {
	case errors.Is(err, warmup.ErrForkDiffers) || errors.Is(err, model.ErrEngineLost):
		return 0, fmt.Errorf("check stage %d: %w", order.Stage, err)
	case err != nil:
		order.Logger.Warn("the engine's forks could not be checked, so requests will share no memory", "error", err)
		return 0, nil
	}
	return model.ForkBlockOf(engine, order.Spec), nil
}

// checkMoves refuses an engine whose standbys and cached prefixes would give wrong tokens. One that only fails
// in them may serve, since a request whose state cannot be moved is rebuilt.
func checkMoves(order Order, prepared Prepared) error {
	err := warmup.CheckMoves(prepared.Engine, order.Spec, order.Stage)
	if errors.Is(err, warmup.ErrStateDiffers) || errors.Is(err, model.ErrEngineLost) {
		return fmt.Errorf("check stage %d: %w", order.Stage, err)
	}
	if err != nil {
		order.Logger.Warn("the engine fails on made-up input, so it is not known whether its exported state gives the same results", "error", err)
	}
	return nil
}
