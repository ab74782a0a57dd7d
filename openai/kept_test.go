package openai

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
)

// withRoom returns a function that reports whether a gateway with so many bytes for what requests keep accepts
// a stream. No stream gets a token before the test ends.
func withRoom(t *testing.T, room int64) (accepts func(members string) bool) {
	t.Helper()
	c := newCluster(t).start(1)
	f := c.front(func(s *Server) { s.kept.common.Resize(room) })
	t.Cleanup(c.holdAt(0))
	session := f.share("")
	t.Cleanup(func() { session.Close() })
	return func(members string) bool {
		stream := session.Open()
		_, _ = io.WriteString(stream, postOf(ask(members+`,"stream":true`)))
		reply := f.answer(stream)
		if reply.StatusCode == http.StatusOK {
			return true
		}
		if refusal, _ := io.ReadAll(reply.Body); !strings.Contains(string(refusal), "unread replies") {
			t.Fatalf("got %s", refusal)
		}
		return false
	}
}

// longPrompt takes 4 KiB past its allowance.
func longPrompt() string { return `"prompt":"` + strings.Repeat("x", 9000) + `"` }

func TestBatchWorkLeavesMemoryForItsKeysOtherRequests(t *testing.T) {
	t.Parallel()
	accepts, batch := withRoom(t, 16<<10), longPrompt()+`,"service_tier":"flex"`
	wantSame(t, accepts(batch), true)
	for range 8 {
		accepts(batch)
	}
	wantSame(t, accepts(batch), false)
	wantSame(t, accepts(longPrompt()), true)
}

func TestKnownStreamsOfOneDocumentEachKeepACopy(t *testing.T) {
	t.Parallel()
	accepts := withRoom(t, 16<<10)
	var verdict error
	for i := range 8 {
		if !accepts(longPrompt()) {
			verdict = fmt.Errorf("stream %d of one prompt was refused, with room for four copies", i+1)
		}
	}
	known.Fails(t, "long-prompts-get-new-refusals", verdict)
}

func TestKnownABurstMayOutgrowTheMemoryManyTimes(t *testing.T) {
	t.Parallel()
	const streams, tokens = 8, 5000
	accepts, promised := withRoom(t, 1<<20), 0
	for range streams {
		if accepts(fmt.Sprintf(`"prompt":"Hi","logprobs":20,"ignore_eos":true,"max_tokens":%d`, tokens)) {
			promised += tokens * 21 * logprobBytes
		}
	}
	var verdict error
	if promised > 4<<20 {
		verdict = fmt.Errorf("requests that will keep %d bytes were accepted into 1 MiB", promised)
	}
	known.Fails(t, "logprobs-burst-exhausts-gateway", verdict)
}
