package openai

import (
	"crypto/rand"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

func TestANamesCountersOutliveItsKeys(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	use := func(key string, listed ...Key) {
		wantSame(t, f.SetKeys(listed), nil)
		f.post(ask(`"max_tokens":3`), "Authorization", "Bearer "+key).body()
	}
	old, fresh := Key{Secret: "old", Name: "search"}, Key{Secret: "new", Name: "search"}
	use("old", old)
	use("new", old, fresh)
	use("new", fresh)
	await(t, "the last request's end", func() bool { return f.Stats().Keys[0].Live == 0 })
	wantSame(t, f.Stats().Keys[0].Accepted, 3)
}

func TestTheServersOwnRefusalsAreTheGateways(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front(func(s *Server) { s.mayParse = func(*account) bool { return false } })
	f.post(ask(`"n":1`)).wantError(http.StatusTooManyRequests, "overloaded")
	wantSame(t, f.gateway.Stats().RefusedOverloaded, 1)
}

// bytewise spells a token as its byte, or as nothing.
type bytewise struct{ model.Tokenizer }

func (bytewise) AppendText(dst []byte, token model.Token) []byte {
	if token > math.MaxUint8 {
		return dst
	}
	return append(dst, byte(token))
}

func TestATokensOwnLogprobIsUnderItsText(t *testing.T) {
	p := reply{tokenizer: bytewise{}}
	top := []model.Logprob{{Token: 0xe6, Value: -1}, {Token: 0xc3, Value: -2}, {Token: 300, Value: -3}, {Token: 301, Value: -4}}
	wantSame(t, string(p.appendTopByText(nil, score{Logprob: top[3], top: top})), `{"bytes:\\xe6":-1,"bytes:\\xc3":-2,"":-4}`)
}

func TestAChatEndsWithAnEmptyDelta(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	for _, more := range []string{"", `,"logprobs":true`} {
		events := f.post(ask(hello + `,"stream":true,"max_tokens":2` + more)).events()
		if ending := events[len(events)-2]; !strings.Contains(ending, `"delta":{},`) {
			t.Errorf("got %s", ending)
		}
	}
}

func TestAProxyThatWouldDropAReplysDetailsIsRefused(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	const whole = `,"stream":true,"max_tokens":2,"stream_options":{"include_usage":true}`
	via := "1.1 baton-" + rand.Text()
	f.post(ask(hello+whole+","+weather), "Via", via+", 1.1 balancer").wantError(http.StatusBadRequest, "proxy_too_old")
	f.post(ask(hello+whole+","+weather), "Via", via+" (details)").body()
	f.post(ask(hello+whole), "Via", via).body()
}

// OpenAI's Go SDK reports a chat's content as finished only at a chunk that has none.
func TestAnEndingWithHeldTextHasNoContent(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	const chat = hello + `,"max_tokens":4,"reasoning_effort":"minimal"`
	var whole struct {
		Choices [1]struct{ Message struct{ Content string } }
	}
	wantSame(t, json.Unmarshal([]byte(f.post(ask(chat)).body()), &whole), nil)
	events := f.post(askf(chat+`,"stream":true,"stop":%v`, whole.Choices[0].Message.Content+"!")).events()
	held, ending := events[len(events)-3], events[len(events)-2]
	if !strings.Contains(held, whole.Choices[0].Message.Content+`"},"finish_reason":null`) || !strings.Contains(ending, `"delta":{},"finish_reason":"length"`) {
		t.Errorf("the stream ends with\n%s\n%s", held, ending)
	}
}

// ponderer gives every token as the first byte of a character of reasoning, so the ending has text that was held.
type ponderer struct{ *fake.Model }

func (ponderer) NewParser([]model.Token, model.Fields) (model.Parser, error) { return pondering{}, nil }

type pondering struct{}

func (pondering) Parse(tokens []model.Token) ([][]model.Delta, error) {
	return slices.Repeat([][]model.Delta{{{Kind: model.DeltaReasoning, Text: "\xe6"}}}, len(tokens)), nil
}
func (pondering) Flush() ([]model.Delta, error) { return nil, nil }
func (pondering) Close()                        {}

func TestReasoningThatWasHeldBackIsNoToken(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	c.tokenizer = ponderer{newFake(t)}
	f := c.front()
	for _, stream := range []string{"false", "true"} {
		body := `{"model":"fake","input":"Hi","max_output_tokens":3,"stream":` + stream + `}`
		if got := f.do(http.MethodPost, "/v1/responses", strings.NewReader(body)).body(); !strings.Contains(got, `"reasoning_tokens":3`) {
			t.Errorf("got %s", got)
		}
	}
}
