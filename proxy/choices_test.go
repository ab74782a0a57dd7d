package proxy

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// joined is what a client makes of an answer, streamed or whole.
type joined struct {
	texts, finishes []string
	usage           struct {
		Prompt     int `json:"prompt_tokens"`
		Completion int `json:"completion_tokens"`
	}
}

func join(t *testing.T, a answer, count int) joined {
	t.Helper()
	objects := []string{a.body}
	if events, streamed := strings.CutSuffix(a.body, "\n\ndata: [DONE]\n\n"); streamed {
		objects = strings.Split(strings.TrimPrefix(events, "data: "), "\n\ndata: ")
	}
	j, id := joined{texts: make([]string, count), finishes: make([]string, count)}, ""
	begun := 0
	for _, text := range objects {
		var object struct {
			ID      string
			Usage   json.RawMessage
			Choices []struct {
				Index          int
				Text           string
				Delta, Message struct{ Content string }
				Finish         string `json:"finish_reason"`
			}
		}
		if json.Unmarshal([]byte(text), &object) != nil || a.status != http.StatusOK || a.cut || id != "" && id != object.ID {
			t.Fatalf("got %s", a)
		}
		if id = object.ID; object.Usage != nil {
			must(t, json.Unmarshal(object.Usage, &j.usage))
		}
		for _, choice := range object.Choices {
			if choice.Index > begun {
				t.Fatalf("a choice appears before an earlier one: %s", a)
			}
			begun = max(begun, choice.Index+1)
			j.texts[choice.Index] += choice.Text + choice.Delta.Content + choice.Message.Content
			j.finishes[choice.Index] += choice.Finish
		}
	}
	return j
}

// The fake model ignores seeds, so the GGUF engine's tests check that choices differ.
func TestEachChoiceIsAWholeAnswerEvenIfItIsCut(t *testing.T) {
	r := newRig(t)
	_, sharing := start(t, r.gateway)
	for _, input := range []string{prompt, messages} {
		for _, form := range []string{`"stream":false`, `"stream":true,"stream_options":{"include_usage":true}`} {
			var want joined
			for seed := 7; seed < 10; seed++ {
				one := join(t, post(t, r.gateway, ask(input, form, fmt.Sprint(`"seed":`, seed))), 1)
				want.texts, want.finishes = append(want.texts, one.texts...), append(want.finishes, one.finishes...)
				want.usage.Prompt, want.usage.Completion = want.usage.Prompt+one.usage.Prompt, want.usage.Completion+one.usage.Completion
			}
			body := ask(input, form, `"seed":7,"n":3`)
			r.through(body)
			sent, _ := r.lastPost()
			for where, got := range map[string]answer{
				"a gateway": post(t, r.gateway, body), "the proxy": r.through(body), "a proxy on a shared connection": post(t, sharing, body),
				"the proxy, with cuts": r.through(body, fault{after: len(sent) / 2}, fault{after: len(sent) / 3}, fault{after: 1}),
			} {
				if got := join(t, got, 3); fmt.Sprint(got) != fmt.Sprint(want) {
					t.Errorf("%s at %s: got %+v, want %+v", body, where, got, want)
				}
			}
		}
	}
}
