package sim

import "time"

// costs are the CPU times that a process on a host pays, the kernel's work included.
// journal/simulator.md says where they come from.
type costs struct {
	wake        time.Duration // a sleeping thread starts, with cold caches
	write, read time.Duration // one system call, for one or more frames
	message     time.Duration // to make it and to take it; the receiver pays
	kibibyte    time.Duration // at each end of a connection, and to export or import
	newState    time.Duration // a binding's memory
	// ofLock has a gateway pay the next five under its lock, so that it can fall behind. TestWorkload sets it, and so should
	// a new test of a gateway's load. It is off for the older tests, since a few pass only for some orders of events. See journal/the-lock.md.
	ofLock          bool
	change, visit   time.Duration // for one of each in steer.Effort
	looked, settled time.Duration // likewise
	routed          time.Duration // for a request, and each holder that the gateway lists
	// A gateway pays these beside its owner's thread.
	token       time.Duration // written to a client
	request     time.Duration
	promptToken time.Duration // parsed
}

var realCosts = costs{
	wake: 20 * time.Microsecond, write: 14 * time.Microsecond, read: 5 * time.Microsecond,
	message: 2 * time.Microsecond, kibibyte: time.Microsecond, newState: 10 * time.Microsecond,
	change: 12 * time.Microsecond, visit: 5 * time.Microsecond,
	looked: 400 * time.Nanosecond, settled: time.Microsecond, routed: 300 * time.Nanosecond,
	token: 10 * time.Microsecond, request: 150 * time.Microsecond, promptToken: 60 * time.Nanosecond,
}

// positionCost is what the fake model takes for a position: its rounds of hashing, and a few more.
func positionCost(work int) time.Duration { return 85 * time.Nanosecond * time.Duration(work+8) }

func (c *costs) ofBytes(n int) time.Duration { return c.kibibyte * time.Duration(n) >> 10 }

// forShare returns the costs at which a share of the streams keeps machines as busy as all would.
// Wake-ups and system calls stay, since they follow links and timers more than streams.
func (c costs) forShare(share float64) costs {
	for _, cost := range []*time.Duration{&c.message, &c.kibibyte, &c.newState, &c.visit, &c.routed, &c.token, &c.request, &c.promptToken} {
		*cost = times(*cost, 1/share)
	}
	return c
}

func times(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }
