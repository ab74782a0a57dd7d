package scenes

// The rules about what replies say.

import (
	"fmt"
	"iter"
	"referee/testbed"
	"regexp"
	"slices"
	"strings"
	"time"
)

// attempts yields the attempts of every request that was valid.
func (rec *Record) attempts() iter.Seq2[*Request, *Attempt] {
	return func(yield func(*Request, *Attempt) bool) {
		for _, r := range rec.Requests {
			for _, a := range r.Attempts {
				if r.Bad == nil && !yield(r, a) {
					return
				}
			}
		}
	}
}

// story is the evidence for a broken rule about one attempt.
func (rec *Record) story(r *Request, a *Attempt, format string, args ...any) func() string {
	return func() string {
		return fmt.Sprintf("%s: %s; %s", r.describe(a), fmt.Sprintf(format, args...), rec.around(a.Sent, a.Ended))
	}
}

func sameTokens(rec *Record, v *Verdict) {
	for r, a := range rec.attempts() {
		if !a.completed() {
			continue
		}
		got, counted := r.got()
		n := len(r.Want.Tokens)
		usage := Usage{r.PromptTokens, n, r.PromptTokens + n}
		ok := got.Text == r.Want.Text && got.Finish == r.Want.Finish &&
			(!r.IDs || slices.Equal(got.Tokens, r.Want.Tokens)) &&
			(r.Stream && !r.Usage || counted != nil && *counted == usage)
		v.check(ok, rec.story(r, a, "got %v with usage %v, want %v with %v", got, counted, r.Want, usage))
	}
}

func seenTokens(rec *Record, v *Verdict) {
	for r, a := range rec.attempts() {
		if got, _ := r.got(); a == r.last() && (got.Text != "" || len(got.Tokens) > 0) {
			want := r.Want.Tokens[:min(len(got.Tokens), len(r.Want.Tokens))]
			v.check(slices.Equal(got.Tokens, want) && strings.HasPrefix(r.Want.Text, got.Text),
				rec.story(r, a, "got %v, which does not begin %v", got, r.Want))
		}
	}
}

func shapes(rec *Record, v *Verdict) {
	for r, a := range rec.attempts() {
		if a.Status == 200 {
			flaw := flawIn(r, a)
			v.check(flaw == "", rec.story(r, a, "%s", flaw))
		}
	}
}

var (
	finished    = regexp.MustCompile(`^r?t*fu?d$`)
	interrupted = regexp.MustCompile(`^r?t*(e|fu?)?$`)
)

// http.md: "A stream that has been silent for 20 s sends an event with no text."
const plainSilence = 20 * time.Second

func flawIn(r *Request, a *Attempt) string {
	var order strings.Builder
	ids := map[string]bool{}
	lastWord, paused := a.Answered, time.Duration(0) // a reader that has paused dates what follows too late
	for _, e := range a.Events {
		silence := e.At - lastWord + paused
		lastWord, paused = e.At, paused+e.Paused
		switch {
		case e.Kind == commentEvent && !r.Resumable && silence < plainSilence-briefly:
			return "a comment that was not asked for"
		case e.Kind == commentEvent:
			continue
		case (e.Cursor != "") != (r.Resumable && e.Kind == tokenEvent):
			return "a cursor is missing, or is where none belongs"
		case e.Kind == tokenEvent && r.IDs && len(e.Tokens) != 1:
			return fmt.Sprintf("an event with %d tokens", len(e.Tokens))
		case e.Kind != doneEvent && e.Kind != errorEvent:
			ids[e.ID] = true
		}
		order.WriteString(string(e.Kind))
	}
	events := order.String()
	ok := len(ids) <= 1 && !ids[""]
	switch {
	case !r.Stream:
		ok = ok && (events == string(wholeReply) || events == "" && a.End != clean)
	case a.completed():
		ok = ok && finished.MatchString(events) && (a.find(usageEvent) != nil) == r.Usage
	default: // the SDKs take a clean end for success
		ok = ok && interrupted.MatchString(events) && a.End != clean
	}
	if r.Stream && len(ids) > 0 && (a.find(roleEvent) != nil) != (r.Chat && a.Seen == 0) {
		ok = false
	}
	if !ok {
		return fmt.Sprintf("events %q under %d ids, and the ending %q", events, len(ids), a.End)
	}
	return ""
}

func badRequests(rec *Record, v *Verdict) {
	for _, r := range rec.Requests {
		for _, a := range r.Attempts {
			// A gateway that is starting or draining may refuse before it looks.
			if r.Bad == nil || a.End != clean || a.Status == 503 && rec.mayRefuse(a) {
				continue
			}
			e := a.find(errorEvent)
			ok := a.Status == r.Bad.Status && e != nil && e.Code != "" &&
				(r.Bad.Code == "" || e.Code == r.Bad.Code) && strings.Contains(e.Text, r.Bad.Names)
			v.check(ok, rec.story(r, a, "%+v got %d %+v", *r.Bad, a.Status, e))
		}
	}
}

func resumes(rec *Record, v *Verdict) {
	var id string // of the attempt that gave the request its first token
	for r, a := range rec.attempts() {
		var present string
		if i := slices.IndexFunc(a.Events, func(e Event) bool { return e.ID != "" }); i >= 0 {
			present = a.Events[i].ID
		}
		if a.Seen == 0 {
			id = present
		} else if a.Status != 0 && !a.refused() {
			v.check(a.Status == 200 && (present == "" || present == id),
				rec.story(r, a, "a resume of %s got %d %+v", id, a.Status, a.find(errorEvent)))
		}
	}
}

func epochsRise(rec *Record, v *Verdict) {
	latest := map[string]testbed.Row{}
	var previous Sample
	for _, s := range rec.Samples {
		// A new incarnation counts its epochs afresh.
		if slices.ContainsFunc(rec.Faults, func(f *Fault) bool { return f.Effect == wiped && previous.At <= f.At && f.At < s.At }) {
			clear(latest)
		}
		previous = s
		for _, row := range s.Rows {
			if row.Epoch == 0 || row.State != "serving" && row.State != "draining" {
				continue
			}
			if was, ok := latest[row.Name]; ok && (was.Epoch != row.Epoch || was.PID != row.PID) {
				v.check(row.Epoch > was.Epoch, func() string { return fmt.Sprintf("at %.2f s, %+v follows %+v", s.At.Seconds(), row, was) })
			}
			latest[row.Name] = row
		}
	}
}
