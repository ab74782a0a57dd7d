package readiness

import (
	"errors"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/process"
)

// CheckForMove returns why the stage would get none of the requests of one that it replaced, or nil.
func (r *Probe) CheckForMove(p *process.Process) error {
	if store, ok := p.Config.Directory.(directory.ControlStore); ok {
		controls, err := control.Read(p.Node.Context(), store)
		if err != nil {
			return err
		}
		if controls.Cordoned(p.Config.Host, p.Config.Zone) {
			return errors.New("its host or zone is cordoned")
		}
	}
	if own, _, err := listGateways(p); err != nil || len(own) == 0 { // with no gateway, the old one has no requests either
		return err
	}
	return r.Check(p)
}
