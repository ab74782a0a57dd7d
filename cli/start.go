package cli

import "context"

type startCommand struct {
	Name string `arg:"" help:"A stage, gateway or directory member, such as fake/r0/s2, gateway/0 or directory/1."`
	localFlags
}

func (c *startCommand) Run(ctx context.Context) error {
	return c.startingCluster(ctx).Start(ctx, c.Name)
}
