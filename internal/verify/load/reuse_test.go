package load

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

// cache is a gateway that remembers every prompt with its answer, and reports the longest prefix that it has.
type cache struct {
	mu    sync.Mutex
	texts [][]model.Token
}

func (c *cache) answer(w http.ResponseWriter, prompt, tokens []model.Token) {
	c.mu.Lock()
	defer c.mu.Unlock()
	longest := 0
	for _, text := range c.texts {
		shared := 0
		for shared < min(len(text), len(prompt)) && text[shared] == prompt[shared] {
			shared++
		}
		longest = max(longest, shared)
	}
	c.texts = append(c.texts, slices.Concat(prompt, tokens))
	writeTokens(w, tokens)
	// Random tokens match now and then, so only whole fours count.
	fmt.Fprintf(w, "data: {\"choices\":[],\"usage\":{\"prompt_tokens_details\":{\"cached_tokens\":%d}}}\n\ndata: [DONE]\n\n", longest/4*4)
}

func fixed(n int) Lengths { return Lengths{Median: float64(n), Max: n} }

func TestEachTurnRepeatsTheLastPromptAndAnswer(t *testing.T) {
	config := configWithPrompts(t, testKey, new(cache).answer)
	// So low a rate has only its arrival at the start.
	config.Traffic = Traffic{Rate: 1e-9, Prompt: fixed(20), Output: fixed(8), Chat: &Chat{Turns: fixed(3), Message: fixed(4), System: 100}}
	r := mustRun(t, config)
	if r.Completed != 3 || r.CheckedTokens != 24 || r.PromptTokens != 120+132+144 || r.CachedTokens != 128+140 {
		t.Errorf("got %+v", r)
	}
}

func TestConversationsShareOnlyTheSystemPrompt(t *testing.T) {
	config := configWithPrompts(t, testKey, new(cache).answer)
	config.Traffic = Traffic{Rate: 50, Prompt: fixed(20), Output: fixed(1), Chat: &Chat{Turns: fixed(1), Message: fixed(1), System: 100}}
	config.Duration = 500 * time.Millisecond
	for range 2 { // the second run must find nothing of the first
		if r := mustRun(t, config); r.Completed < 10 || r.CachedTokens != 100*(r.Completed-1) {
			t.Errorf("got %+v", r)
		}
	}
}

func TestEqualHashIDsAreEqualTokens(t *testing.T) {
	config := configWithPrompts(t, testKey, new(cache).answer)
	config.Trace = []Arrival{
		{Prompt: 1100, Output: 2, Blocks: []uint64{0, 1, 2}},
		{Prompt: 1300, Output: 2, Blocks: []uint64{0, 1, 3}},
		{Prompt: 600, Output: 2, Blocks: []uint64{4}},
	}
	if r := mustRun(t, config); r.Outcomes != (Outcomes{Completed: 3}) || r.PromptTokens != 3000 || r.CachedTokens != 2*blockTokens {
		t.Errorf("got %+v", r)
	}
}

func TestASampleIsBoundedAndEven(t *testing.T) {
	const offers = 40_000
	var s sample
	prompt := make([]model.Token, 1000)
	for i := range offers {
		s.offer(exchange{prompt: prompt, ended: time.Duration(i)})
	}
	early := 0
	for _, e := range s.exchanges {
		if e.ended < offers/2 {
			early++
		}
	}
	kept := len(s.exchanges)
	if kept*len(prompt) > maxSampleTokens || kept*len(prompt) < maxSampleTokens/3 || early < kept*4/10 || early > kept*6/10 {
		t.Errorf("kept %d, of which %d from the first half", kept, early)
	}
}

type inexact struct{ model.Model }

func (m inexact) Spec() model.Spec {
	spec := m.Model.Spec()
	spec.Inexact = true
	return spec
}

func TestAnInexactModelsTokensAreCountedAndNotCompared(t *testing.T) {
	config := configFor(t, testKey, honest)
	config.Model = inexact{cheapModel(t, 2)}
	if r := mustRun(t, config); r.Err() != nil || r.Tokens != 50 || r.CheckedTokens != 0 || !r.Inexact {
		t.Errorf("got %+v", r)
	}
}
