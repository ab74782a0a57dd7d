package history

import (
	"fmt"
	"strings"
	"time"

	"fernhollow.example/baton"
)

// Text tells the story of one id for a person to read, with times in a zone.
func Text(traces []baton.Trace, zone *time.Location) string {
	var b strings.Builder
	for i, trace := range traces {
		line := func(at time.Time, format string, args ...any) {
			fmt.Fprintf(&b, "  %+9.3f s  %s\n", at.Sub(trace.Began).Seconds(), fmt.Sprintf(format, args...))
		}
		verb := "accepted"
		if i > 0 {
			verb = "resumed"
		}
		fmt.Fprintf(&b, "%s  %s by %s, with %d prompt tokens\n",
			trace.Began.In(zone).Format("2006-01-02 15:04:05.000 MST"), verb, trace.Gateway, trace.PromptTokens)
		for stage, holder := range trace.Route {
			line(trace.Began, "stage %d placed on %s", stage, holderText(holder))
		}
		for _, move := range trace.Moves {
			line(move.At, "stage %d left %s for %s at position %d: %s",
				move.Stage, holderText(move.From), holderText(move.To), move.Position, move.Reason)
		}
		switch {
		case trace.Outcome == Interrupted:
			fmt.Fprintf(&b, "  interrupted: no end is on record and %s is not running it, so the gateway died or cannot be asked\n", trace.Gateway)
		case trace.Ended.IsZero():
			fmt.Fprintf(&b, "  still running, with %d tokens so far\n", trace.Tokens)
		case trace.Error != "":
			line(trace.Ended, "%s after %d tokens: %q", trace.Outcome, trace.Tokens, trace.Error)
		default:
			line(trace.Ended, "%s after %d tokens", trace.Outcome, trace.Tokens)
		}
	}
	return b.String()
}

func holderText(holder baton.Placement) string {
	return fmt.Sprintf("%s (epoch %d)", holder.Name, holder.Epoch)
}
