package baton

import "time"

// Network is the part of a wait that a token spent on the network.
type Network struct {
	// Least follows from the gateway's round trips to the route's stages. A slow link between two stages adds to it unseen.
	Least time.Duration `json:"least_ns"`
	// Farthest is the stage with the longest RoundTrip from the gateway.
	Farthest  string        `json:"farthest"`
	Host      string        `json:"host,omitempty"`
	Zone      string        `json:"zone,omitempty"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// network is zero unless it accounts for much of a wait. A hop takes at least half the difference of its ends' round trips.
func (k *sink) network(wait span) (network Network) {
	var last time.Duration // the gateway's own
	for _, holder := range k.route {
		trip, host, zone := k.gateway.owner.Whereis(holder.Name)
		network.Least, last = network.Least+(trip-last).Abs()/2, trip
		if trip > network.RoundTrip {
			network = Network{network.Least, publicName(holder.Name), host, zone, trip}
		}
	}
	network.Least, network.RoundTrip = min(network.Least+last/2, wait.length()).Round(waitPrecision), network.RoundTrip.Round(waitPrecision)
	if network.Least < max(leastSlowStep, wait.length()/slowestPart) {
		return Network{}
	}
	return network
}
