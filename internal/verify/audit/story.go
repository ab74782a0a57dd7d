package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// maxStory is the most lines that a story has. A longer one loses its middle.
const maxStory = 120

var verbs = map[record.Kind]string{
	record.Stepped: "stepped", record.Rebuilt: "rebuilt", record.Reused: "reused", record.Emitted: "emitted",
	record.Accepted: "accepted", record.Copied: "copied", record.Fenced: "fenced",
	record.Drafted: "drafted", record.Kept: "kept the drafts of", record.Foreseen: "accepted the drafts of",
}

var endings = map[record.Ending]string{record.Completed: "completed", record.Cancelled: "was cancelled", record.Failed: "failed", record.HandedOff: "was handed off"}

func (b *binding) String() string {
	if b == nil || b.isOwner() {
		return "the owner"
	}
	return fmt.Sprintf("s%d#%d", b.stage, b.number)
}

func (e entry) span() string {
	if e.to == e.from+1 {
		return fmt.Sprintf("position %d", e.from)
	}
	return fmt.Sprintf("positions %d-%d", e.from, e.to-1)
}

// offset gives a time as seconds since the generation began.
func (t *trial) offset(at clock.Time) string {
	zero := t.began
	if zero == never {
		zero = t.last
	}
	return fmt.Sprintf("%+.4fs", (at - zero).Seconds())
}

type line struct {
	at   clock.Time
	text string
}

type narrator struct {
	*trial
	lines []line
}

func (n *narrator) say(at clock.Time, format string, args ...any) {
	if at != never {
		n.lines = append(n.lines, line{at, fmt.Sprintf(format, args...)})
	}
}

// story tells the generation's events in order, with each unbroken run of positions on one line.
func (t *trial) story() []string {
	n := narrator{trial: t}
	n.say(t.began, "it began with %d tokens", t.prompt)
	for _, b := range t.bindings {
		n.say(b.placed, "%v was placed on %s, epoch %v", b, b.name, b.epoch)
		n.say(b.current, "%v became current, from position %d", b, b.resume)
		n.say(b.lost, "%v was given up as lost", b)
		n.sayRuns(b, b.entries)
		n.say(b.dropped, "%v was dropped", b)
	}
	n.sayRuns(nil, t.tokens)
	n.say(t.ended, "it %s", endings[t.ending])
	for _, o := range t.origins {
		if cl := t.successor(o.name, o.epoch); cl.until <= t.last {
			n.say(cl.until, "%s got epoch %v", o.name, cl.epoch)
		}
	}
	n.sayFaults()
	slices.SortStableFunc(n.lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	var story []string
	for _, l := range slices.Compact(n.lines) {
		story = append(story, fmt.Sprintf("%10s %s", t.offset(l.at), l.text))
	}
	if extra := len(story) - maxStory; extra > 0 {
		story = slices.Replace(story, maxStory/2, maxStory/2+extra, fmt.Sprintf("... %d more lines", extra))
	}
	return story
}

func (n *narrator) sayRuns(b *binding, entries []entry) {
	type run struct {
		entry
		until clock.Time
	}
	var runs []*run
	open := map[record.Kind]*run{}
	for _, e := range entries {
		if r := open[e.kind]; r != nil && r.to == e.from && r.origin == e.origin {
			r.to, r.until = e.to, e.at
		} else if e.kind != record.Produced {
			open[e.kind] = &run{e, e.at}
			runs = append(runs, open[e.kind])
		}
	}
	for _, r := range runs {
		text := fmt.Sprintf("%v %s %s", b, verbs[r.kind], r.span())
		if r.kind >= record.Accepted {
			text += fmt.Sprintf(" from %v", n.origins[r.origin].source)
		}
		if r.until != r.at {
			text += ", until " + n.offset(r.until)
		}
		n.say(r.at, "%s", text)
	}
}

func (n *narrator) sayFaults() {
	for i := range n.options.Faults {
		f := &n.options.Faults[i]
		if f.start() > n.last || f.end() <= min(n.began, n.last) || !n.touches(f) {
			continue
		}
		words := []string{"a fault hit"}
		if f.everywhere() {
			words = append(words, "everything")
		}
		for _, b := range n.bindings {
			if n.hits(f, b.holder) {
				words = append(words, b.String())
			}
		}
		if !f.Until.IsZero() {
			words = append(words, "until", n.offset(f.end()))
		}
		n.say(f.start(), "%s", strings.Join(words, " "))
	}
}
