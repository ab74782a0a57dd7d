package node

import (
	"maps"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file remembers who lost a lease and did not give it up. The directory forgets them, but one may only be paused.

const (
	// lapseMemory outlasts the patience of any client that a paused process may still have.
	lapseMemory = time.Hour
	// maxLapses is twice the largest fleet that has been run. Further ones are not noted.
	maxLapses = 4096
)

type lapse struct {
	directory.Record
	at clock.Time
}

// lapses are by address, since a process that is listed there has taken the lapsed one's place.
type lapses map[string]lapse

func (l lapses) note(changes []directory.Change, now clock.Time) {
	if len(l) >= maxLapses {
		l.expire(now)
	}
	for _, change := range changes {
		if !change.Gone {
			delete(l, change.Address)
		} else if (change.Mark != nil || change.Forgotten) && len(l) < maxLapses {
			l[change.Address] = lapse{change.Record, now}
		}
	}
}

func (l lapses) expire(now clock.Time) {
	maps.DeleteFunc(l, func(_ string, old lapse) bool { return now-old.at > lapseMemory })
}

// Lapsed returns the holders whose leases the Watch has seen run out or be forgotten in the last hour, and that are not back, in no order.
func (n *Node) Lapsed() (records []directory.Record) {
	n.Inspect(func(now clock.Time) {
		n.lapses.expire(now)
		for _, lapse := range n.lapses {
			records = append(records, lapse.Record)
		}
	})
	return records
}
