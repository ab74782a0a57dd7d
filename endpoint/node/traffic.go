package node

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/histogram"
	"fernhollow.example/baton/internal/sys/clock"
)

// timerSlack is how late the timer may ring in a process that gets a core whenever it wants one.
const timerSlack = 2 * time.Millisecond

// Traffic is what a node has carried, and how promptly. Only differences mean anything.
type Traffic struct {
	Sessions []link.Traffic
	// Unread has how long each message waited to be read.
	Unread histogram.Durations
	// Late is for how long the timer has been overdue. It shows what the kernel does not count, such as a quota or a hypervisor.
	Late time.Duration
}

// Traffic returns the totals so far.
func (n *Node) Traffic() (traffic Traffic) {
	n.Inspect(func(clock.Time) {
		traffic.Sessions, traffic.Unread = n.links.Traffic()
		traffic.Late = n.late
	})
	return traffic
}

// rang is the timer's event.
func (n *Node) rang(now clock.Time) {
	if now-timerSlack > n.wakeAt {
		n.late += now - n.wakeAt
	}
	n.wakeAt = clock.Never
}
