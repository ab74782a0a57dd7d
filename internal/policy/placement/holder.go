// Package placement decides where generations run: which replica is a generation's home, which
// peer takes an orphan or a standby copy, and whether a request is admitted at all.
//
// Each gateway decides alone, from the directory and from its holders' reports.
package placement

import (
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
)

// Fitness is how good a place a holder is for new work, best first.
type Fitness uint8

// The degrees of fitness.
const (
	Healthy  Fitness = iota
	Shunned          // answers, but has lately been slow or unreachable
	Draining         // answers, but wants to leave
	Suspect          // silent
	Gone
)

func (f Fitness) String() string {
	return [...]string{"serving", "slow", "draining", "suspect", "gone"}[f]
}

// The waiting work that weighs as much as one running generation, as a rule and in Fleet.Recovering.
const (
	backlogPerGeneration           = 200 * time.Millisecond
	recoveringBacklogPerGeneration = time.Millisecond
)

// Holder is what a gateway knows of one stage process.
type Holder struct {
	Instance       uint64
	Replica, Stage int
	Host           string
	Fitness        Fitness
	// Answering means that its last report is fresh. A holder that the gateway does not use sends none.
	Answering bool
	// Mine is the number of this gateway's generations that the holder runs.
	Mine int
	// Report is the latest, plus what this gateway has placed since. It is zero when unknown.
	Report wire.Report
}

// Live is the number of generations that the holder runs.
func (h *Holder) Live() int { return h.Mine + h.Report.Others }

func (h *Holder) load() int { return h.Live() + int(h.Report.Backlog/backlogPerGeneration) }

// HasRoom reports whether the holder can reserve more bytes.
func (h *Holder) HasRoom(bytes int64) bool {
	return h.Report.Memory == 0 || h.Report.Reserved+bytes <= h.Report.Memory
}

// Charge adds a binding that the holder's last report could not know of.
func (h *Holder) Charge(role wire.Role, bytes int64, positions int) {
	h.Report.Reserved += bytes
	if role == wire.Current {
		h.Report.ReservedCurrent += bytes
	}
	if role != wire.Copying {
		work := time.Duration(positions) * max(h.Report.Cost, time.Microsecond)
		h.Report.Backlog += work
		h.Report.Crowd += min(work, wire.CrowdShare)
	}
}

// sharesHost reports whether two holders are known to die with the same machine.
func (h *Holder) sharesHost(other *Holder) bool { return h.Host != "" && h.Host == other.Host }
