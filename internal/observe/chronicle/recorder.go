package chronicle

import (
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/internal/protocol/roster"
)

const (
	// eventGap is the quiet time after which more of the same is a new event.
	eventGap = 2 * time.Second
	// rebalancingGap is longer, since rebalancing trickles.
	rebalancingGap = 10 * time.Second
	// PromisedWait is the longest wait for a token while a healthy peer exists.
	PromisedWait     = 5 * time.Second
	maxEventSubjects = 2_000
)

// Recorder turns what one gateway sees into events. It is safe for concurrent use, and never waits.
type Recorder struct {
	chronicle *Chronicle

	mu   sync.Mutex
	open []*openEvent
}

// openEvent is an event that may go on, or cost more.
type openEvent struct {
	Event
	named   map[Subject]bool
	changed bool
}

// NewRecorder returns a recorder that writes to a chronicle.
func NewRecorder(chronicle *Chronicle) *Recorder { return &Recorder{chronicle: chronicle} }

// Move records that a stage of a generation left a holder.
func (r *Recorder) Move(from, reason string, at time.Time) {
	kind := Failover
	switch reason {
	case "rebalancing":
		kind, reason = Rebalancing, ""
	case "it was draining":
		kind, reason = Drain, ""
	}
	subject := r.chronicle.subject(from)
	r.mu.Lock()
	defer r.mu.Unlock()
	event := r.extend(kind, reason, at, at)
	event.Cost.Moves++
	if kind != Rebalancing {
		event.name(subject)
	}
}

// Loss records that a process is lost. streams counts only for a gateway.
func (r *Recorder) Loss(tenant Tenant, streams int, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if tenant.Role == roster.Stage {
		r.extend(StageLost, "", at, at).name(tenant.Subject)
		return
	}
	event := r.extend(GatewayLost, "", at, at)
	event.name(tenant.Subject)
	event.Cost.Cut += streams
}

// Condition records that the gateway was in some trouble from one time to another.
func (r *Recorder) Condition(kind Kind, reason string, from, to time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.extend(kind, reason, from, to)
}

// extend returns the event that goes on until a time, which is a new one if there has been a gap.
func (r *Recorder) extend(kind Kind, reason string, from, to time.Time) *openEvent {
	i := slices.IndexFunc(r.open, func(e *openEvent) bool {
		return e.Kind == kind && (kind != Failover || e.Reason == reason) && !e.overBy(from)
	})
	if i < 0 {
		i = len(r.open)
		r.open = append(r.open, &openEvent{Event: Event{Kind: kind, Reason: reason, Began: from.UnixMilli()}, named: map[Subject]bool{}})
	}
	event := r.open[i]
	event.Ended, event.changed = max(event.Ended, to.UnixMilli()), true
	return event
}

func (e *openEvent) overBy(at time.Time) bool {
	gap := eventGap
	if e.Kind == Rebalancing {
		gap = rebalancingGap
	}
	return at.UnixMilli()-e.Ended > gap.Milliseconds()
}

// name only ever appends, so the chronicle's copy of the event stays valid.
func (e *openEvent) name(subject Subject) {
	if !e.named[subject] && len(e.Subjects) < maxEventSubjects {
		e.named[subject], e.Subjects = true, append(e.Subjects, subject)
	}
}

// Interval is what a gateway's clients went through between two times.
type Interval struct {
	From, To time.Time
	// LongestWait is the longest wait for a token that ended in the interval, or outlasted it.
	LongestWait     time.Duration
	Failed, Refused uint64
}

// Charge adds an interval to the cost of the events that it touches, and writes events to the chronicle.
// An event goes on costing until the streams that were waiting at its end have had their tokens.
func (r *Recorder) Charge(gateway string, interval Interval) {
	r.chronicle.Merge(Excerpt{Events: r.charge(gateway, interval)}, interval.To)
}

func (r *Recorder) charge(gateway string, interval Interval) (changed []Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	waitingSince := interval.From.Add(-interval.LongestWait).UnixMilli()
	// A loss is noticed a whole lease late, so what happens then is not its cost.
	touched := func(e *openEvent) bool {
		return e.Ended >= waitingSince && e.Kind != StageLost && e.Kind != GatewayLost
	}
	explains := func(e *openEvent) bool { return touched(e) && e.Kind != Unexplained && !e.Kind.planned() }
	if (interval.Failed > 0 || interval.LongestWait > PromisedWait) && !slices.ContainsFunc(r.open, explains) {
		r.extend(Unexplained, "", interval.From, interval.To)
	}
	for _, event := range r.open {
		before := event.Cost
		if touched(event) {
			event.Cost.LongestWait = max(before.LongestWait, interval.LongestWait.Seconds())
			event.Cost.Failed += interval.Failed
			event.Cost.Refused += interval.Refused
		}
		if event.changed || event.Cost != before {
			event.Gateway, event.Version, event.changed = gateway, event.Version+1, false
			changed = append(changed, event.Event)
		}
	}
	r.open = slices.DeleteFunc(r.open, func(e *openEvent) bool { return e.overBy(interval.To) && !touched(e) })
	return changed
}
