package cli

import (
	"context"

	"fernhollow.example/baton"
)

type drainCommand struct {
	Name string `arg:"" help:"A stage or a gateway, such as fake/r0/s2 or gateway/0."`
	TLS  bool   `group:"directory" help:"Give this if the nodes run with --tls."`
	targetFlags
}

func (c *drainCommand) Run(ctx context.Context) error {
	if c.isLocal() {
		return c.cluster().Drain(ctx, c.Name)
	}
	directory, err := c.connect()
	if err != nil {
		return err
	}
	defer directory.Close()
	// A drain rides out outages, so a wrong address or key would otherwise look like a slow drain.
	if _, err := c.readStatus(ctx, directory); err != nil {
		return err
	}
	dataPlane, err := (&holderFlags{TLS: c.TLS}).dataPlane(c.keyFlag, nil)
	if err != nil {
		return err
	}
	return baton.Drain(ctx, baton.Node{Directory: directory, Transport: dataPlane}, c.Name)
}
