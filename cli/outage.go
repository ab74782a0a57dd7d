package cli

import (
	"errors"
	"fmt"
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/transport"
)

// outageFlags are for a command that turns to the gateways when the directory does not answer.
type outageFlags struct {
	Gateway []string `placeholder:"HOST:PORT" help:"A gateway's --listen address, to ask if the directory does not answer. Those that \"baton status\" saw last are asked too."`

	nodeTargetFlags
}

// knownGateways returns those that can be found without the directory, and the means to reach them.
func (f *outageFlags) knownGateways() (transport.Transport, []directory.Record, error) {
	addresses := slices.Concat(f.Gateway, f.gatewayCache().load())
	if len(addresses) == 0 {
		return nil, nil, errors.New("to ask a gateway instead, give its --listen address as --gateway")
	}
	slices.Sort(addresses)
	var gateways []directory.Record
	for _, address := range slices.Compact(addresses) {
		gateways = append(gateways, directory.Record{Name: "the gateway", Address: address})
	}
	dataPlane, err := f.dataPlane()
	return dataPlane, gateways, err
}

// outageError keeps both causes on one line. The gateways' may be nil.
func outageError(ofDirectory, ofGateways error) error {
	if ofGateways == nil {
		return ofDirectory
	}
	return fmt.Errorf("%w; %w", ofDirectory, ofGateways)
}
