package audit

import (
	"fmt"
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// trial judges one generation.
type trial struct {
	*Checker
	*generation
	now    clock.Time
	broken []Promise
}

func (t *trial) run() {
	for _, b := range t.bindings {
		if granted := t.holderOf(b.name, b.epoch); b.holder == nil {
			b.holder = granted
		} else if granted != nil && granted != b.holder {
			t.fail(NoOldEpoch, "%v was meant for epoch %v of %s, and another process took it", b, b.epoch, b.name)
		}
	}
	t.checkEpochs()
	t.noteHeard()
	// Without the beginning, these are stragglers, or the owner's record is lost.
	if t.owner == nil {
		t.noteOrphan()
		return
	}
	for _, b := range t.bindings {
		t.checkCursor(b)
		t.checkSources(b)
		t.checkTurn(b)
		t.checkRedone(b)
	}
	t.checkDrafts()
	t.checkResume()
	t.checkRest()
	t.checkGuests()
	t.checkHistory()
	t.checkEnding()
	t.checkWaits()
	t.checkResumedWait()
	t.count()
	t.countWastedHops()
}

// fail reports a violation, unless the generation has broken that promise already.
func (t *trial) fail(promise Promise, format string, args ...any) {
	if slices.Contains(t.broken, promise) {
		return
	}
	t.broken = append(t.broken, promise)
	r := &t.report
	if r.Broken == nil {
		r.Broken = map[Promise]int{}
	}
	r.Broken[promise]++
	if len(r.Violations) < maxViolations {
		r.Violations = append(r.Violations, Violation{promise, t.id, fmt.Sprintf(format, args...), t.story()})
	}
}

// ownerKnown reports whether the owner's record has all that it did before a process's time at.
func (t *trial) ownerKnown(p *Process, at clock.Time) bool {
	return !t.owner.lostAfter(at + t.slack(p, t.owner))
}

// checkEpochs: when a frame is accepted, no newer epoch of its sender's name has been granted.
func (t *trial) checkEpochs() {
	newer := make([]claim, len(t.origins))
	for i, o := range t.origins {
		newer[i] = t.successor(o.name, o.epoch)
	}
	for _, b := range t.bindings {
		for _, e := range b.entries {
			if e.kind != record.Accepted && e.kind != record.Copied {
				continue
			}
			if cl := &newer[e.origin]; e.at > cl.until && e.at-t.slack(b.holder, cl.process) > cl.until {
				o := t.origins[e.origin]
				t.fail(NoOldEpoch, "%v took %v from %s under epoch %v, %v after epoch %v was granted",
					b, e.span(), o.name, o.epoch, e.at-cl.until, cl.epoch)
			}
		}
	}
}

// checkCursor: a binding accepts each position once and in order, and then computes it once.
func (t *trial) checkCursor(b *binding) {
	var cursor, computed, inherited int32
	for i, e := range b.entries {
		switch e.kind {
		case record.Reused:
			cursor, computed, inherited = e.to, e.to, int32(e.value)
		case record.Produced:
			computed = max(computed, min(e.to, inherited))
		case record.Copied:
			// What it has inherited is only compared, and all of that comes first.
			if e.from != cursor || e.to > inherited && e.from != computed {
				t.fail(SameTokens, "%v took a copy of %v when it had %d positions", b, e.span(), computed)
			}
			cursor, computed = e.to, max(computed, e.to)
		case record.Accepted:
			// The owner has no use for the outputs of the prompt, so it may start at the last one.
			skipsPrompt := b.isOwner() && b.reachBefore(i) == 0 && int(e.from) < t.prompt
			if e.from != cursor && !skipsPrompt {
				t.fail(SameTokens, "%v accepted %v at cursor %d", b, e.span(), cursor)
			}
			cursor = e.to
		case record.Stepped, record.Rebuilt, record.Kept:
			if e.from < computed {
				t.fail(StepOnce, "%v ran %v when it already had %d positions", b, e.span(), computed)
			} else if e.from > computed || e.to > cursor {
				t.fail(SameTokens, "%v ran %v with %d positions and %d inputs", b, e.span(), computed, cursor)
			}
			computed = e.to
		default:
		}
	}
}

// reachBefore is the end of what the binding accepted before its i-th entry.
func (b *binding) reachBefore(i int) int32 {
	for i--; i >= 0; i-- {
		if b.entries[i].kind == record.Accepted {
			return b.entries[i].to
		}
	}
	return 0
}

// checkSources: a consumer takes frames only from the current binding, and all that it has taken,
// from however many bindings, is a prefix of that binding's log.
func (t *trial) checkSources(b *binding) {
	// Input that the binding never used for a step harmed nobody: a bad rebuild ends that way.
	used := b.reach(record.Stepped, never)
	logs := make([]logWalk, len(t.origins))
	for _, e := range b.entries {
		if e.kind != record.Accepted && e.kind != record.Copied {
			continue
		}
		source := t.origins[e.origin].source
		if source == nil {
			continue
		}
		slack := t.slack(b.holder, t.owner)
		switch {
		case !b.survives(e.at+slack) || !t.ownerKnown(b.holder, e.at):
		case source.current == never:
			t.fail(NoOldEpoch, "%v took %v from %v, which never was current", b, e.span(), source)
		case e.at-slack > source.replaced():
			t.fail(NoOldEpoch, "%v took %v from %v, %v after it was replaced", b, e.span(), source, e.at-source.replaced())
		}
		mayDiffer := t.inexact && b.isOwner() && source.before != nil // it need not have rebuilt the tokens that the owner has read
		if e.kind == record.Accepted && (b.isOwner() || e.to <= used) && !mayDiffer {
			if sum, ok := logs[e.origin].sumAt(source, e.to); ok && sum != e.value {
				t.fail(SameTokens, "the input of %v up to position %d is not the log of %v", b, e.to, source)
			}
		}
	}
}

// logWalk finds a binding's checksums at rising positions.
type logWalk struct {
	next  int
	began bool
}

func (w *logWalk) sumAt(b *binding, to int32) (sum uint64, ok bool) {
	if !w.began { // a spare may have dropped what it had rebuilt, unsent, for an earlier generation's log
		w.began = true
		for i := range b.entries {
			if b.entries[i].kind == record.Reused {
				w.next = i
			}
		}
	}
	for ; w.next < len(b.entries); w.next++ {
		if e := &b.entries[w.next]; e.kind == record.Produced && e.to >= to {
			return e.value, e.to == to
		}
	}
	return 0, false
}

// checkTurn: a binding starts steps only in its turn as the current one, from its resume point on.
func (t *trial) checkTurn(b *binding) {
	slack := t.slack(b.holder, t.owner)
	for _, e := range b.entries {
		if e.kind == record.Rebuilt && b.current != never && int(e.to) > b.resume {
			t.fail(StepOnce, "%v called %v a rebuild, past its resume point %d", b, e.span(), b.resume)
		}
		switch {
		case e.kind != record.Stepped:
		case b.current == never && t.ownerKnown(b.holder, e.at):
			t.fail(StepOnce, "%v stepped %v and never was current", b, e.span())
		case int(e.from) < b.resume:
			t.fail(StepOnce, "%v stepped %v, below its resume point %d", b, e.span(), b.resume)
		case e.at-slack > b.replaced():
			t.fail(StepOnce, "%v stepped %v, %v after %v took its place", b, e.span(), e.at-b.replaced(), b.after)
		}
	}
}

// checkHistory: the owner's history only grows, until the end, by tokens that it has accepted or that an earlier generation had made.
func (t *trial) checkHistory() {
	accepted := t.binding(t.stages, 0).delivered()
	if t.followed > 0 {
		accepted = max(accepted, min(t.followed-1, t.madeBefore()))
	}
	for i, e := range t.tokens {
		switch {
		case int(e.from) != t.prompt+i:
			t.fail(TokensStay, "the owner put a token at place %d of a history of %d", e.from, t.prompt+i)
		case e.from > accepted:
			t.fail(SameTokens, "the owner emitted a token for place %d, which no stage sent it", e.from)
		case e.at > t.ended:
			t.fail(NothingHangs, "the owner emitted a token after the end")
		}
	}
}
