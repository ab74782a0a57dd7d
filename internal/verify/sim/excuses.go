package sim

import "fernhollow.example/baton/internal/record"

// This file tells from the record when a seed has met a known issue, or a loss that nothing could cover.

// houndingLosses is the fewest losses at one stage that may end a good request: see kills-end-request.
const houndingLosses = 4

type excuses struct {
	launches map[uint64]*launch
}

// launch is one generation. Its slices go by stage, and current is 0 after a loss.
type launch struct {
	fresh   bool
	current []uint64
	losses  []int
}

func (x *excuses) note(e *record.Event) {
	if e.Kind == record.Began {
		x.noteLaunch(e)
		return
	}
	if e.Kind != record.Current && e.Kind != record.Lost {
		return
	}
	switch l := x.launches[e.Generation]; {
	case l == nil:
	case e.Kind == record.Current:
		l.current[e.Stage] = e.Binding
	case record.Cause(e.Value) == record.Gone || record.Cause(e.Value) == record.CallFailed:
		if l.current[e.Stage] == e.Binding {
			l.current[e.Stage] = 0
		} else if record.Cause(e.Value) == record.Gone {
			return
		}
		l.losses[e.Stage]++
	}
}

func (x *excuses) noteLaunch(e *record.Event) {
	if x.launches == nil {
		x.launches = map[uint64]*launch{}
	}
	x.launches[e.Generation] = &launch{fresh: e.Source == 0, current: make([]uint64, e.Value), losses: make([]int, e.Value)}
}

// hounded reports whether several faults have cost a client's request one stage so often that it looks like their cause.
func (n *nemesis) hounded(c *client) bool {
	for stage := range n.world.stages {
		losses := 0
		for _, generation := range c.generations {
			if l := n.launches[generation]; l != nil {
				losses += l.losses[stage]
			}
		}
		if n.injected > 1 && losses >= houndingLosses {
			return true
		}
	}
	return false
}

// copies is how often a client has sent its request again with no cursor. Each may cost a process: see copies-end-a-fifth.
func (x *excuses) copies(c *client) (count int) {
	for _, generation := range c.generations {
		if l := x.launches[generation]; l != nil && l.fresh {
			count++
		}
	}
	return min(max(count-1, 0), 2)
}
