package baton

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file explains waits. The gateway notes its troubles as they happen, and a trace names those
// that overlap its own waits, so a token pays for nothing but a comparison.

const (
	// notableWait is the least that a trace explains, and how often the gateway looks for trouble.
	notableWait = 200 * time.Millisecond
	// waitPrecision keeps digits that mean nothing out of the history, where they do not compress.
	waitPrecision = 100 * time.Microsecond
	// A stage is named in a wait if its steps take leastSlowStep, and one part in slowestPart of the wait.
	leastSlowStep = 10 * time.Millisecond
	slowestPart   = 10
	maxTroubles   = 1024
	maxCauses     = 8
)

// Wait is a time in which a generation gave no token.
type Wait struct {
	// After is the time from acceptance to the start of the wait.
	After    time.Duration `json:"after_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Causes are clauses for people to read. A wait of under 200 ms has none.
	Causes []string `json:"causes,omitempty"`
	// Slowest is set if one stage accounts for much of the wait.
	Slowest Slowest `json:"slowest,omitzero"`
	// Network is set if the way round its route does.
	Network Network `json:"network,omitzero"`
}

// Slowest is the stage of a route whose steps took longest, by the stages' own reports.
type Slowest struct {
	Name string `json:"name"`
	// Step is how long a step took there, with its wait for the model. Others is the most at any other stage.
	Step   time.Duration `json:"step_ns"`
	Others time.Duration `json:"others_ns"`
}

// span is a stretch of the gateway's clock.
type span struct{ from, to clock.Time }

func (s span) length() time.Duration    { return s.to - s.from }
func (s span) overlaps(other span) bool { return s.from < other.to && other.from < s.to }

// trouble is something that held generations up: those on one holder, or with no holder all.
type trouble struct {
	span
	holder, cause string
}

// prompts counts generations that have yet to give a token.
type prompts struct{ count, tokens int }

// troubles are a gateway's latest troubles, oldest first. They are guarded by the node's lock.
type troubles struct {
	list            []trouble
	awakeAt, lookAt clock.Time
	heldUntil       clock.Time // the end of the latest hold in the list
	prompts         prompts
}

// note adds a trouble, or lengthens the same one if it has gone on since.
func (t *troubles) note(fresh trouble) {
	for i, old := range slices.Backward(t.list) {
		if old.to >= fresh.from && old.holder == fresh.holder && old.cause == fresh.cause {
			t.list[i].to = fresh.to
			return
		}
	}
	t.list = append(t.list[max(len(t.list)+1-maxTroubles, 0):], fresh)
}

// notePause relies on the owner's timer, which ticks many times in a notableWait while there are generations.
func (g *Gateway) notePause(now clock.Time) {
	t := &g.troubles
	asleep := span{t.awakeAt, now}
	t.awakeAt = max(t.awakeAt, now)
	if asleep.length() > notableWait {
		t.note(trouble{span: asleep, cause: "the gateway itself was paused, or had no CPU"})
		t.lookAt = now // what it knows of others is stale for a moment
	}
}

// lookForTrouble is called at every event.
func (g *Gateway) lookForTrouble(now clock.Time) {
	t := &g.troubles
	if g.streams() == 0 {
		return
	}
	g.notePause(now)
	if hold := g.owner.LatestHold(); hold.To > t.heldUntil {
		t.heldUntil = hold.To
		t.note(trouble{span: span{hold.From, hold.To}, cause: "the gateway held its streams back, since " + hold.Why})
	}
	since := span{t.lookAt, now}
	if since.length() < notableWait {
		return
	}
	t.lookAt = now
	if err := g.owner.Admits(now); err != nil {
		t.note(trouble{span: since, cause: "the gateway was refusing requests (" + err.Error() + ")"})
	}
	for _, holder := range g.owner.Holders() {
		if holder.Bound > 0 && holder.State != "serving" {
			cause := strings.TrimSuffix(fmt.Sprintf("%s was %s: %s", publicName(holder.Name), holder.State, holder.Reason), ": ")
			t.note(trouble{since, holder.Name, cause})
		}
	}
}

// publicName is the name that a holder has, or is taking over.
func publicName(name string) string { return strings.TrimSuffix(name, roster.Incoming("")) }

// waits returns the wait for the first token, and the longest since. A wait that is not over counts.
func (k *sink) waits(now clock.Time) (first, longest Wait) {
	story, open := &k.story, span{k.lastAt, now}
	if len(k.tokens) == 0 {
		return k.explain(open, k.course(open), story.promptCause(k.reused)), Wait{}
	}
	gap, course := k.longest, story.gapCourse
	if open.length() > gap.length() {
		gap, course = open, k.course(open)
	}
	return k.explain(span{story.beganAt, story.firstAt}, story.firstCourse, story.promptCause(k.reused)), k.explain(gap, course, nil)
}

func (k *sink) noteGap(gap span) {
	if k.recovering > 0 || k.standsOut(gap) {
		k.story.gaps = append(k.story.gaps[max(len(k.story.gaps)+1-maxMoves, 0):], gap)
	}
}

// standsOut compares a gap with the earlier ones, since every token of a slow model takes a notable time.
func (k *sink) standsOut(gap span) bool {
	earlier := time.Duration(max(len(k.tokens)-1, 1))
	return gap.length() >= notableWait+(gap.from-k.story.firstAt)/earlier
}

// gaps includes the one that is still open.
func (k *sink) gaps(now clock.Time) (gaps []Wait) {
	if !k.gateway.config.TraceGaps || len(k.tokens) == 0 {
		return nil
	}
	for _, gap := range k.story.gaps {
		gaps = append(gaps, k.explain(gap, course{}, nil))
	}
	if open := (span{k.lastAt, now}); k.standsOut(open) {
		gaps = append(gaps, k.explain(open, k.course(open), nil))
	}
	return gaps
}

// course is what a route's stages and links were like during a wait.
type course struct {
	slowest Slowest
	network Network
}

// course must be called as a wait ends, or while it lasts: only the latest reports are kept.
func (k *sink) course(wait span) course {
	if wait.length() < leastSlowStep {
		return course{}
	}
	return course{k.slowest(wait), k.network(wait)}
}

func (k *sink) slowest(wait span) (slowest Slowest) {
	for _, holder := range k.route {
		step := k.gateway.owner.StepTime(holder.Name, wait.from).Round(waitPrecision)
		if step > slowest.Step {
			slowest = Slowest{Name: publicName(holder.Name), Step: step, Others: slowest.Step}
		} else {
			slowest.Others = max(slowest.Others, step)
		}
	}
	if slowest.Step < max(leastSlowStep, wait.length()/slowestPart) {
		return Slowest{}
	}
	return slowest
}

// explain gives the faults in a wait, and then its ordinary cause, which may be nil.
func (k *sink) explain(s span, course course, ordinary func() string) Wait {
	wait := Wait{After: max(s.from-k.story.beganAt, 0).Round(waitPrecision), Duration: s.length().Round(waitPrecision), Slowest: course.slowest, Network: course.network}
	if wait.Duration < notableWait {
		return wait
	}
	add := func(cause string) {
		if len(wait.Causes) < maxCauses && !slices.Contains(wait.Causes, cause) {
			wait.Causes = append(wait.Causes, cause)
		}
	}
	for _, move := range k.story.moves {
		at := k.story.beganAt + move.At.Sub(k.story.began)
		if s.overlaps(span{at, at}) {
			add(fmt.Sprintf("stage %d left %s: %s", move.Stage, publicName(move.From.Name), move.Reason))
		}
	}
	if cause := k.story.preemptionCause(s); cause != "" {
		add(cause)
	}
	for _, t := range k.gateway.troubles.list {
		if s.overlaps(t.span) && (t.holder == "" || k.story.ranOn(t.holder)) {
			add(t.cause)
		}
	}
	switch {
	case ordinary != nil:
		add(ordinary())
	case len(wait.Causes) == 0 && wait.Network == (Network{}):
		add("no fault was seen, so the stages were busy with other work, or the model is slow")
	}
	return wait
}

func (s *story) promptCause(reused int) func() string {
	return func() string {
		cause := fmt.Sprintf("%d tokens had to be read", max(s.promptTokens+s.seenTokens-reused, 1))
		if s.ahead.count > 0 {
			cause += fmt.Sprintf(", and this gateway had %d earlier prompts of %d tokens under way", s.ahead.count, s.ahead.tokens)
		}
		return cause
	}
}

func (s *story) ranOn(name string) bool {
	return slices.ContainsFunc(s.route, func(holder link.Identity) bool { return holder.Name == name }) ||
		slices.ContainsFunc(s.moves, func(move Move) bool { return move.To.Name == name })
}
