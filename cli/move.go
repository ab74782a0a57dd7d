package cli

import "context"

type moveCommand struct {
	Name string `arg:"" help:"A stage, such as fake/r0/s2. On real machines, use \"baton stage --replace\"."`
	localFlags
}

func (c *moveCommand) Run(ctx context.Context) error { return c.startingCluster(ctx).Move(ctx, c.Name) }
