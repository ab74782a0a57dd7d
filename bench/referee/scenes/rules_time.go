package scenes

// The rules about when replies come, and whether they come at all.

import (
	"iter"
	"time"
)

// A wait runs from a token, or from the sending, to the next token or the end of a stream.
type wait struct {
	from, to time.Duration
	first    bool
}

func (a *Attempt) waits() iter.Seq[wait] {
	return func(yield func(wait) bool) {
		w := wait{from: a.Sent, first: true}
		for _, e := range a.Events {
			if e.Kind == tokenEvent {
				if w.to = e.At; !yield(w) {
					return
				}
				w = wait{from: e.At + e.Paused}
			}
		}
		w.to = max(a.Ended, w.from)
		yield(w)
	}
}

func fiveSeconds(rec *Record, v *Verdict) {
	for r, a := range rec.attempts() {
		if !r.Stream || a.Status != 200 {
			continue
		}
		var worst wait
		var longest time.Duration
		for w := range a.waits() {
			length := w.to - w.from
			if length <= longest {
				continue
			}
			length -= rec.excused(a.Gateway, w.from, w.to, outage, larger, gatewayFrozen, gatewayCutOff)
			if w.first {
				// No time is promised for a prompt, only that a loss adds at most 5 s to it.
				// A loss cannot have added the time before it struck.
				var sinceLoss time.Duration
				for _, f := range rec.during(a.Gateway, w.from, w.to, covered, planned) {
					sinceLoss = max(sinceLoss, w.to-f.At)
				}
				length = min(length-r.PromptTime, sinceLoss)
			}
			if length > longest {
				worst, longest = w, length
			}
		}
		v.Longest = max(v.Longest, longest)
		v.check(longest <= 5*time.Second, rec.story(r, a, "a wait from %.2f to %.2f s, of which %.2f s have no excuse",
			worst.from.Seconds(), worst.to.Seconds(), longest.Seconds()))
	}
}

// memberUnnoticed allows 1 s, which is half of the pause that one lapsed lease would cause.
func memberUnnoticed(rec *Record, v *Verdict) {
	for r, a := range rec.attempts() {
		for w := range a.waits() {
			if w.first || !rec.any(a.Gateway, w.from, w.to, memberLost, wiped) ||
				rec.any(a.Gateway, w.from, w.to, covered, outage, larger, gatewayFrozen, gatewayCutOff) {
				continue
			}
			v.Longest = max(v.Longest, w.to-w.from)
			v.check(w.to-w.from <= time.Second, rec.story(r, a, "a wait from %.2f to %.2f s", w.from.Seconds(), w.to.Seconds()))
		}
	}
}

func nothingHangs(rec *Record, v *Verdict) {
	for r, a := range rec.attempts() {
		var longest time.Duration
		for w := range a.waits() {
			if w.first {
				// Progress is unseen until the first token. It can go on for a lease into an outage.
				w.from += r.PromptTime
				for _, f := range rec.during(a.Gateway, w.from, w.to, outage, gatewayCutOff) {
					w.from = max(w.from, f.At+lease)
				}
			}
			if w.to-w.from > longest {
				longest = max(longest, w.to-w.from-rec.excused(a.Gateway, w.from, w.to, gatewayFrozen))
			}
		}
		v.Longest = max(v.Longest, longest)
		v.check(a.End != abandoned && longest <= stallLimit, rec.story(r, a, "%.2f s with no progress, then %q", longest.Seconds(), a.End))
	}
}

func survives(rec *Record, v *Verdict) {
	for r, a := range rec.attempts() {
		e := a.find(errorEvent)
		switch {
		case a.refused():
		case e != nil:
			v.check(rec.mayFail(a, e.Code), rec.story(r, a, "status %d, %s: %s", a.Status, e.Code, e.Text))
		case a.End == cut || a.End == unreachable:
			v.check(rec.mayBreak(r, a), rec.story(r, a, "status %d, then %s", a.Status, a.End))
		case a.End == clean:
			v.check(a.completed(), rec.story(r, a, "status %d, with no ending", a.Status))
		}
	}
}

func neverSilent(rec *Record, v *Verdict) {
	for r, a := range rec.attempts() {
		if r.Resumable {
			v.check(a.End != silent || rec.any(a.Gateway, a.Ended-silenceLimit, a.Ended, gatewayFrozen), rec.story(r, a, "silent"))
		}
	}
}

func refusals(rec *Record, v *Verdict) {
	limits := map[int]time.Duration{429: 3 * time.Second, 503: time.Second} // a request may wait for room
	codes := map[string]int{"overloaded": 429, "no_live_stage": 503, "draining": 503}
	for r, a := range rec.attempts() {
		if !a.refused() || a.End != clean {
			continue
		}
		took := a.Answered - a.Sent - rec.excused(a.Gateway, a.Sent, a.Answered, gatewayFrozen)
		e := a.find(errorEvent)
		v.Longest = max(v.Longest, took)
		v.check(e != nil && codes[e.Code] == a.Status && a.RetryAfter != "" && took <= limits[a.Status] && rec.mayRefuse(a),
			rec.story(r, a, "%d after %v with Retry-After %q: %+v", a.Status, took, a.RetryAfter, e))
	}
}

func mustRefuse(rec *Record, v *Verdict) { turnsAway(rec, v, outage) }

func turnsAway(rec *Record, v *Verdict, when effect) {
	for r, a := range rec.attempts() {
		// Of a resume, http.md: "The reply is the rest, which may be only the ending". That needs no stage.
		if a.Seen == len(r.Want.Tokens) && a.completed() {
			continue
		}
		for _, f := range rec.during(a.Gateway, a.Sent, a.Sent, when) {
			// A request that was sent just before the healing may arrive after it.
			if f.RefuseAfter > 0 && a.Sent > f.At+f.RefuseAfter && a.Sent < f.Until-time.Second && a.Status != 0 {
				v.check(a.Status == 503, rec.story(r, a, "got %d", a.Status))
			}
		}
	}
}

func cutOff(rec *Record, v *Verdict) {
	turnsAway(rec, v, gatewayCutOff)
	for r, a := range rec.attempts() {
		if !r.Resumable || a.Status != 200 || r.pauseAfter > 0 {
			continue
		}
		for _, f := range rec.during(a.Gateway, a.Sent, a.Ended, gatewayCutOff) {
			// A stream with no token yet may be kept, "if another cut ended within a minute".
			if deadline := f.At + f.RefuseAfter; f.RefuseAfter > 0 && deadline < f.Until && a.Sent < deadline && a.find(tokenEvent) != nil {
				v.Longest = max(v.Longest, a.Ended-f.At)
				v.check(a.Ended <= deadline, rec.story(r, a, "held for %v of the cut", a.Ended-f.At))
			}
		}
	}
}
