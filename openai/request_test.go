package openai

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

func newFake(t testing.TB) *fake.Model {
	t.Helper()
	m, err := fake.New(fake.Config{Stages: 2, StateBytes: 32, ActivationBytes: 32})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// ask returns a body with the given members. They come last, so they replace the defaults.
func ask(members string) string {
	prompt := `"prompt":"Hi"`
	if isChat(members) {
		prompt = `"messages":[{"role":"user","content":"Hi"}]`
	}
	return `{"model":"fake",` + prompt + `,` + members + `}`
}

func isChat(body string) bool { return strings.Contains(body, `"messages"`) }

func mustParse(t *testing.T, body string) *request {
	t.Helper()
	m := newFake(t)
	r, err := parseRequest([]byte(body), isChat(body), m.Spec(), m)
	if err != nil {
		t.Fatalf("%.200s: %v", body, err)
	}
	return r
}

// badRequests maps each body to words that its error must have.
var badRequests = map[string]string{
	``:                         "not valid JSON",
	`{"model":"fake"`:          "not valid JSON",
	`{} {}`:                    "not valid JSON",
	`null`:                     "must be a JSON object",
	`[]`:                       "must be a JSON object",
	ask("\"prompt\":\"\xe9\""): "not UTF-8",
	ask(`"cache_salt":""`):     "cache_salt must have",
	ask(`"cache_salt":7`):      "cache_salt must be a string",
	ask(`"cacheSalt":"a"`):     "misspelt",
	`{"prompt":"Hi"}`:          "model is required",
	`{"model":"fake"}`:         "prompt is required",

	ask(`"model":"gpt-4"`):           `"gpt-4" does not exist`,
	ask(`"model":7`):                 "model must be a string, not a number",
	ask(`"prompt":""`):               "prompt is empty",
	ask(`"prompt":[ ]`):              "prompt is empty",
	ask(`"prompt":7`):                "prompt must be a string or an array",
	ask(`"prompt":["a","b"]`):        "prompt is a batch",
	ask(`"prompt":[1,65536]`):        "item 1 is not one",
	ask(`"prompt":[1,2,-1]`):         "item 2 is not one",
	ask(`"prompt":[1.5]`):            "item 0 is not one",
	ask(`"prompt":[1,"2,3"]`):        "item 1 is not one",
	ask(`"prompt":[4294967297]`):     "item 0 is not one",
	ask(`"max_tokens":0`):            "max_tokens must be an integer of at least 1",
	ask(`"max_tokens":1.5`):          "max_tokens must be an integer",
	ask(`"max_tokens":"5"`):          "max_tokens must be an integer, not a string",
	ask(`"max_tokens":131071`):       "limit of 131072 positions",
	ask(`"max_tokens":1e30`):         "limit of 131072 positions",
	ask(`"maxTokens":5`):             `max_tokens is misspelt as "maxTokens"`,
	ask(`"min_tokens":5`):            "min_tokens is supported only",
	ask(`"stream":"true"`):           "stream must be true or false",
	ask(`"stream_options":true`):     "stream_options must be an object",
	ask(`"temperature":3`):           "temperature must be from 0 to 2",
	ask(`"stop":[1]`):                "stop must be a string or an array of strings",
	ask(`"n":17`):                    "n is 17, and the limit is 16",
	ask(`"logprobs":21`):             "logprobs must be at most 20",
	ask(`"length_penalty":1.1`):      "length_penalty is not supported",
	ask(`"tools":[{}]`):              "tools belongs to /v1/chat/completions",
	ask(`"moderation":{}`):           "moderation is not supported",
	ask(`"seen_token_ids":"1"`):      "seen_token_ids must be an array",
	ask(`"messages":[]`):             "messages is empty",
	ask(`"messages":"Hi"`):           "messages must be an array",
	ask(`"messages":["Hi"]`):         "messages[0] must be an object",
	ask(`"messages":[{}]`):           "messages[0].role must be one of",
	ask(`"messages":[],"prompt":""`): "prompt belongs to /v1/completions",

	ask(`"messages":[{"role":"assistant","content":"a","prefix":true}]`): "messages[0].prefix is not supported",
	ask(`"messages":[{"role":"user","content":"a","images":["b"]}]`):     "messages[0].images is not supported",
	ask(`"max_tokens":1,"seen_token_ids":[1,2]`):                         "has 2 tokens, and max_tokens is 1",
	ask(`"stop":"` + strings.Repeat("x", 257) + `"`):                     "the limit is 256",
	ask(`"stop":[` + strings.Repeat(`"x",`, 16) + `"x"]`):                "the limit is 16",
	ask(`"messages":[{"role":"user"}]`):                                  "messages[0].content is required",
	ask(`"messages":[{"role":"user","content":null}]`):                   "messages[0].content must be a string",
	ask(`"messages":[{"role":"assistant","tool_calls":[{}]}]`):           "tool_calls",
	ask(`"messages":[{"role":"user","content":[{"type":"image_url"}]}]`): `content[0] has type "image_url"`,
}

func TestBadRequestsNameTheCause(t *testing.T) {
	m := newFake(t)
	check := func(body, want string) {
		_, err := parseRequest([]byte(body), isChat(body), m.Spec(), m)
		if err == nil || !strings.Contains(err.Error(), want) || explain(err).status/100 != 4 {
			t.Errorf("%.200s: got %v, want a 4xx with %q", body, err, want)
		}
	}
	for body, want := range badRequests {
		check(body, want)
	}
	check(ask(`"prompt":"`+strings.Repeat("x", 131072)+`"`), "limit of 131072 positions")
	check(ask(`"prompt":[`+strings.Repeat("1,", 131072)+`1]`), "limit of 131072 positions")
}

const loadGeneratorRequest = `{"model":"fake","stream":true,"max_completion_tokens":7,"ignore_eos":true,
	"messages":[{"role":"system","content":"é"},
		{"role":"user","name":"u","content":[{"type":"text","text":"a"},{"type":"text","text":"b"}]}],
	"stream_options":{"include_usage":true,"continuous_usage_stats":true},
	"temperature":0.0,"top_k":-1,"repetition_penalty":1.0,"stop":null,"logprobs":null,"n":1,"tools":[ ],
	"response_format":{ "type": "text" },"user":"u","metadata":{"a":1},"some_new_field":null}`

func TestHarmlessFieldsAreAccepted(t *testing.T) {
	r := mustParse(t, loadGeneratorRequest)
	if want := newFake(t).Encode("system: é\nuser: ab\nassistant:"); !slices.Equal(r.Prompt, want) {
		t.Errorf("got prompt %v, want %v", r.Prompt, want)
	}
	if r.MaxTokens != 7 || !r.IgnoreEndOfText || !r.stream || !r.continuousUsage || r.Sampling != (model.Sampling{TopP: 1}) {
		t.Errorf("got %+v", r)
	}
}

// Stored state is found by its tokens, so a turn can reuse only what it repeats exactly.
func TestEachTurnOfAChatBeginsWithTheLastTurnsPrompt(t *testing.T) {
	first := mustParse(t, ask(`"messages":[{"role":"user","content":"Hi"}]`)).Prompt
	second := mustParse(t, ask(`"messages":[{"role":"user","name":"u","content":[{"type":"text","text":"H"},{"type":"text","text":"i"}]},
		{"role":"assistant","content":" lusab"},{"role":"user","content":"Go on"}]`)).Prompt
	wantSame(t, second[:len(first)], first)
}

func TestSpellingsOfOnePrompt(t *testing.T) {
	for _, prompt := range []string{`"Hi"`, `"\u0048i"`, `["Hi"]`, `[72,105]`, "[ 72 ,\r\n\t105 ]", `[ [72,105] ]`} {
		if r := mustParse(t, "\ufeff"+ask(`"prompt": `+prompt)); !slices.Equal(r.Prompt, []model.Token{72, 105}) {
			t.Errorf("%s: got %v", prompt, r.Prompt)
		}
	}
}

func TestMaxTokens(t *testing.T) {
	for members, want := range map[string]int{
		`"max_tokens":null`:                                16,
		`"max_tokens":5.0`:                                 5,
		`"max_tokens":131070`:                              131070,
		`"max_tokens":5,"max_completion_tokens":6`:         6,
		`"messages":[{"role":"user","content":""}]`:        4096,
		`"prompt":"` + strings.Repeat("x", 131072-3) + `"`: 3,
	} {
		if got := mustParse(t, ask(members)).MaxTokens; got != want {
			t.Errorf("%.50s: got %d, want %d", members, got, want)
		}
	}
}

func TestZeroIsNotTakenForAbsent(t *testing.T) {
	if s := mustParse(t, ask(`"seed":0,"top_p":0`)).Sampling; s.Seed == 0 || s.TopK != 1 {
		t.Errorf("got %+v, want a fixed seed and only the likeliest token", s)
	}
}

func FuzzParseRequest(f *testing.F) {
	for body := range badRequests {
		f.Add([]byte(body), isChat(body))
	}
	f.Add([]byte(loadGeneratorRequest), true)
	f.Add([]byte(ask(`"prompt":[[1, 2]],"seen_token_ids":[3, 4],"stop":["a"],"seed":-1`)), false)
	f.Add([]byte(ask(pastCall+","+weather+`,"logprobs":true,"top_logprobs":2,"logit_bias":{"1":2},"temprature":1`)), true)
	m := newFake(f)
	spec := m.Spec()
	f.Fuzz(func(t *testing.T, body []byte, chat bool) {
		r, err := parseRequest(body, chat, spec, m)
		if err != nil {
			if e := explain(err); e.status >= http.StatusInternalServerError || len(e.message) > 1200 || !json.Valid(e.appendJSON(nil)) {
				t.Fatalf("got %+v, want a short 4xx", e)
			}
			return
		}
		if len(r.Prompt) == 0 || r.MaxTokens < max(1, len(r.Seen)) || len(r.Prompt)+r.MaxTokens > spec.MaxPositions ||
			int(slices.Max(slices.Concat(r.Prompt, r.Seen))) >= spec.Vocabulary {
			t.Fatalf("accepted %+v", r)
		}
		var members map[string]json.RawMessage
		var seen []model.Token
		if json.Unmarshal(body, &members) == nil && r.Seen != nil &&
			(json.Unmarshal(members["seen_token_ids"], &seen) != nil || !slices.Equal(seen, r.Seen)) {
			t.Fatalf("read %v, and encoding/json reads %v", r.Seen, seen)
		}
	})
}

func BenchmarkParseTokenPrompt(b *testing.B) {
	m, body := newFake(b), []byte(ask(`"prompt":[`+strings.Repeat("12345,", 999)+`1]`))
	for b.Loop() {
		if _, err := parseRequest(body, false, m.Spec(), m); err != nil {
			b.Fatal(err)
		}
	}
}

func parseRequest(body []byte, chat bool, spec model.Spec, tokenizer model.Tokenizer) (*request, error) {
	f, err := newFields(body)
	if err != nil {
		return nil, err
	}
	return readRequest(f, chat, spec, tokenizer)
}
