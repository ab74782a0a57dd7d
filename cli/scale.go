package cli

import "context"

type scaleCommand struct {
	Replicas int `arg:"" help:"The number of replicas. The highest are added or drained; stages that were stopped one by one stay stopped."`
	localFlags
}

func (c *scaleCommand) Run(ctx context.Context) error {
	return c.startingCluster(ctx).Scale(ctx, c.Replicas)
}
