package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/pool"
	"fernhollow.example/baton/internal/roster"
)

type spareCommand struct {
	Model string `arg:"" optional:"" help:"A model's name or version, as \"baton status\" shows them. It is needed if the cluster has several."`
	targetFlags
}

func (c *spareCommand) Run(ctx context.Context, stdout io.Writer) error {
	target, err := c.reach(ctx)
	if err != nil {
		return err
	}
	defer target.close()
	stages := slices.DeleteFunc(target.report.Endpoints, func(p status.Process) bool {
		return c.Model != "" && c.Model != p.ModelName && c.Model != p.Model
	})
	if len(stages) == 0 {
		return errors.New("no such stage is running")
	}
	first := stages[0]
	if i := slices.IndexFunc(stages, func(p status.Process) bool { return p.Model != first.Model }); i >= 0 {
		return fmt.Errorf("say which version, such as %s of %s or %s of %s", first.Model, first.ModelName, stages[i].Model, stages[i].ModelName)
	}
	view, err := pool.Read(ctx, target.directory, roster.Info{Model: first.Model, Protocol: first.Protocol, Stages: first.Stages})
	if err != nil {
		return err
	}
	spare, ok := view.Spare()
	if !ok {
		return errors.New("no process can be spared: each is the last that serves its stage")
	}
	_, err = fmt.Fprintln(stdout, spare.Name)
	return err
}
