package openai

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

const (
	// cpuWaitPeriod is the pause between two readings of the wait for the CPU.
	cpuWaitPeriod = 50 * time.Millisecond
	// maxCPUWait is the wait beyond which the server reads fewer new requests. A token meets it
	// on its way in and again on its way out, and the gateway allows it 100 ms in all.
	maxCPUWait = 50 * time.Millisecond
	// leastIntake is how many it reads in a period at any load. It is enough to share among keys.
	leastIntake = 16
	noLimit     = math.MaxInt32
)

var errNoCPU = overloaded("the gateway is too busy to read more requests of this API key")

// intake bounds how many new requests are parsed in each period between two readings of the wait for the CPU.
//
// The gateway can judge a request only once it is parsed and tokenized, and in a flood that alone takes
// the CPU from the running streams. So while input waits too long, the number falls with that wait, and the rest
// are refused unparsed. It grows only while there is CPU to spare, until it is no longer reached. Keys share it as they do
// connections, so one that floods is refused first.
type intake struct {
	period atomic.Pointer[pool]
	usual  int64 // parsed in a period, lately
}

func newIntake() *intake {
	i := &intake{}
	i.period.Store(newPool(noLimit))
	return i
}

func (i *intake) take(a *account) bool { return i.period.Load().take(a, 1) }

func (i *intake) isLimited() bool {
	_, capacity := i.period.Load().Usage()
	return capacity < noLimit
}

// weigh returns the wait for the CPU that a wait for a turn counts as. A burst may stand in line for maxLineWait.
// But once some requests are refused, a long line would only delay the others.
func (i *intake) weigh(lineWait time.Duration) time.Duration {
	if i.isLimited() {
		return lineWait / 2
	}
	return lineWait / (maxLineWait / maxCPUWait)
}

// observe ends a period.
func (i *intake) observe(wait time.Duration) {
	used, capacity := i.period.Load().Usage()
	i.usual += (used - i.usual) / 4
	switch {
	case wait > maxCPUWait:
		capacity = min(capacity, max(used, i.usual))
		capacity = max(2*capacity*int64(maxCPUWait)/int64(maxCPUWait+wait), capacity/2, leastIntake)
	case used < capacity/2:
		capacity = noLimit
	case wait < maxCPUWait/8:
		capacity += capacity / 4
	case wait < maxCPUWait/2:
		capacity += capacity / 16
	}
	i.period.Store(newPool(capacity))
}

// watchCPUWait reports how long input waits before this process gets to it, until ctx ends.
// Each report is the lesser of two readings, so that one pause of the process does not count.
func watchCPUWait(ctx context.Context, report func(time.Duration)) error {
	line, err := openInputLine(ctx)
	if err != nil {
		return err
	}
	go func() {
		for before := time.Duration(0); ctx.Err() == nil; {
			due := time.Now().Add(cpuWaitPeriod)
			time.Sleep(cpuWaitPeriod)
			line.wait()
			wait := time.Since(due)
			report(min(wait, before))
			before = wait
		}
	}()
	return nil
}
