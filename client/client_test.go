package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/model"
)

const silence = 500 * time.Millisecond

// script is what a gateway sends for the tokens 0, 1 and 2, from the given one on.
func script(from int) string {
	var events strings.Builder
	for token := from; token < 3; token++ {
		fmt.Fprintf(&events, "id: after-%d\n"+
			`data: {"id":"cmpl-1","choices":[{"text":"<%d>","token_ids":[%d],"finish_reason":null}]}`+
			"\n\n: keep-alive\n\n", token+1, token, token)
	}
	return events.String() + `data: {"id":"cmpl-1","choices":[{"text":"tail","token_ids":[],"finish_reason":"stop"}]}` +
		"\n\n" + `data: {"id":"cmpl-1","choices":[],"usage":{"prompt_tokens_details":{"cached_tokens":7}}}` +
		"\n\ndata: [DONE]\n\n"
}

// healthy is a gateway that checks the cursor and sends the rest.
func healthy(w http.ResponseWriter, r *http.Request) {
	var body struct {
		Seen []int `json:"seen_token_ids"`
	}
	cursor := ""
	if err := json.NewDecoder(r.Body).Decode(&body); err == nil && len(body.Seen) > 0 {
		cursor = fmt.Sprint("after-", len(body.Seen))
	}
	if r.Header.Get("Last-Event-ID") != cursor || r.Header.Get("Authorization") != "Bearer secret" {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	_, _ = io.WriteString(w, script(len(body.Seen)))
}

func sends(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) }
}

func cutAfter(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // or the close would be a reset, which can overtake the text
		sends(text)(w, r)
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
}

func freezesAfter(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if text != "" {
			sends(text)(w, r)
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	}
}

func answers(status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "2")
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"error":{"message":"because","code":%q}}`, code)
	}
}

// newClient has two gateways. Requests to either get the handlers in turn, and then the last one.
func newClient(t *testing.T, handlers ...http.HandlerFunc) *client.Client {
	t.Helper()
	var requests atomic.Int32
	var urls []string
	for range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/pulse" {
				http.NotFound(w, r)
				return
			}
			handlers[min(int(requests.Add(1)), len(handlers))-1](w, r)
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL+"/v1/")
	}
	c, err := client.New(client.Config{URLs: urls, APIKey: "secret", Silence: silence, Patience: 2 * silence})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func generate(ctx context.Context, t *testing.T, c *client.Client) *client.Stream {
	t.Helper()
	stream, err := c.Generate(ctx, client.Request{Model: "fake", Prompt: "x"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stream.Close)
	return stream
}

func wantWhole(t *testing.T, stream *client.Stream, resumes int) {
	t.Helper()
	var text strings.Builder
	var tokens []model.Token
	for stream.Next() {
		text.WriteString(stream.Text())
		tokens = append(tokens, stream.Tokens()...)
	}
	got := fmt.Sprint(text.String(), tokens, stream.ID(), stream.Err(), stream.FinishReason(), stream.CachedTokens(), stream.Resumes())
	if want := fmt.Sprint("<0><1><2>tail", []int{0, 1, 2}, "cmpl-1", nil, "stop", 7, resumes); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// start is the script's first two tokens.
var start = strings.TrimSuffix(script(0), script(2))

func TestCutAtEveryByte(t *testing.T) {
	for n := range len(script(0)) - 1 {
		t.Run(fmt.Sprint(n), func(t *testing.T) { // or hundreds of clients would go on asking for pulses
			wantWhole(t, generate(t.Context(), t, newClient(t, cutAfter(script(0)[:n]), healthy)), 1)
		})
	}
}

func TestGoesOnAtAnotherGateway(t *testing.T) {
	for name, handlers := range map[string][]http.HandlerFunc{
		"silence":                 {freezesAfter(start)},
		"a clean end, too early":  {sends(start)},
		"a gateway that stopped":  {sends(start + `data: {"error":{"code":"gateway_stopped"}}` + "\n\n")},
		"refusals on the way too": {cutAfter(start), answers(429, "overloaded"), answers(503, "draining"), answers(502, "")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantWhole(t, generate(t.Context(), t, newClient(t, append(handlers, healthy)...)), 1)
		})
	}
}

func TestSkipsAGatewayThatNeverAnswers(t *testing.T) {
	t.Parallel()
	c := newClient(t, freezesAfter(""), healthy)
	first := generate(t.Context(), t, c)
	wantWhole(t, first, 0)
	for range 2 {
		if next := generate(t.Context(), t, c); next.URL() != first.URL() {
			t.Error("the frozen gateway was tried first again")
		}
	}
}

func TestAPauseInReadingIsNotSilence(t *testing.T) {
	t.Parallel()
	rest := make(chan struct{})
	stream := generate(t.Context(), t, newClient(t, func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-rest
		_, _ = io.WriteString(w, script(0))
	}))
	time.Sleep(3 * silence)
	close(rest)
	wantWhole(t, stream, 0)
}

func TestErrorsBeforeAcceptance(t *testing.T) {
	ask := func(handlers ...http.HandlerFunc) error {
		_, err := newClient(t, handlers...).Generate(t.Context(), client.Request{})
		return err
	}
	dies := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

	refusal, _ := errors.AsType[*client.Refusal](ask(answers(429, "overloaded"), dies))
	if want := (client.Refusal{Status: 429, Code: "overloaded", Message: "because", RetryAfter: 2 * time.Second}); refusal == nil || *refusal != want {
		t.Errorf("got %v, want %v", refusal, want)
	}
	if status, _ := errors.AsType[*client.StatusError](ask(answers(401, "invalid_api_key"), healthy)); status == nil || status.Status != 401 {
		t.Errorf("got %v, want a 401 and no second try", status)
	}
	if err := ask(dies); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("got %v, want ErrUnreachable", err)
	}
}

func TestErrorsAfterAcceptance(t *testing.T) {
	t.Parallel()
	end := func(handlers ...http.HandlerFunc) error {
		stream := generate(t.Context(), t, newClient(t, handlers...))
		var tokens []model.Token
		for stream.Next() {
			tokens = append(tokens, stream.Tokens()...)
		}
		if !slices.Equal(tokens, []model.Token{0, 1}) {
			t.Errorf("got tokens %v, want 0 and 1", tokens)
		}
		return stream.Err()
	}
	err := end(cutAfter(start+`data: {"error":{"code":"stalled","message":"m"}}`+"\n\n"), healthy)
	if failure, ok := errors.AsType[*client.Failure](err); !ok || failure.Code != "stalled" {
		t.Errorf("got %v, want the failure", err)
	}
	if err := end(sends(start + "data: {oops\n\n")); !errors.Is(err, client.ErrMalformed) {
		t.Errorf("got %v, want ErrMalformed", err)
	}
	for name, then := range map[string]http.HandlerFunc{
		"refused": answers(503, "draining"), "rejected": answers(400, ""), "cut again and again": cutAfter(""),
	} {
		if err := end(cutAfter(start), then); !errors.Is(err, client.ErrLost) {
			t.Errorf("%s: got %v, want ErrLost", name, err)
		}
	}
}

func TestCancelEndsTheStream(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	stream := generate(ctx, t, newClient(t, freezesAfter(": keep-alive\n\n"), healthy))
	cancel()
	if stream.Next() || !errors.Is(stream.Err(), context.Canceled) {
		t.Errorf("got %v, want context.Canceled", stream.Err())
	}
}

func TestATopPOfZeroKeepsAllTokens(t *testing.T) {
	c := newClient(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !strings.Contains(string(body), `"top_p":1`) {
			t.Errorf("a gateway would not sample from all tokens for %s", body)
		}
		_, _ = io.WriteString(w, script(0))
	})
	stream, err := c.Generate(t.Context(), client.Request{Model: "fake", Prompt: "x", Sampling: &model.Sampling{Temperature: 1}})
	if err != nil {
		t.Fatal(err)
	}
	wantWhole(t, stream, 0)
}

func TestBadURLs(t *testing.T) {
	for _, urls := range [][]string{nil, {"127.0.0.1:8080"}, {"localhost:8080"}, {"http://"}} {
		if _, err := client.New(client.Config{URLs: urls}); err == nil {
			t.Errorf("%q was accepted", urls)
		}
	}
}

func TestTextThatIsNotUTF8IsAnErrorAndIsNotChanged(t *testing.T) {
	gateway := httptest.NewServer(http.NotFoundHandler())
	defer gateway.Close()
	c, err := client.New(client.Config{URLs: []string{gateway.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const bad = "\xc8"
	for field, request := range map[string]client.Request{
		"cache_salt": {CacheSalt: bad},
		"prompt":     {Prompt: bad},
		"stop":       {Stop: []string{bad}},
		"messages":   {Messages: []model.Message{{Role: "user", Content: bad}}},
		"tools":      {Fields: map[string]any{"tools": []struct{ Name string }{{bad}}}},
	} {
		if _, err := c.Generate(t.Context(), request); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("%s: got %v", field, err)
		}
	}
	_, err = c.Generate(t.Context(), client.Request{Prompt: "\ufffd \\ufffd"})
	if _, sent := errors.AsType[*client.StatusError](err); !sent {
		t.Errorf("valid text got %v", err)
	}
}
