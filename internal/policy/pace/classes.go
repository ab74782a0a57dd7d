package pace

import "time"

// Class is a kind of copy that a gateway starts, most urgent first. What a stream waits for has no
// class, because it is never held back.
type Class uint8

// The classes.
const (
	Needed    Class = iota // for a holder that is failing, or for the five-second promise
	Standby                // to shorten a failover, or for a drain
	Rebalance              // to even out load, or to make a route shorter
)

const (
	// How long a process waits for a core when it is strained, and when it is starved.
	strained, starved = 2 * target, 5 * target
	// maxPromptRest keeps prompts going on a machine that something else starves.
	maxPromptRest = 50 * time.Millisecond
)

// WindowBetween is Window for two holders, the worse of which has some delay. Copies from many
// sources meet at one target, which none of their own budgets can see. Cheap copies never stop,
// since a starved machine could least afford the rebuilds that they save.
func (b *Budget) WindowBetween(class Class, delay time.Duration, cheap bool) int {
	switch {
	case class == Needed || delay <= strained:
		return b.Window(class)
	case delay <= starved || cheap:
		return min(b.Window(class), 1)
	}
	return 0
}

// Window is how many copies may be under way to or from one holder when one of a class starts.
// They share one count, so a busy class shuts out those after it.
func (b *Budget) Window(class Class) int {
	most := [...]float64{Needed: 32, Standby: 8, Rebalance: 2}[class]
	window := int(most * b.Share() / maxShare)
	if class == Rebalance {
		return window
	}
	return max(window, 2)
}

// PromptRest is how long prompts stay off the core after a slice. The kernel shares a busy core equally,
// so this is how one process's prompts make way for another's tokens and rebuilds.
func (b *Budget) PromptRest() time.Duration { return min(4*max(b.delay-starved, 0), maxPromptRest) }

// Calm reports whether a process with some delay has time for rebalancing.
func Calm(delay time.Duration) bool { return delay <= target }
