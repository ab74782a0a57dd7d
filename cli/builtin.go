package cli

import (
	"context"
	"fmt"
	"time"

	"fernhollow.example/baton/model/external"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/model/tiny"
)

// Builtin is the [ModelFlags] of the stock program: two models of its own, and any engine in
// another process.
type Builtin struct {
	Model  string `placeholder:"NAME" help:"The model: fake, unless given, is a hash with a transformer's costs; tiny is a real but untrained transformer, which uses only --stages."`
	Engine string `placeholder:"COMMAND" help:"Serve your own model: a shell command that each stage and gateway starts, such as 'python3 python/example.py', or unix:PATH for an engine that listens there. It uses only --stages."`
	Stages int    `default:"4" help:"Depth of the pipeline. More stages split the work further, and add a hop to each token."`

	Work            int           `default:"600" help:"SHA-256 rounds per position per stage, paid again in a rebuild."`
	StateBytes      int           `default:"256" help:"State kept per position per stage, a multiple of 32. It costs memory, and bandwidth in standby copies."`
	ActivationBytes int           `default:"64" help:"Output passed on per position, a multiple of 32. It costs bandwidth, and memory in the logs."`
	StepDelay       time.Duration `default:"8ms" help:"Idle time that each stage adds to a token. It slows each stream and uses no CPU."`
	CallCost        time.Duration `default:"0s" help:"Behave like a device: each call of the engine blocks this long, using no CPU, and takes at most 2,048 positions."`
	Positions       int           `default:"131072" help:"The most positions of one generation, prompt and output together."`
	HeavyStage      int           `default:"0" help:"The stage that --heavy-factor makes dearer."`
	HeavyFactor     int           `default:"1" help:"Multiplies that stage's work and call cost, for a pipeline of unequal stages. The tokens stay the same."`
	Drafts          int           `default:"0" help:"The most guessed tokens that go with a stream's next one. The tokens stay the same. Use it with --repeats."`
	Repeats         int           `default:"0" help:"The percentage of tokens that repeat earlier ones, so that drafts can guess them."`
}

// Open implements [ModelFlags].
func (b *Builtin) Open(ctx context.Context) (Model, error) {
	if b.Engine != "" {
		return b.openEngine(ctx)
	}
	switch b.Model {
	case "", "fake":
		return fake.New(fake.Config{
			Stages: b.Stages, Work: b.Work, StateBytes: b.StateBytes, ActivationBytes: b.ActivationBytes,
			StepDelay: b.StepDelay, CallCost: b.CallCost, Positions: b.Positions, HeavyStage: b.HeavyStage, HeavyFactor: b.HeavyFactor,
			Drafts: b.Drafts, Repeats: b.Repeats,
		})
	case "tiny":
		return tiny.New(b.Stages)
	}
	return nil, fmt.Errorf("--model is %q, want fake or tiny; any other needs --engine", b.Model)
}

func (b *Builtin) openEngine(ctx context.Context) (Model, error) {
	opened, err := external.Open(ctx, external.Config{Engine: b.Engine, Stages: b.Stages})
	if err != nil {
		return nil, fmt.Errorf("--engine %q: %w", b.Engine, err)
	}
	if name := opened.Spec().Name; b.Model != "" && b.Model != name {
		opened.Close()
		return nil, fmt.Errorf("--model is %q, but --engine serves %q", b.Model, name)
	}
	return opened, nil
}
