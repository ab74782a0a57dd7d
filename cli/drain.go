package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

type drainCommand struct {
	Name string `arg:"" optional:"" help:"A stage or a gateway, such as fake/r0/s2 or gateway/0. Or give --host or --zone, which also cordons it."`
	cordonCommand
}

func (c *drainCommand) Validate() error {
	if byName := c.Name != ""; byName && c.placeFlags != (placeFlags{}) || !byName && c.check() != nil {
		return errors.New("give one of <name>, --host and --zone")
	}
	return nil
}

func (c *drainCommand) Run(ctx context.Context, stdout io.Writer) error {
	if c.isLocal() && c.Name != "" {
		return c.cluster().Drain(ctx, c.Name)
	}
	target, err := c.reachNodes(ctx)
	if err != nil {
		return err
	}
	defer target.close()
	if c.Name != "" {
		return baton.Drain(ctx, target.node(), c.Name)
	}
	if err := c.cordon(ctx, target, stdout); err != nil {
		return err
	}
	if err := c.drainPlace(ctx, target, stdout); err != nil {
		return err
	}
	_, err = fmt.Fprintf(stdout, "%s is drained, and stays cordoned until \"baton uncordon --%s\"\n", c.place(), c.place())
	return err
}

// drainPlace ends every process at the place, side by side.
func (c *drainCommand) drainPlace(ctx context.Context, target *target, stdout io.Writer) (failures error) {
	entries, err := target.directory.List(ctx, "")
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry directory.Entry) bool {
		info, _ := roster.Decode(entry.Record)
		return !c.place().Has(info.Host, info.Zone)
	})
	type outcome struct {
		name string
		err  error
	}
	outcomes := make(chan outcome)
	for _, entry := range entries {
		go func() { outcomes <- outcome{entry.Name, baton.DrainHolder(ctx, target.node(), entry.Record)} }()
	}
	for range entries {
		if o := <-outcomes; o.err != nil {
			failures = errors.Join(failures, o.err)
		} else {
			fmt.Fprintf(stdout, "%s has left\n", o.name)
		}
	}
	return failures
}
