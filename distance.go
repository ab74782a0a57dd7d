package baton

import "time"

// Network is the part of a wait that a token spent on the network.
type Network struct {
	// Least follows from the round trips along the route.
	Least time.Duration `json:"least_ns"`
	// Farthest is the stage with the longest RoundTrip from the gateway.
	Farthest  string        `json:"farthest"`
	Host      string        `json:"host,omitempty"`
	Zone      string        `json:"zone,omitempty"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	// SlowLink is the slowest between two of the route's stages, if that is slower still.
	SlowLink SlowLink `json:"slow_link,omitzero"`
}

// SlowLink is the way from one stage to the next.
type SlowLink struct {
	From      string        `json:"from"`
	To        string        `json:"to"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// network is zero unless it accounts for much of a wait. A hop takes at least half the difference of its ends' round trips.
func (k *sink) network(wait span) (network Network) {
	var last time.Duration // the gateway's own
	for stage, holder := range k.route {
		trip, host, zone := k.gateway.owner.Whereis(holder.Name)
		hop := (trip - last).Abs()
		if stage > 0 {
			source := k.route[stage-1].Name
			between := k.gateway.owner.RoundTripBetween(source, holder.Name)
			if hop = max(hop, between); between > network.SlowLink.RoundTrip {
				network.SlowLink = SlowLink{publicName(source), publicName(holder.Name), between.Round(waitPrecision)}
			}
		}
		network.Least, last = network.Least+hop/2, trip
		if trip > network.RoundTrip {
			network.Farthest, network.Host, network.Zone, network.RoundTrip = publicName(holder.Name), host, zone, trip
		}
	}
	if network.SlowLink.RoundTrip <= network.RoundTrip {
		network.SlowLink = SlowLink{}
	}
	network.Least, network.RoundTrip = min(network.Least+last/2, wait.length()).Round(waitPrecision), network.RoundTrip.Round(waitPrecision)
	if network.Least < max(leastSlowStep, wait.length()/slowestPart) {
		return Network{}
	}
	return network
}
