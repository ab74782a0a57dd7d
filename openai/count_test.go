package openai

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
)

// counted has the members of a count's reply, and of a completion's.
type counted struct {
	Count  int
	Limit  int `json:"max_model_len"`
	Tokens []model.Token
	Texts  []string `json:"token_strs"`
	Input  int      `json:"input_tokens"`
	Usage  struct {
		Prompt int `json:"prompt_tokens"`
		Input  int `json:"input_tokens"`
	}
}

func (f *front) counted(path, body string) (c counted) {
	f.t.Helper()
	if err := json.Unmarshal([]byte(f.do(http.MethodPost, path, strings.NewReader(body)).body()), &c); err != nil {
		f.t.Fatal(err)
	}
	return c
}

func TestACountIsWhatTheRequestIsBilledFor(t *testing.T) {
	f := newCluster(t).start(1).front()
	chat := `"messages":[{"role":"system","content":"Be brief"},{"role":"user","content":"こんにちは"}]`
	for path, body := range map[string]string{
		"/v1/completions":             ask(`"prompt":"Once upon a time"`),
		"/v1/chat/completions":        ask(chat + `,"max_tokens":1`),
		"/v1/chat/completions?tools=": ask(chat + `,"max_tokens":1,"tools":[{"type":"function","function":{"name":"weather"}}]`),
	} {
		got := f.counted(tokenizePath, body)
		if want := f.counted(path, body).Usage.Prompt; got.Count != want || len(got.Tokens) != want || want == 0 {
			t.Errorf("%s counts %+v, want %d", body, got, want)
		}
	}
	body := `{"model":"fake","instructions":"Be brief","input":"Hi","max_output_tokens":1,"tools":[{"type":"function","name":"weather"}]}`
	if got, want := f.counted(inputTokensPath, body).Input, f.counted("/v1/responses", body).Usage.Input; got != want || want == 0 {
		t.Errorf("a response's input counts %d, want %d", got, want)
	}
}

func TestAnyLengthIsCountedWithNoStage(t *testing.T) {
	c := newCluster(t)
	f := c.front()
	limit := c.model.Spec().MaxPositions
	for _, text := range []string{"", "Hi", strings.Repeat("x", limit+7)} {
		got := f.counted(tokenizePath, `{"return_token_strs":true,"prompt":"`+text+`"}`)
		if got.Count != len(text) || got.Limit != limit || got.Tokens == nil || len(got.Texts) != len(text) {
			t.Fatalf("%d bytes count %d of %d", len(text), got.Count, got.Limit)
		}
		if text != "" {
			wantSame(t, got.Tokens, c.tokenizer.Encode(text))
			wantSame(t, got.Texts[1], string(c.tokenizer.AppendText(nil, got.Tokens[1])))
		}
	}
	if got := f.counted(inputTokensPath, `{"input":"`+strings.Repeat("x", limit)+`"}`); got.Input <= limit {
		t.Errorf("an input that is too long to run counts %d", got.Input)
	}
}

func TestBadCountsAreRefusedAndCounted(t *testing.T) {
	f := newCluster(t).front(withKeys("key"))
	post := func(path, body string) response {
		return f.do(http.MethodPost, path, strings.NewReader(body), "Authorization", "Bearer key")
	}
	for _, path := range []string{tokenizePath, inputTokensPath} {
		f.do(http.MethodPost, path, strings.NewReader("{}")).wantError(http.StatusUnauthorized, "invalid_api_key")
		f.get(path, "Authorization", "Bearer key").wantError(http.StatusMethodNotAllowed, "method_not_allowed")
		post(path, "{}").wantError(http.StatusBadRequest, "missing_required_parameter")
		post(path, "null").wantError(http.StatusBadRequest, "invalid_json")
	}
	post(tokenizePath, `{"model":"other","prompt":"Hi"}`).wantError(http.StatusNotFound, "model_not_found")
	post(tokenizePath, `{"promt":"Hi"}`).wantError(http.StatusBadRequest, "unknown_parameter")
	f.get("/favicon.ico").wantError(http.StatusNotFound, "unknown_url")
	wantSame(t, f.Stats().Errors, map[int]uint64{400: 5, 401: 2, 404: 1, 405: 2, 429: 0, 503: 0})
}

func TestPartsOfACharacterAreSpeltByTheirBytes(t *testing.T) {
	c := newCluster(t)
	c.tokenizer = bytewise{c.tokenizer}
	got := c.front().counted(tokenizePath, `{"return_token_strs":true,"prompt":"é"}`)
	wantSame(t, got.Texts, []string{`bytes:\xc3`, `bytes:\xa9`})
}
