package readiness

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/opinion"
	"fernhollow.example/baton/internal/process"
)

// CheckForMove returns why the stage would not get all of the requests of a holder that it replaced, or nil.
func (r *Probe) CheckForMove(p *process.Process, holder directory.Record) error {
	if store, ok := p.Config.Directory.(directory.ControlStore); ok {
		controls, err := control.Read(p.Node.Context(), store)
		if err != nil {
			return err
		}
		if controls.Cordoned(p.Config.Host, p.Config.Zone) {
			return errors.New("its host or zone is cordoned")
		}
	}
	own, _, err := listGateways(p)
	if err != nil || len(own) == 0 { // with no gateway, the old one has no requests either
		return err
	}
	if err := r.Check(p); err != nil {
		return err
	}
	var asking errgroup.Group
	asking.SetLimit(maxHosts)
	for _, gateway := range own {
		asking.Go(func() error { return checkSwitch(p, gateway, holder) })
	}
	return asking.Wait()
}

// checkSwitch returns nil if a gateway can use the stage, or has no use for the holder either, as in another cell.
func checkSwitch(p *process.Process, gateway, holder directory.Record) error {
	ctx, cancel := context.WithTimeout(p.Node.Context(), askTimeout)
	defer cancel()
	uses := func(name string, epoch directory.Epoch) error {
		objection, err := node.Ask(ctx, p.Config.Transport, gateway, Topic, opinion.Key(name, epoch.Number))
		if len(objection) > 0 {
			return fmt.Errorf("%s cannot use the stage: %w", gateway.Name, node.RefusalError(objection))
		}
		return err
	}
	err := uses(holder.Name, holder.Epoch)
	if _, answered := errors.AsType[node.RefusalError](err); answered {
		return nil
	}
	return uses(p.Node.Name(), p.Node.Epoch())
}
