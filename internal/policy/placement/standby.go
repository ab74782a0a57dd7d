package placement

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Standby says which generations have their state copied to a peer in the background.
type Standby uint8

// The policies.
const (
	ByBudget Standby = iota
	Always
	Never
)

var standbyNames = []string{"budget", "always", "never"}

func (s Standby) String() string { return standbyNames[s] }

// UnmarshalText reads what String writes.
func (s *Standby) UnmarshalText(text []byte) error {
	i := slices.Index(standbyNames, string(text))
	if i < 0 {
		return fmt.Errorf("standby policy %q is none of budget, always and never", text)
	}
	*s = Standby(i)
	return nil
}

// A budget is the rebuild time that a holder's death may put on any one peer.
const (
	budget = 25 * time.Millisecond
	// dearBudget applies where a copy costs about as much as the rebuild that it would save.
	// It only keeps the five-second promise.
	dearBudget = 2 * time.Second
	// byteCost is roughly the CPU time to move one byte to another process.
	byteCost = time.Nanosecond
)

// Allowance is how many positions of each of a holder's generations may lack a copy. A longer
// generation gets a standby, which may fall that far behind. Together they then fit the budget.
// inBytes is the size of a position's input, which a rebuild moves, and copyBytes that of its copy.
func (f *Fleet) Allowance(h *Holder, inBytes, copyBytes int) int {
	if h.Report.Cost == 0 {
		return math.MaxInt32
	}
	limit := budget
	if 4*time.Duration(copyBytes)*byteCost > h.Report.Cost {
		limit = dearBudget
	}
	rebuild := h.Report.Cost + time.Duration(inBytes)*byteCost
	return int(min(limit*time.Duration(f.Peers())/time.Duration(max(h.Live(), 1))/rebuild, math.MaxInt32))
}

// Wants reports whether a generation of some length should have a standby.
func (s Standby) Wants(length, allowance int) bool {
	return s == Always || s == ByBudget && length > allowance
}
