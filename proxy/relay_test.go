package proxy

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
)

const (
	prompt   = `"prompt":"user: Hi\nassistant:"`
	messages = `"messages":[{"role":"user","content":"Hi"}]`
)

func ask(members ...string) string {
	return `{"model":"fake","max_tokens":4,` + strings.Join(members, ",") + "}"
}

// forms returns the ways to ask for one completion.
func forms(more ...string) (bodies []string) {
	for _, input := range []string{prompt, messages} {
		for _, form := range []string{
			`"stream":false`,
			`"return_token_ids":true,"resumable":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`,
			`"stream":true`,
			`"stream":true,"return_token_ids":true,"stream_options":{"include_usage":true}`,
			`"stream":true,"resumable":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`,
		} {
			bodies = append(bodies, ask(append([]string{input, form}, more...)...))
		}
	}
	return bodies
}

// completionOf returns the text and tokens of an unstreamed answer.
func completionOf(t *testing.T, a answer) (text string, tokens []int) {
	t.Helper()
	var reply struct {
		Choices [1]struct {
			Text   string
			Tokens []int `json:"token_ids"`
		}
	}
	if err := json.Unmarshal([]byte(a.body), &reply); err != nil || a.status != http.StatusOK {
		t.Fatalf("got %s", a)
	}
	return reply.Choices[0].Text, reply.Choices[0].Tokens
}

// wantSameAtEveryCut cuts the gateway's reply at both ends of each of its lines. Any other
// place is like one of those, and the Go client's tests try every byte.
func (r *rig) wantSameAtEveryCut(body string) answer {
	r.t.Helper()
	post(r.t, r.gateway, body) // so that every later run finds the prompt stored
	want := post(r.t, r.gateway, body)
	if want.status != http.StatusOK {
		r.t.Fatalf("%s: the gateway gave %s", body, want)
	}
	wantSame(r.t, body, r.through(body), want)
	sent, _ := r.lastPost()
	for after := range sent {
		if after > 0 && sent[after-1] != '\n' && sent[after] != '\n' {
			continue
		}
		got := r.through(body, fault{after: after})
		wantSame(r.t, fmt.Sprintf("%s, cut after %d bytes", body, after), got, want)
		if id := got.header.Get("X-Request-Id"); !strings.Contains(got.body, "cmpl-"+id+`"`) && !strings.Contains(got.body, `"resp_`+id+`"`) {
			r.t.Fatalf("%s, cut after %d bytes: the header names %q, and the body is %s", body, after, id, got.body)
		}
	}
	return want
}

func TestAnswersAreTheGatewaysWhereverItDies(t *testing.T) {
	r := newRig(t)
	for _, body := range forms() {
		r.wantSameAtEveryCut(body)
	}
}

func TestACutBetweenTheHalvesOfAStopString(t *testing.T) {
	r := newRig(t)
	text, _ := completionOf(t, post(t, r.gateway, ask(prompt)))
	across := text[9:15] // the end of the second token and the start of the third
	for stop, finish := range map[string]string{across: "stop", across[:3] + "!": "length"} {
		for _, body := range forms(fmt.Sprintf(`"stop":%q`, stop)) {
			if got := r.wantSameAtEveryCut(body); !strings.Contains(got.body, `"finish_reason":"`+finish) {
				t.Fatalf("%s did not end with %s: %s", body, finish, got)
			}
		}
	}
}

func TestOneLossAfterAnother(t *testing.T) {
	r := newRig(t)
	for _, body := range forms() {
		post(t, r.gateway, body)
		got := r.through(body, fault{after: 0}, fault{after: 520}, fault{after: 0}, fault{after: 330})
		wantSame(t, body, got, post(t, r.gateway, body))
	}
}

func TestAFreezeAtAnyPoint(t *testing.T) {
	for _, body := range []string{ask(messages), ask(messages, `"stream":true`)} {
		for _, after := range []int{0, 250, 700} {
			t.Run(fmt.Sprint(after), func(t *testing.T) {
				r := newRig(t)
				post(t, r.gateway, body)
				wantSame(t, body, r.through(body, fault{after: after, freeze: true}), post(t, r.gateway, body))
			})
		}
	}
}

func TestAClientCanResumeThroughTheProxy(t *testing.T) {
	r := newRig(t)
	_, tokens := completionOf(t, post(t, r.gateway, ask(prompt, `"return_token_ids":true`)))
	second := cursor.FindAllStringSubmatch(r.through(ask(prompt, `"stream":true,"resumable":true`)).body, -1)[1][1]
	for _, body := range forms(fmt.Sprintf(`"seen_token_ids":[%d,%d]`, tokens[0], tokens[1])) {
		want := post(t, r.gateway, body, "Last-Event-ID", second)
		if want.status != http.StatusOK {
			t.Fatalf("%s: the gateway gave %s", body, want)
		}
		r.plan(fault{after: 330})
		wantSame(t, body, post(t, r.proxy, body, "Last-Event-ID", second), want)
	}
}

func TestBadRequestsGetTheGatewaysAnswer(t *testing.T) {
	r := newRig(t)
	for _, body := range []string{
		"", "null", "[]", "{}", `{"model":"fake"`, `{"model":"other","prompt":"x"}`, ask("\"prompt\":\"\xff\""), ask(prompt, "\"\xff\":1"),
		ask(prompt, `"stream":"yes"`), ask(prompt, `"Stream":true`), ask(prompt, `"resumable":1`), ask(prompt, `"n":17`),
		ask(prompt, `"n":2,"stream":true,"resumable":true`), ask(prompt, `"n":2.5`), ask(prompt, `"n":2,"top_p":7`),
		ask(prompt, `"stream_options":7`), ask(prompt, `"stream_options":7,"stream":true`), ask(prompt, `"return_token_ids":[]`),
		ask(prompt, `"seen_token_ids":[-1]`), ask(prompt, `"seen_token_ids":[1]`), ask(prompt, messages),
	} {
		want := post(t, r.gateway, body)
		if want.status/100 != 4 {
			t.Errorf("%q is not bad: %s", body, want)
		}
		wantSame(t, body, r.through(body), want)
	}
	for _, path := range []string{"/v1/completions", "/v1/embeddings", "/v1/models/other%2F"} {
		wantSame(t, path, do(t, http.MethodGet, r.proxy+path, ""), do(t, http.MethodGet, r.gateway+path, ""))
	}
}

func TestOddButGoodRequestsSurviveACut(t *testing.T) {
	r := newRig(t)
	post(t, r.gateway, ask(prompt))
	want := post(t, r.gateway, ask(prompt))
	for _, body := range []string{
		"\ufeff" + ask(prompt), " \r\n" + strings.ReplaceAll(ask(prompt), ",", " ,\r\n\t") + "\r\n",
		ask(prompt, `"stream":null,"seen_token_ids":null,"stream_options":null,"us\"er":null,"metadata":{"stream":true}`),
		ask(prompt, `"stream":true,"str\u0065am":false`),
	} {
		wantSame(t, body, r.through(body, fault{after: 400}), want)
	}
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	fmt.Fprint(zip, ask(prompt))
	must(t, zip.Close())
	wantSame(t, "gzip", do(t, http.MethodPost, r.proxy+"/v1/completions", zipped.String(), "Content-Encoding", "gzip"), want)
	wantError(t, post(t, r.proxy, ask(prompt), "Content-Encoding", "gzip"), http.StatusBadRequest, "invalid_request")
}

func TestKeysAndHeadersPassThrough(t *testing.T) {
	r := newRig(t, "secret")
	wantSame(t, "no key", post(t, r.proxy, ask(prompt)), post(t, r.gateway, ask(prompt)))
	r.plan(fault{after: 400})
	completionOf(t, post(t, r.proxy, ask(prompt), "Authorization", "Bearer secret", "X-Request-Id", "mine", "Connection", "X-Hop", "X-Hop", "1"))
	if _, resumed := r.lastPost(); resumed.Get("X-Request-Id") != "mine" || resumed.Get("X-Hop") != "" || resumed.Get("Last-Event-ID") == "" {
		t.Errorf("the resume had the headers %v", resumed)
	}
	if got := do(t, http.MethodGet, r.proxy+"/v1/models", "", "Authorization", "Bearer secret"); !strings.Contains(got.body, `"id":"fake"`) {
		t.Errorf("the models are %s", got)
	}
}

func TestCountsOfTokensAreTheGateways(t *testing.T) {
	r := newRig(t)
	for path, body := range map[string]string{"/tokenize": ask(messages), "/v1/responses/input_tokens": `{"model":"fake","input":"Hi"}`} {
		want := do(t, http.MethodPost, r.gateway+path, body)
		if want.status != http.StatusOK {
			t.Errorf("%s: %s", path, want)
		}
		wantSame(t, path, do(t, http.MethodPost, r.proxy+path, body), want)
	}
}
