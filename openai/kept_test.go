package openai

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

// withRoom returns a function that reports whether a gateway with so many bytes for what requests keep accepts
// a stream. No stream ends before the test does. If the stages refuse one, it asks again, since their prompts are soon done.
func withRoom(t *testing.T, room int64) (accepts func(members string) bool) {
	t.Helper()
	slow, err := fake.New(fake.Config{Stages: 2, StateBytes: 32, ActivationBytes: 32, StepDelay: 10 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	c := newCluster(t)
	c.model, c.tokenizer = slow, slow
	f := c.start(1).front(func(s *Server) {
		s.kept.common.Resize(room)
		s.logprobs.common.Resize(room)
	})
	session := f.share("")
	t.Cleanup(func() { session.Close() })
	return func(members string) (accepted bool) {
		await(t, "the stages to have room", func() bool {
			stream := session.Open()
			_, _ = io.WriteString(stream, postOf(ask(members+`,"stream":true`)))
			reply := f.answer(stream)
			if accepted = reply.StatusCode == http.StatusOK; accepted {
				return true
			}
			refusal, _ := io.ReadAll(reply.Body)
			ofMemory := strings.Contains(string(refusal), "unread replies")
			if !ofMemory && !strings.Contains(string(refusal), "every replica of stage") {
				t.Fatalf("got %s", refusal)
			}
			return ofMemory
		})
		return accepted
	}
}

// longPrompt takes 4 KiB past its allowance, and shares nothing with another.
func longPrompt() string { return `"prompt":"` + rand.Text() + strings.Repeat("x", 8500) + `"` }

func TestBatchWorkLeavesMemoryForItsKeysOtherRequests(t *testing.T) {
	t.Parallel()
	accepts, batch := withRoom(t, 16<<10), `,"service_tier":"flex"`
	wantSame(t, accepts(longPrompt()+batch), true)
	for range 8 {
		accepts(longPrompt() + batch)
	}
	wantSame(t, accepts(longPrompt()+batch), false)
	wantSame(t, accepts(longPrompt()), true)
}

func TestStreamsOfOneDocumentPayForItOnce(t *testing.T) {
	t.Parallel()
	accepts, document := withRoom(t, 16<<10), strings.TrimSuffix(longPrompt(), `"`)
	for question := range 8 {
		wantSame(t, accepts(fmt.Sprint(document, question, `"`)), true)
	}
}

// Each is an inexact model's whole answer of 12,000 tokens, with 20 log-probabilities.
func TestAGatewayWithMoreMemoryTakesMoreLogprobs(t *testing.T) {
	c := completion{request: &request{}}
	c.MaxTokens, c.logprobs, c.topLogprobs = 12000, true, 20
	each := int64(c.mostLogprobBytes(&model.Spec{Inexact: true}))
	if small, large := logprobsBudget(2<<30)/each, logprobsBudget(32<<30)/each; small > 100 || large < 500 {
		t.Errorf("2 GiB take %d, and 32 GiB %d", small, large)
	}
}

func TestABurstIsAcceptedOnlyAsFarAsItsLogprobsFit(t *testing.T) {
	t.Parallel()
	const streams, tokens, room = 8, 5000, 1 << 20
	accepts, promised := withRoom(t, room), 0
	for range streams {
		if accepts(fmt.Sprintf(`"prompt":"Hi","logprobs":20,"ignore_eos":true,"max_tokens":%d`, tokens)) {
			promised += tokens * 21 * logprobBytes
		}
	}
	if promised == 0 || promised > room {
		t.Errorf("requests that will keep %d bytes were accepted into 1 MiB", promised)
	}
	wantSame(t, accepts(longPrompt()), true)
}

func TestARequestThatEndsGivesBackItsRoomForLogprobs(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	f.post(ask(`"prompt":"Hi","logprobs":20,"max_tokens":50`)).body()
	await(t, "the room to be given back", func() bool {
		used, _ := f.logprobs.common.Usage()
		return used == 0
	})
}
