package baton

import (
	"time"

	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/sys/clock"
)

// OwnerStats, HolderStats and HolderView repeat internal types, so that their fields show in the
// documentation. The conversions below stop compiling when the two differ.

// OwnerStats are the figures of a gateway's generations.
type OwnerStats struct {
	// Live counts generations. Exposed ones should have a standby for some stage and lack it.
	Live, Exposed                          int
	Accepted, Completed, Cancelled, Failed uint64
	RefusedNoStage, RefusedOverloaded      uint64
	Tokens                                 uint64
	// Fenced counts positions that were thrown away because their holder had been replaced.
	Fenced uint64
	// Failovers and Handovers count stages of generations that moved, without and with the help
	// of their holder. Evictions count holders that lost all of this gateway's work at once.
	Failovers, Handovers, Evictions uint64
	// Suspicions count holders that fell silent, and Complaints reports that one cannot reach another.
	Suspicions, Complaints uint64
	// Relayed counts this gateway's clients whose generations now run in other cells, and are counted there.
	Relayed int
	// RelayedToState requests went to the cell that had their prefix or their state, and RelayedToRoom to one that had room.
	RelayedToState, RelayedToRoom uint64
	// Cells is how many the fleet is divided into. Cell is the gateway's own, from 1, or 0 if there is only one.
	Cell, Cells int
	// ReplicasNeeded is this gateway's part of the replicas that the demand needs, refused demand included.
	ReplicasNeeded float64
}

// HolderStats are the figures of a stage's work.
type HolderStats struct {
	// Live and Spares count the generations that the stage runs, and its copies and rebuilds of others.
	Live, Spares int
	// ReservedBytes is what the live ones are expected to grow to.
	ReservedBytes int64
	// HeldBytes is the state, logs, kept results and stored chunks in memory, and DiskBytes the chunks on the disk.
	HeldBytes, DiskBytes int64
	// KeptBytes is the finished turns, wherever they are.
	KeptBytes int64
	// UncopiedBytes is the state of running generations that no standby has been sent. SecondUncopiedBytes is
	// what no second one has, of the generations that would take over 2.5 s to rebuild.
	UncopiedBytes, SecondUncopiedBytes int64
	// Steps, Rebuilt, Copied, Reused and Fenced count positions.
	Steps, Rebuilt, Copied, Reused, Fenced uint64
	Batches, Declined, Diverged            uint64
	// Drafts counts the positions that ran on a guess. DraftsKept counts those that were right, which are among the Steps.
	Drafts, DraftsKept uint64
	// FailedCalls counts the engine's errors and panics, and Preemptions the times that a generation
	// had to give up its memory for an older one.
	FailedCalls, Preemptions uint64
	// Busy is the time spent in the model.
	Busy time.Duration
	// Checks counts the answers to made-up inputs, and Checking is their part of Busy.
	Checks   uint64
	Checking time.Duration
	// Waiting is the number of generations with work to do, and Backlog the model's time for it.
	Waiting      int
	Backlog, Lag time.Duration
}

// HolderView is a gateway's opinion of one stage process.
type HolderView struct {
	Name           string
	Epoch          uint64
	Replica, Stage int
	Host           string
	// State is serving, slow, draining, suspect, unreachable, broken or gone, and Reason says why.
	State, Reason string
	// Miscomputes means that it is broken because it computes other results than its peers, or than it did before.
	Miscomputes bool
	// Foreign means that it is of another cell, and gets no new work from this gateway.
	Foreign bool
	// Live counts the generations of all gateways, and Bound this one's.
	Live, Bound int
	// Permit is the present length of the holder's permits, or 0 if there is no link.
	Permit time.Duration
}

// GatewayStats are a gateway's gauges and counters.
type GatewayStats struct {
	OwnerStats
	QueueStats
	Node NodeStats
	// RefusedDraining counts the new requests that were refused with ErrDraining, without batch work.
	RefusedDraining uint64
	// DroppedHookCalls were never made, because a hook had blocked for too long.
	DroppedHookCalls uint64
}

// Stats returns the present figures.
func (g *Gateway) Stats() GatewayStats {
	stats := GatewayStats{Node: g.process.Node.Stats(), RefusedDraining: g.turnedAway.Load()}
	g.process.Node.Inspect(func(clock.Time) {
		stats.OwnerStats, stats.DroppedHookCalls = OwnerStats(g.owner.Stats()), g.hooks.dropped
		stats.QueueStats = g.queued
		stats.Queued = g.queue.Len()
	})
	stats.RefusedOverloaded += g.frontRefusals.Load()
	return stats
}

// NoteRefusal counts a request that the server in front of the gateway has refused for load.
func (g *Gateway) NoteRefusal() { g.frontRefusals.Add(1) }

// LongestWait returns the longest that a generation has now been waiting since its last token. It leaves out batch work.
func (g *Gateway) LongestWait() (longest time.Duration) {
	g.process.Node.Inspect(func(now clock.Time) {
		for _, k := range g.sinks() {
			if k.midStream() && k.tier > Batch {
				longest = max(longest, now-k.lastAt)
			}
		}
	})
	return longest
}

// Holders returns the gateway's view of every stage process in its cell, by replica and stage.
func (g *Gateway) Holders() (views []HolderView) {
	for _, view := range g.ownerViews() {
		views = append(views, HolderView(view))
	}
	return views
}

func (g *Gateway) ownerViews() (views []steer.HolderView) {
	g.process.Node.Inspect(func(clock.Time) { views = g.owner.Holders() })
	return views
}
