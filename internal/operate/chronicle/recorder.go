package chronicle

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/roster"
)

const (
	// eventGap is the quiet time after which more of the same is a new event.
	eventGap = 2 * time.Second
	// exitGap is the same for a further process that exits. Exits are seen at once, so only
	// those that come closer than this can have had one cause.
	exitGap = 500 * time.Millisecond
	exited  = "it exited"
	// cordoned is the reason of a Drain that is a cordon. Earlier releases would take a new kind for a failure.
	cordoned = "it was cordoned"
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
	// ailments has the stages that the gateway has had serving, by the names that they served under.
	ailments map[string]ailment
	// listedAt has when the gateway last listed each stage. If divided, it lists only its cell's.
	listedAt             map[string]time.Time
	divided, noDirectory bool
	// charged counts failures that moves have been charged with, and that no interval has had yet.
	charged uint64
	// resumes has the streams that have lately come from other gateways, by those gateways' series.
	resumes map[uint32]*resumes
}

// openEvent is an event that may go on, or cost more.
type openEvent struct {
	Event
	named map[string]int // where each name is in Subjects
	// namedAt is the time of its latest subject's trouble, and heardAt when it last had news.
	namedAt, heardAt time.Time
	// unrecovered counts the moves whose cost has yet to come.
	unrecovered int
	stopwatch   stopwatch
	changed     bool
}

// NewRecorder returns a recorder that writes to a chronicle.
func NewRecorder(chronicle *Chronicle) *Recorder {
	return &Recorder{chronicle: chronicle, ailments: map[string]ailment{}, listedAt: map[string]time.Time{}, resumes: map[uint32]*resumes{}}
}

// kindOfMove returns the kind and the reason of a move's event. Only a failover blames the holder.
func kindOfMove(reason string) (Kind, string) {
	switch reason {
	case "rebalancing", "it had no room", "it had freed the state", "a peer rebuilt it sooner", "its earlier holder still had the state",
		"it lacked the state to resume", "its state went to a resume of the request", "its state had diverged in an earlier stream":
		return Rebalancing, ""
	case "it was draining", "its drain timed out":
		return Drain, ""
	case cordoned:
		return Drain, cordoned
	}
	return Failover, reason
}

// Move records that a stage of a generation left a holder.
func (r *Recorder) Move(move baton.Move) {
	kind, reason := kindOfMove(move.Reason)
	subject, at := r.chronicle.subject(move.From), move.At
	r.mu.Lock()
	defer r.mu.Unlock()
	var event *openEvent
	if kind == Rebalancing {
		event = r.extend(kind, reason, at, at)
	} else {
		event = r.involve(kind, reason, subject, at)
		event.stopwatch.move(move)
	}
	event.Cost.Moves++
	event.unrecovered++
	event.heardAt = at
}

// Recovery charges what a generation went through to the events that moved it. If one of them
// is a failover, the planned ones are not to blame.
func (r *Recorder) Recovery(recovery baton.Recovery) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var events []*openEvent
	for _, move := range recovery.Moves {
		if event := r.eventOf(move); event != nil {
			event.unrecovered--
			if event.changed = true; event.Kind != Rebalancing && !slices.Contains(events, event) {
				event.stopwatch.token(recovery.At)
			}
			events = append(events, event)
		}
	}
	if slices.ContainsFunc(events, func(e *openEvent) bool { return e.Kind == Failover }) {
		events = slices.DeleteFunc(events, func(e *openEvent) bool { return e.Kind.planned() })
	}
	// A wait that began in an outage of the directory is that outage's.
	inOutage := len(events) > 0 && r.hadNoLease(recovery.Moves[0].At.Add(-recovery.Wait))
	for _, event := range events {
		if !inOutage {
			event.waited(recovery.Wait)
		}
	}
	if recovery.Failed && len(events) > 0 {
		last := events[len(events)-1]
		last.Cost.Failed++
		last.changed = true
		r.charged++
	}
}

// eventOf returns the open event that counted a move, or nil.
func (r *Recorder) eventOf(move baton.Move) (found *openEvent) {
	kind, reason := kindOfMove(move.Reason)
	at := move.At.UnixMilli()
	for _, e := range r.open {
		if e.Kind != kind || e.Reason != reason || at < e.Began || at > e.Ended {
			continue
		}
		if _, named := e.named[roster.PublicName(move.From.Name)]; named || found == nil {
			found = e
		}
	}
	return found
}

// hadNoLease reports whether the gateway has been without its lease since a time.
func (r *Recorder) hadNoLease(since time.Time) bool {
	return slices.ContainsFunc(r.open, func(e *openEvent) bool { return e.Kind == NoLease && e.Ended >= since.UnixMilli() })
}

// Returns notes which stages serve again after a failover, so that their next trouble is a new
// incident. It calls serving only while some stage has yet to.
func (r *Recorder) Returns(serving func() []string, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	serving = sync.OnceValue(serving)
	for _, event := range r.open {
		// The gateway may not have judged a stage yet that failed a moment ago.
		if event.Kind != Failover || event.Ended >= at.UnixMilli() || !slices.ContainsFunc(event.Subjects, Subject.away) {
			continue
		}
		for _, name := range serving() {
			i, named := event.named[roster.PublicName(name)]
			// A newcomer that is taking the name over is another process, unless the trouble was its own.
			if named && event.Subjects[i].away() && (jury.RealName(name) == event.Subjects[i].Name || event.Subjects[i].Term == 0) {
				event.Subjects[i].BackAt, event.changed = at.UnixMilli(), true
			}
		}
	}
}

func (s Subject) away() bool { return s.BackAt == 0 }

// Condition records that the gateway was in some trouble from one time to another.
func (r *Recorder) Condition(kind Kind, reason string, from, to time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.extend(kind, reason, from, to)
}

// extend returns the event that goes on until a time, which is a new one if there has been a gap.
func (r *Recorder) extend(kind Kind, reason string, from, to time.Time) *openEvent {
	i := slices.IndexFunc(r.open, func(e *openEvent) bool { return e.Kind == kind && !e.overBy(from) })
	return r.prolong(i, Event{Kind: kind, Reason: reason, Began: from.UnixMilli()}, to)
}

// involve returns the event that tells of a process's trouble. Processes share one only if
// they failed in the same way at about the same time.
func (r *Recorder) involve(kind Kind, reason string, subject Subject, at time.Time) *openEvent {
	found := -1
	for i, e := range r.open {
		if e.Kind != kind || e.Reason != reason {
			continue
		}
		j, named := e.named[subject.Name]
		if named && e.Subjects[j].mayBe(subject) && !e.overBy(at) {
			found = i
			break
		}
		if !named && at.Sub(e.namedAt).Abs() <= gapOf(reason) {
			found = i
		}
	}
	event := r.prolong(found, Event{Kind: kind, Reason: reason, Began: at.UnixMilli()}, at)
	event.name(subject, at)
	return event
}

// gapOf is how close together processes must fail for some reason, to be taken to have had one cause.
func gapOf(reason string) time.Duration {
	if reason == exited {
		return exitGap
	}
	return eventGap
}

// prolong makes an open event last until a time. If i is negative, it opens a fresh one.
func (r *Recorder) prolong(i int, fresh Event, to time.Time) *openEvent {
	if i < 0 {
		i = len(r.open)
		r.open = append(r.open, &openEvent{Event: fresh, named: map[string]int{}})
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

func (e *openEvent) name(subject Subject, at time.Time) {
	if i, named := e.named[subject.Name]; named {
		e.Subjects[i].BackAt = 0
		return
	}
	e.namedAt = at
	if len(e.Subjects) < maxEventSubjects {
		e.named[subject.Name], e.Subjects = len(e.Subjects), append(e.Subjects, subject)
	}
}

func (e *openEvent) waited(wait time.Duration) {
	if wait.Seconds() > e.Cost.LongestWait {
		e.Cost.LongestWait, e.changed = wait.Seconds(), true
	}
}

// Interval is what a gateway's clients went through between two times.
type Interval struct {
	From, To time.Time
	// LongestWait is the longest wait for a token that ended in the interval, or outlasted it.
	LongestWait     time.Duration
	Failed, Refused uint64
}

// Charge adds an interval to the cost of the gateway's own troubles, and writes events to the chronicle.
// A trouble goes on costing until the streams that were waiting at its end have had their tokens.
func (r *Recorder) Charge(gateway string, interval Interval) {
	r.charge(interval)
	r.Publish(gateway, interval.To)
}

func (r *Recorder) charge(interval Interval) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ofMoves := min(r.charged, interval.Failed)
	r.charged, interval.Failed = r.charged-ofMoves, interval.Failed-ofMoves

	r.forgetResumes(interval.To)
	r.noteUnexplained(interval)
	inOutage := r.hadNoLease(interval.From.Add(-interval.LongestWait))
	for _, event := range r.open {
		if interval.touches(event) && (event.Kind != Failover || !inOutage) {
			event.charge(interval)
		}
	}
	r.open = slices.DeleteFunc(r.open, func(e *openEvent) bool {
		awaitsNews := interval.To.Sub(e.heardAt) < leaseLag
		return e.overBy(interval.To) && !interval.touches(e) && !awaitsNews && !e.changed
	})
}

// Publish writes the events that have changed to the chronicle.
func (r *Recorder) Publish(gateway string, now time.Time) {
	var changed []Event
	r.mu.Lock()
	for _, event := range r.open {
		if event.changed {
			// The gateway's name is part of an event's key, so it stays though the gateway gets another.
			event.Gateway, event.Version, event.changed = cmp.Or(event.Gateway, gateway), event.Version+1, false
			copied := event.Event
			copied.Course = event.stopwatch.course(event.unrecovered > 0)
			copied.Subjects = slices.Clone(copied.Subjects)
			changed = append(changed, copied)
		}
	}
	r.mu.Unlock()
	r.chronicle.Merge(Excerpt{Events: changed}, now)
}

// noteUnexplained gives an event to failures and long waits that have no other.
func (r *Recorder) noteUnexplained(interval Interval) {
	longWait := interval.LongestWait > PromisedWait
	for _, e := range r.open {
		switch {
		case !interval.touches(e) || e.Kind == Unexplained:
		case e.Kind.stalls():
			return
		case e.Kind == Failover || e.unrecovered > 0 || e.Cost.LongestWait > PromisedWait.Seconds():
			longWait = false
		}
	}
	if longWait {
		r.extend(Unexplained, "", interval.From, interval.To).waited(interval.LongestWait)
	} else if interval.Failed > 0 {
		r.extend(Unexplained, "", interval.From, interval.To)
	}
}

// touches reports whether an event lasted into the interval, or into its longest wait.
func (i Interval) touches(e *openEvent) bool {
	return e.Ended >= i.From.Add(-i.LongestWait).UnixMilli()
}

func (e *openEvent) charge(interval Interval) {
	before := e.Cost
	if e.Kind == Failover && e.unrecovered > 0 { // a stall must show while it lasts
		e.waited(min(interval.LongestWait, interval.To.Sub(time.UnixMilli(e.Ended))))
	}
	// A wait that began well before a trouble was noticed has another cause.
	ownWait := interval.To.Add(-interval.LongestWait).UnixMilli() >= e.Began-aftermath.Milliseconds()
	if e.Kind.stalls() && e.Kind != Unexplained && ownWait {
		e.waited(interval.LongestWait)
	}
	if e.Kind.stalls() {
		e.Cost.Failed += interval.Failed
	}
	if e.Kind.refuses() && !e.overBy(interval.To) {
		e.Cost.Refused += interval.Refused
	}
	e.changed = e.changed || e.Cost != before
}
