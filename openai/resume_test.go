package openai

import (
	"net/http"
	"testing"
)

// The last token releases the text that was held for a stop string, so it must be the last on both sides of a resume.
func TestAResumeCannotMoveTheLastToken(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	for _, lengths := range [][2]int{{3, 9}, {9, 3}} {
		events := f.post(askf(everything+`,"max_tokens":%v`, lengths[0])).events()
		seen, cursor := summarize(t, events[:3]...).tokens, cursorLine.FindStringSubmatch(events[2])[1]
		resume := func(length int) response {
			return f.post(askf(everything+`,"max_tokens":%v,"seen_token_ids":%v`, length, seen), cursorHeader, cursor)
		}
		resume(lengths[1]).wantError(http.StatusBadRequest, "invalid_request")
		wantSame(t, transcript(t, resume(lengths[0]).events()...), transcript(t, events[3:]...))
	}
}
