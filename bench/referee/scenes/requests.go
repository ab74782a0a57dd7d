package scenes

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"referee/oracle"
	"strings"
	"time"
)

// A prompt comes with its answer, which is worked out before the cluster starts and then shared
// by many requests. Judging then takes no CPU from other scenes.
type prompt struct {
	field  string // "prompt" or "messages"
	value  any
	length int
	answer []uint16
	time   time.Duration // for one stage, since stages are pipelined
}

const longestAnswer = 300

type object = map[string]any

// newPrompt makes token ids, text or a chat of about the given length.
func newPrompt(random *rand.Rand, m oracle.Model, length, answerLength int) *prompt {
	p := &prompt{field: "prompt"}
	var tokens []uint16
	words := []string{"fern ", "hollow ", "Grüße ", "世界", "🌿", "\n", `"`, "<b>", "\\"}
	text := words[random.IntN(len(words))]
	for len(text) < min(length, 2000) {
		text += words[random.IntN(len(words))]
	}
	switch form := random.IntN(3); {
	case form == 0 || length > 2000:
		for range length {
			tokens = append(tokens, uint16(random.IntN(1<<16)))
		}
		p.value = tokens
	case form == 1:
		p.value, tokens = text, oracle.Tokenize(text)
	default:
		parts := []object{{"type": "text", "text": text}, {"type": "text", "text": "?"}}
		p.field, p.value = "messages", []object{{"role": "system", "content": "Be brief."}, {"role": "user", "content": parts}}
		tokens = oracle.Tokenize("system: Be brief.\nuser: " + text + "?\nassistant:")
	}
	began := time.Now()
	p.length, p.answer = len(tokens), m.Generate(tokens, answerLength)
	p.time = time.Since(began) * time.Duration(p.length) / time.Duration((p.length+answerLength)*m.Stages)
	return p
}

// plainRequest streams n tokens and does nothing unusual.
func plainRequest(p *prompt, n int) *Request {
	return &Request{
		prompt: p, Chat: p.field == "messages", PromptTokens: p.length, PromptTime: p.time, MaxTokens: n,
		Stream: true, IDs: true, Want: answer(p.answer[:n], ""), hangUpAfter: -1,
	}
}

func randomRequest(random *rand.Rand, prompts []*prompt) *Request {
	percent := func(n int) bool { return random.IntN(100) < n }
	p, stream := prompts[random.IntN(len(prompts))], percent(85)
	n := 1 + random.IntN(40)
	if stream && percent(60) {
		n = 1 + random.IntN(longestAnswer)
	}
	r := plainRequest(p, n)
	r.Stream, r.Resumable, r.Usage = stream, stream && percent(50), stream && percent(50)
	r.IDs = r.Resumable || percent(80)
	if percent(25) {
		// It may span tokens. One in three only nearly matches, so that text is held back and then released.
		text := oracle.Spell(p.answer)
		at := random.IntN(min(len(oracle.Spell(p.answer[:n])), len(text)-16))
		if r.Stop = text[at : at+4+random.IntN(12)]; percent(33) {
			r.Stop += "!"
		}
		r.Want = answer(p.answer[:n], r.Stop)
	}
	switch {
	case percent(4):
		r.hangUpAfter = 0
	case percent(8):
		r.hangUpAfter = 1 + random.IntN(n)
	case percent(6):
		r.pauseAfter = 1 + random.IntN(n)
	case r.Resumable && percent(25):
		r.switchEvery = max(n/12, 1+random.IntN(n))
	}
	return r
}

// badRequest may borrow a cursor that belongs to another request.
func badRequest(random *rand.Rand, cursor string, twoReleases bool) *Request {
	const path, chat, valid = "/v1/completions", "/v1/chat/completions", `{"model":"fake","prompt":"a"`
	all := []Bad{
		{Path: path, Body: valid, Status: 400, Code: "invalid_json"},
		{Path: path, Body: `{"prompt":"a"}`, Status: 400, Code: "missing_required_parameter", Names: "model"},
		{Path: path, Body: `{"model":"other","prompt":"a"}`, Status: 404, Code: "model_not_found"},
		{Path: path, Body: `{"model":"fake","prompt":[65536]}`, Status: 400, Names: "prompt"},
		{Path: path, Body: `{"model":"fake","prompt":["a","b"]}`, Status: 400, Names: "prompt"},
		{Path: path, Body: valid + `,"max_tokens":131072}`, Status: 400, Code: "context_length_exceeded"},
		{Path: path, Body: valid + `,"max_tokens":-1}`, Status: 400, Names: "max_tokens"},
		{Path: path, Body: valid + `,"stream":"yes"}`, Status: 400, Code: "invalid_type", Names: "stream"},
		{Path: path, Body: valid + `,"n":2,"stream":true,"resumable":true}`, Status: 400, Code: "unsupported_parameter"},
		{Path: path, Body: valid + `,"maxTokens":2}`, Status: 400, Names: "maxTokens"},
		{Path: path, Body: valid + `,"stop":"` + strings.Repeat("x", 257) + `"}`, Status: 400, Names: "stop"},
		{Path: chat, Body: `{"model":"fake","messages":[]}`, Status: 400, Names: "messages"},
		{Path: "/v1/nothing", Body: "{}", Status: 404, Code: "unknown_url"},
		{Path: path, Body: valid + "}", Header: "Authorization", Value: "Bearer wrong", Status: 401, Code: "invalid_api_key"},
		{
			Path: path, Body: valid + `,"stream":true,"resumable":true,"seen_token_ids":[1]}`,
			Header: "Last-Event-ID", Value: cmp.Or(cursor, "nonsense"), Status: 400,
		},
	}
	if !twoReleases { // ea9b975e has no choices, and says so with another code
		all = append(all, Bad{Path: path, Body: valid + `,"n":17}`, Status: 400, Code: "invalid_value"})
	}
	return &Request{Bad: &all[random.IntN(len(all))], hangUpAfter: -1}
}

func (r *Request) encode(ctx context.Context, url string, seen []uint16, cursor string) *http.Request {
	header := http.Header{"Authorization": {"Bearer " + r.apiKey}, "Content-Type": {"application/json"}}
	path := "/v1/completions"
	var body []byte
	if r.Bad != nil {
		path, body = r.Bad.Path, []byte(r.Bad.Body)
		if r.Bad.Header != "" {
			header.Set(r.Bad.Header, r.Bad.Value)
		}
	} else {
		if r.Chat {
			path = "/v1/chat/completions"
		}
		fields := object{"model": "fake", r.prompt.field: r.prompt.value, "max_tokens": r.MaxTokens, "stream": r.Stream, "return_token_ids": r.IDs}
		if r.Resumable {
			fields["resumable"] = true
		}
		if r.Usage {
			fields["stream_options"] = object{"include_usage": true}
		}
		if r.Stop != "" {
			fields["stop"] = []string{r.Stop}
		}
		if len(seen) > 0 {
			fields["seen_token_ids"] = seen
			header.Set("Last-Event-ID", cursor)
		}
		body, _ = json.Marshal(fields) // only plain values
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url+path, bytes.NewReader(body))
	if err != nil {
		panic(err) // the URL is this program's own
	}
	req.Header = header
	return req
}
