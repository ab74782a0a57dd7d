package openai

import (
	"context"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/model"
)

func TestAPackedPromptServesOnlyItsOwnCursor(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	wantSame(t, strings.Contains(f.post(ask(resumableEight)).body(), "prompt:"), false)
	first := f.post(ask(resumableEight), promptHeader, "keep")
	cursor, packed := first.Header.Get(startHeader), regexp.MustCompile(`^prompt: (\S+)\nprompt:\n`).FindStringSubmatch(first.body())[1]

	const members = resumableEight + `,"prompt":null,"packed_prompt":%v`
	wantSame(t, len(f.post(askf(members, packed), cursorHeader, cursor).events()), 8+2)
	f.post(askf(members, packed)).wantError(http.StatusBadRequest, "invalid_value")
	f.post(askf(members+`,"prompt":"ho"`, packed), cursorHeader, cursor).wantError(http.StatusBadRequest, "invalid_value")
	f.post(askf(members, "AQI"), cursorHeader, cursor).wantError(http.StatusBadRequest, "invalid_request")
	for _, malformed := range []any{7, "", "!", "gA", "_____w8"} {
		f.post(askf(members, malformed), cursorHeader, cursor).wantError(http.StatusBadRequest, "invalid_value")
	}
}

func TestAPackedResumeWithStopStringsNeedsNoTokenizer(t *testing.T) {
	t.Parallel()
	var down atomic.Bool
	c := newCluster(t).start(1)
	c.tokenizer = queued{Tokenizer: c.tokenizer, wait: func(model.Asker, string) error {
		if down.Load() {
			return model.ErrEngineLost
		}
		return nil
	}}
	f := c.front()
	const members = resumableEight + `,"stop":"User:"`
	first := f.post(ask(members), promptHeader, "keep")
	packed := regexp.MustCompile(`^prompt: (\S+)\n`).FindStringSubmatch(first.body())[1]
	down.Store(true)
	wantSame(t, len(f.post(askf(members+`,"prompt":null,"packed_prompt":%v`, packed), cursorHeader, first.Header.Get(startHeader)).events()), 8+2)
}

func TestAPackedPromptBringsItsStopTokens(t *testing.T) {
	spec, got := newFake(t).Spec(), &request{}
	sent := &request{stops: [][]byte{{'a'}, {'b'}}, stopTokens: []model.Token{7, 200}}
	sent.Prompt = []model.Token{1, 2}
	prompt, err := got.unpackPrompt(quote(strings.Fields(string(sent.promptLines(&spec)))[1]), &spec)
	wantSame(t, []any{prompt, got.readStopTokens(&fields{}, &spec, nil), err}, []any{sent.Prompt, sent.stopTokens, nil})
}

// checking is a queued tokenizer that counts the checks of fields.
type checking struct {
	queued
	model.Interpreter
	checks *atomic.Int32
}

func (c checking) For(context.Context, model.Asker) model.Tokenizer { return c }

func (c checking) CheckFields(fields model.Fields) error {
	c.checks.Add(1)
	return c.Interpreter.CheckFields(fields)
}

func TestOnlyTheFieldsThatItsCursorCoversSpareAPackedResumeTheEngine(t *testing.T) {
	t.Parallel()
	c, checks := newCluster(t).start(1), new(atomic.Int32)
	c.tokenizer = checking{queued{Tokenizer: c.tokenizer, wait: func(model.Asker, string) error { return nil }}, c.model.(model.Interpreter), checks}
	f := c.front()
	const members = resumableEight + `,"presence_penalty":%v`
	first := f.post(askf(members, 1), promptHeader, "keep")
	cursor, packed := first.Header.Get(startHeader), regexp.MustCompile(`^prompt: (\S+)\n`).FindStringSubmatch(first.body())[1]
	wantSame(t, checks.Swap(0), int32(1))

	const resume = members + `,"prompt":null,"packed_prompt":%v`
	wantSame(t, len(f.post(askf(resume, 1, packed), cursorHeader, cursor).events()), 8+2)
	wantSame(t, checks.Swap(0), int32(0))
	f.post(askf(resume, 2, packed), cursorHeader, cursor).wantError(http.StatusBadRequest, "invalid_request")
	wantSame(t, checks.Swap(0), int32(1))
}
