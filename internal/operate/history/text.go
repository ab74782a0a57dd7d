package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/roster"
)

// Text tells the story of one id for a person to read, with times in a zone.
func Text(traces []baton.Trace, zone *time.Location) string {
	var b strings.Builder
	earlier := map[string]baton.Trace{} // a request id may stand for several completions
	for i, trace := range traces {
		before, known := earlier[trace.ID]
		earlier[trace.ID] = trace
		verb, firstToken := "accepted", "its first token"
		if known || trace.Resumes > 0 {
			verb, firstToken = "resumed", "its first token after the resume"
		}
		fmt.Fprintf(&b, "%s  %s by %s, with %d prompt tokens\n",
			trace.Began.In(zone).Format("2006-01-02 15:04:05.000 MST"), verb, trace.Gateway, trace.PromptTokens)
		if !known {
			writeIdentity(&b, trace)
		} else if !before.Ended.IsZero() {
			gap, order := trace.Began.Sub(before.Ended), "after"
			if gap < 0 { // a frozen gateway ends it only once it wakes
				order = "before"
			}
			fmt.Fprintf(&b, "  the client came back %.3f s %s %s ended it\n", gap.Abs().Seconds(), order, before.Gateway)
		}
		writeMissingParts(&b, trace, traces)
		writeCourse(&b, trace)
		writeWait(&b, "the wait for "+firstToken, trace.FirstToken)
		writeWait(&b, "its longest gap", trace.LongestGap)
		if trace.Outcome == "handed off" && !slices.ContainsFunc(traces[i+1:], func(later baton.Trace) bool { return later.ID == trace.ID }) {
			b.WriteString("  MISSING: no later part was found. Either the client asked for no more, or " + elsewhere + "\n")
		}
	}
	return b.String()
}

const elsewhere = "that gateway has left or cannot be asked; read its folder with --history"

// writeMissingParts tells of the parts just before a resume that no trace was found for.
func writeMissingParts(b *strings.Builder, resume baton.Trace, all []baton.Trace) {
	first := 1 // of those, counting from 1
	for _, other := range all {
		if other.ID == resume.ID && other.Resumes < resume.Resumes {
			first = max(first, other.Resumes+2)
		}
	}
	switch last := resume.Resumes; {
	case first == last:
		fmt.Fprintf(b, "  MISSING: part %d, before this one: %s\n", last, elsewhere)
	case first < last:
		fmt.Fprintf(b, "  MISSING: parts %d to %d, before this one: %s\n", first, last, elsewhere)
	}
	if resume.Resumes > 0 {
		fmt.Fprintf(b, "  this is part %d, which began after %d tokens\n", resume.Resumes+1, resume.SeenTokens)
	}
}

func writeIdentity(b *strings.Builder, trace baton.Trace) {
	fmt.Fprintf(b, "  completion %s", trace.ID)
	if trace.RequestID != "" {
		fmt.Fprintf(b, ", request %q", trace.RequestID)
	}
	if trace.Client != "" {
		fmt.Fprintf(b, ", key %q", trace.Client)
	}
	if trace.Tier != "" {
		fmt.Fprintf(b, ", tier %q", trace.Tier)
	}
	if trace.CachedTokens > 0 {
		fmt.Fprintf(b, ", %d prompt tokens found stored", trace.CachedTokens)
	}
	b.WriteByte('\n')
	if trace.Model != "" {
		fmt.Fprintf(b, "  model %q, version %s\n", trace.Model, trace.ModelVersion)
	}
}

func writeCourse(b *strings.Builder, trace baton.Trace) {
	line := func(at time.Time, format string, args ...any) {
		fmt.Fprintf(b, "  %+9.3f s  %s\n", at.Sub(trace.Began).Seconds(), fmt.Sprintf(format, args...))
	}
	for stage, holder := range trace.Route {
		line(trace.Began, "stage %d placed on %s", stage, holderText(holder))
	}
	preemptions := trace.Preemptions
	writePreemption := func(p baton.Preemption) {
		line(p.At, "preempted at position %d: stage %d on %s was out of memory", p.Position, p.Stage, holderText(p.By))
	}
	for _, move := range trace.Moves {
		for ; len(preemptions) > 0 && preemptions[0].At.Before(move.At); preemptions = preemptions[1:] {
			writePreemption(preemptions[0])
		}
		reason := move.Reason
		if move.WaitedFor != "" {
			reason += fmt.Sprintf(" for %d ms (the verdict waited last for %s)", move.Silent.Milliseconds(), move.WaitedFor)
		}
		line(move.At, "stage %d left %s for %s at position %d: %s",
			move.Stage, holderText(move.From), holderText(move.To), move.Position, reason)
	}
	for _, p := range preemptions {
		writePreemption(p)
	}
	switch {
	case EndIsUnreadable(trace):
		fmt.Fprintf(b, "  its end is unknown, since not all of the history could be read: %q\n", trace.Error)
	case trace.Outcome == Interrupted:
		fmt.Fprintf(b, "  interrupted: no end is on record and %s is not running it, so the gateway died or cannot be asked\n", trace.Gateway)
	case trace.Ended.IsZero():
		fmt.Fprintf(b, "  still running, with %d tokens so far\n", trace.Tokens)
	case trace.Error != "":
		line(trace.Ended, "%s after %d tokens: %q", trace.Outcome, trace.Tokens, trace.Error)
	default:
		line(trace.Ended, "%s after %d tokens", trace.Outcome, trace.Tokens)
	}
}

func writeWait(b *strings.Builder, name string, wait baton.Wait) {
	if wait.Duration == 0 {
		return
	}
	fmt.Fprintf(b, "  %s: %.3f s, from %+.3f s\n", name, wait.Duration.Seconds(), wait.After.Seconds())
	for _, cause := range wait.Causes {
		fmt.Fprintf(b, "    - %s\n", cause)
	}
	if link := wait.Network.SlowLink; link.From != "" {
		fmt.Fprintf(b, "    - the network took at least %.3f s: a round trip between %s and %s took %.3f s\n",
			wait.Network.Least.Seconds(), link.From, link.To, link.RoundTrip.Seconds())
	} else if network := wait.Network; network.Farthest != "" {
		place := strings.TrimSuffix(fmt.Sprintf("on %s in zone %s", network.Host, network.Zone), " in zone ")
		fmt.Fprintf(b, "    - the network took at least %.3f s: the farthest stage was %s %s, a round trip of %.3f s from the gateway\n",
			network.Least.Seconds(), network.Farthest, place, network.RoundTrip.Seconds())
	}
	if slowest := wait.Slowest; slowest.Name != "" {
		fmt.Fprintf(b, "    - the slowest stage was %s: a step took %.3f s there, and at most %.3f s elsewhere\n",
			slowest.Name, slowest.Step.Seconds(), slowest.Others.Seconds())
	}
}

func holderText(holder baton.Placement) string {
	return fmt.Sprintf("%s (epoch %d)", strings.TrimSuffix(holder.Name, roster.Incoming("")), holder.Epoch)
}
