package cli

import (
	"time"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/model/tiny"
)

// modelFlags choose the model.
type modelFlags struct {
	Model           string        `default:"fake" enum:"fake,tiny" help:"The model: fake is a hash with a transformer's costs; tiny is a real but untrained transformer, which uses only --stages."`
	Stages          int           `default:"4" help:"Depth of the pipeline. More stages split the work further, and add a hop to each token."`
	Work            int           `default:"600" help:"SHA-256 rounds per position per stage, paid again in a rebuild."`
	StateBytes      int           `default:"256" help:"State kept per position per stage, a multiple of 32. It costs memory, and bandwidth in standby copies."`
	ActivationBytes int           `default:"64" help:"Output passed on per position, a multiple of 32. It costs bandwidth, and memory in the logs."`
	StepDelay       time.Duration `default:"8ms" help:"Idle time that each stage adds to a token. It slows each stream and uses no CPU."`
	CallCost        time.Duration `default:"0s" help:"Behave like a device: each call of the engine blocks this long, using no CPU, and takes at most 2,048 positions."`
}

// servedModel is a model that can be served over HTTP.
type servedModel interface {
	model.Model
	model.Tokenizer
}

func (f *modelFlags) load() (servedModel, error) {
	if f.Model == "tiny" {
		return tiny.New(f.Stages)
	}
	return fake.New(fake.Config{
		Stages: f.Stages, Work: f.Work, StateBytes: f.StateBytes, ActivationBytes: f.ActivationBytes,
		StepDelay: f.StepDelay, CallCost: f.CallCost,
	})
}

func (f *modelFlags) check() error {
	_, err := f.load()
	return err
}
