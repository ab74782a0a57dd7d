package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/control"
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
	census, err := c.checkPeers(ctx, target)
	if err != nil {
		return err
	}
	processes, err := c.cordon(ctx, target, census, stdout)
	if err != nil {
		return err
	}
	if census, err = c.checkPeers(ctx, target); err != nil { // one may have died during the wait
		return fmt.Errorf("%s stays cordoned, and nothing there was ended: %w", c.place(), err)
	}
	if err := errors.Join(drainAll(ctx, target, newest(processes, census.There), stdout), checkReached(census)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(stdout, "%s is drained, and stays cordoned until \"baton uncordon --%s\"\n", c.place(), c.place())
	return err
}

// checkPeers is survey, and also fails unless each job at the place has a peer elsewhere that answers now.
func (c *drainCommand) checkPeers(ctx context.Context, target *target) (control.Census, error) {
	census, err := c.survey(ctx, target)
	if err != nil || c.Force {
		return census, err
	}
	report, err := c.readStatus(ctx, target.directory) // last, or it could list a process that was gone before it could be asked
	if err != nil {
		return census, err
	}
	if last := asFound(report, census, c.place()).OnlyAt(c.place()); len(last) > 0 {
		return census, errLast(c.place(), last[0])
	}
	return census, nil
}

// checkReached names the processes that could not be ended, and would come back with their machines.
func checkReached(census control.Census) (failures error) {
	for _, process := range census.Vanished {
		info, _ := roster.Decode(process)
		failures = errors.Join(failures, fmt.Errorf("%s was not ended, and host %s may only be paused or cut off; if it is off, add --force", process.Name, info.Host))
	}
	return failures
}

// newest returns the last process that was seen at each address. One that wakes from a pause becomes a new instance.
func newest(earlier, later []directory.Record) []directory.Record {
	return append(slices.DeleteFunc(earlier, func(old directory.Record) bool {
		return slices.ContainsFunc(later, func(process directory.Record) bool { return process.Address == old.Address })
	}), later...)
}

// drainAll ends processes side by side.
func drainAll(ctx context.Context, target *target, processes []directory.Record, stdout io.Writer) (failures error) {
	type outcome struct {
		name string
		err  error
	}
	outcomes := make(chan outcome)
	for _, process := range processes {
		go func() { outcomes <- outcome{process.Name, baton.DrainHolder(ctx, target.node(), process)} }()
	}
	for range processes {
		if o := <-outcomes; o.err != nil {
			failures = errors.Join(failures, o.err)
		} else {
			fmt.Fprintf(stdout, "%s has left\n", o.name)
		}
	}
	return failures
}
