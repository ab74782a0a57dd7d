package owner

import (
	"os"

	"fernhollow.example/baton/internal/placement"
)

// obvious picks one of two simpler failover designs, for comparison. Both want --standby never.
//
//	dump       wait for the lease to end, then give every orphan to one peer
//	recompute  start the whole request again on another replica
var obvious = os.Getenv("OBVIOUS_FAILOVER")

func (o *Owner) firstPeer(stage int) *peer {
	var first *placement.Holder
	o.fleet.Column(stage, func(h *placement.Holder) {
		if h.Fitness == placement.Healthy && (first == nil || h.Replica < first.Replica) {
			first = h
		}
	})
	return o.peerOf(first)
}
