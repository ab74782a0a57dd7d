package chronicle

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton"
)

// This file times an incident from its start until its streams have had tokens. Each gateway counts from the start as
// it saw it, so their clocks need not agree.

const (
	// A course keeps the times by which each of so many parts of its streams had a token.
	courseParts = 10
	// maxTimedStreams is twice what a gateway runs by default.
	maxTimedStreams = 40_000
	// maxOrigins bounds the gateways whose resumes are remembered, since a client may make a cursor up.
	maxOrigins = 1024
)

// Course is how an event went at one gateway. Its times are milliseconds since the lost process was last heard, or
// since the first move if it had not gone silent. Those of a gateway's loss count from the first resume.
type Course struct {
	Noticed   int64 `json:"noticed,omitempty"`
	Fenced    int64 `json:"fenced,omitempty"`
	TakenOver int64 `json:"takenOver"`
	// Tokens has the times by which each tenth of so many Streams had a token. Waiting means that others have not.
	Streams int     `json:"streams,omitempty"`
	Tokens  []int64 `json:"tokens"`
	Waiting bool    `json:"waiting,omitempty"`
}

// IsZero reports whether nothing was timed.
func (c Course) IsZero() bool { return c.Tokens == nil }

// Timeline is the courses of an incident together.
type Timeline struct {
	// The first gateway Noticed it. The last one had Fenced the process, and TakenOver its last stream.
	Noticed   int64 `json:"noticed"`
	Fenced    int64 `json:"fenced"`
	TakenOver int64 `json:"takenOver"`
	// By these times, Half, 90% and All of so many Streams had a token. With several gateways the first two may be late.
	Streams int   `json:"streams"`
	Half    int64 `json:"half"`
	Most    int64 `json:"most"`
	All     int64 `json:"all"`
	Waiting bool  `json:"waiting"`
}

// stopwatch has an open event's times, in milliseconds since 1970.
type stopwatch struct {
	start, noticed, fenced, takenOver int64
	tokens                            []int64
}

func earliest(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (w *stopwatch) move(move baton.Move) {
	start := cmp.Or(move.FencedAt, move.At).Add(-move.Silent)
	w.start, w.noticed = earliest(w.start, start.UnixMilli()), earliest(w.noticed, start.Add(move.Suspected).UnixMilli())
	if w.takenOver = max(w.takenOver, move.At.UnixMilli()); move.Silent > 0 {
		w.fenced = max(w.fenced, start.Add(move.Silent).UnixMilli())
	}
}

func (w *stopwatch) token(at time.Time) {
	if !at.IsZero() && len(w.tokens) < maxTimedStreams {
		w.tokens = append(w.tokens, at.UnixMilli())
	}
}

func (w *stopwatch) course(waiting bool) Course {
	if w.takenOver == 0 {
		return Course{}
	}
	since := func(at int64) int64 { return max(at-w.start, 0) }
	c := Course{Noticed: since(w.noticed), Fenced: since(w.fenced), TakenOver: since(w.takenOver), Streams: len(w.tokens), Tokens: []int64{}, Waiting: waiting}
	slices.Sort(w.tokens)
	for part := 1; part <= courseParts && c.Streams > 0; part++ {
		c.Tokens = append(c.Tokens, since(w.tokens[(part*c.Streams-1)/courseParts]))
	}
	return c
}

func (g group) timeline() *Timeline {
	var t *Timeline
	streamsBy := map[int64]int{} // in parts
	for _, event := range g {
		c := event.Course
		if c.IsZero() || len(g[0].Subjects) == 0 { // a gateway's own trouble makes it move streams for no good reason
			continue
		}
		if t == nil {
			t = &Timeline{Noticed: c.Noticed}
		}
		t.Fenced, t.TakenOver, t.Noticed = max(t.Fenced, c.Fenced), max(t.TakenOver, c.TakenOver), earliest(t.Noticed, c.Noticed)
		t.Streams, t.Waiting = t.Streams+c.Streams, t.Waiting || c.Waiting
		for _, at := range c.Tokens {
			streamsBy[at] += c.Streams
		}
	}
	before := 0
	for _, at := range slices.Sorted(maps.Keys(streamsBy)) {
		if 2*before < courseParts*t.Streams {
			t.Half = at
		}
		if 10*before < 9*courseParts*t.Streams {
			t.Most = at
		}
		t.All, before = at, before+streamsBy[at]
	}
	return t
}

// resumes are the streams that have come from one other gateway. They mostly come before the directory tells of its loss.
type resumes struct {
	stopwatch
	event   *openEvent // nil until then
	heardAt time.Time
}

// Resumption records that a stream of another gateway has had a token here.
func (r *Recorder) Resumption(resumption baton.Resumption) {
	r.mu.Lock()
	defer r.mu.Unlock()
	from := r.resumesFrom(resumption.From, resumption.Arrived)
	if from == nil {
		return
	}
	arrived := resumption.Arrived.UnixMilli()
	if from.event == nil && arrived-from.takenOver > eventGap.Milliseconds() { // those before were of clients that came and went
		from.stopwatch = stopwatch{}
	}
	from.start, from.takenOver = earliest(from.start, arrived), max(from.takenOver, arrived)
	from.token(resumption.At)
	if from.event != nil {
		from.tell(resumption.At)
	}
}

// tell gives the event the resumes of all the gateways that it is about.
func (from *resumes) tell(now time.Time) {
	w := &from.event.stopwatch
	w.start, w.takenOver = earliest(w.start, from.start), max(w.takenOver, from.takenOver)
	w.tokens, from.tokens = append(w.tokens, from.tokens[:min(len(from.tokens), maxTimedStreams-len(w.tokens))]...), nil
	from.event.changed, from.event.heardAt = true, now
}

func (r *Recorder) resumesFrom(series uint32, now time.Time) *resumes {
	if r.resumes[series] == nil && series != 0 && len(r.resumes) < maxOrigins {
		r.resumes[series] = &resumes{}
	}
	from := r.resumes[series]
	if from != nil {
		from.heardAt = now
	}
	return from
}

// claimResumes has the streams of a lost gateway count for its event.
func (r *Recorder) claimResumes(series uint32, event *openEvent, at time.Time) {
	if from := r.resumesFrom(series, at); from != nil {
		from.event = event
		from.tell(at)
	}
}

func (r *Recorder) forgetResumes(now time.Time) {
	maps.DeleteFunc(r.resumes, func(_ uint32, from *resumes) bool { return now.Sub(from.heardAt) > leaseLag })
}
