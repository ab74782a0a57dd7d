package cli

import (
	"context"
	"io"

	"fernhollow.example/baton/internal/operate/books"
)

type bookCommand struct {
	Order   string `arg:"" optional:"" enum:"show,clear" default:"show" help:"With \"clear\", stages whose processes are all shut out write their books anew. That is for new weights or libraries under the old settings: stop the old processes, start the new ones, and then clear."`
	Version string `env:"-" help:"Only this model version, as \"baton status\" shows it. A clearing needs it if several run."`
	Stage   *int   `env:"-" help:"Only this stage, counted from 0."`
	targetFlags
}

func (c *bookCommand) Run(ctx context.Context, stdout io.Writer) error {
	target, err := c.reach(ctx)
	if err != nil {
		return err
	}
	defer target.close()
	stages, err := books.Running(ctx, target.directory, c.Version, c.Stage)
	if err != nil {
		return err
	}
	if c.Order == "clear" {
		return books.Clear(ctx, target.directory, stages, target.report, stdout)
	}
	return books.Show(ctx, target.directory, stages, stdout)
}
