package node

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/histogram"
	"fernhollow.example/baton/internal/sys/clock"
)

// Traffic is what a node has carried, and how promptly. Only differences mean anything.
type Traffic struct {
	Sessions []link.Traffic
	// Unread has how long each message waited to be read.
	Unread histogram.Durations
}

// Traffic returns the totals so far.
func (n *Node) Traffic() (traffic Traffic) {
	n.Inspect(func(clock.Time) { traffic.Sessions, traffic.Unread = n.links.Traffic() })
	return traffic
}
