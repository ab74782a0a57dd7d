package openai

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
)

const (
	hello   = `"messages":[{"role":"user","content":"Hi"}]`
	weather = `"tools":[{"type":"function","function":{"name":"weather","parameters":` +
		`{"type":"object","properties":{"town":{"type":"string"},"days":{"type":"integer"}}}}}]`
	pastCall = `"messages":[{"role":"user","content":"Hi"},` +
		`{"role":"assistant","tool_calls":[{"id":"c","type":"function","function":{"name":"weather","arguments":"{}"}}]},` +
		`{"role":"tool","tool_call_id":"c","content":"Rain"}]`
)

func wantBlame(t *testing.T, body string, spec model.Spec, tokenizer model.Tokenizer, param, words string) {
	t.Helper()
	_, err := parseRequest([]byte(body), isChat(body), spec, tokenizer)
	if err == nil {
		t.Errorf("%.200s was accepted", body)
	} else if e := explain(err); e.status != http.StatusBadRequest || e.param != param || !strings.Contains(e.message, words) {
		t.Errorf("%.200s: got %+v, want a 400 for %s with %q", body, e, param, words)
	}
}

func TestAModelGetsNoFieldThatItDoesNotDeclare(t *testing.T) {
	m := newFake(t)
	spec := m.Spec()
	spec.Fields = nil
	for _, member := range []string{
		weather, `"tools":[{}]`, `"tool_choice":"required"`, `"response_format":{"type":"json_object"}`, `"logprobs":true`, `"logprobs":0`,
		`"repetition_penalty":1.1`, `"presence_penalty":1`, `"min_p":0.1`, `"logit_bias":{"1":1}`, `"reasoning_effort":"low"`,
		`"chat_template_kwargs":{"a":1}`, `"reasoning":{"effort":"low"}`,
	} {
		name := strings.Split(member, `"`)[1]
		wantBlame(t, ask(hello+","+member), spec, m, name, name+" is not supported")
	}
	wantBlame(t, ask(`"logprobs":0`), spec, m, "logprobs", "logprobs is not supported")
	wantBlame(t, ask(pastCall), spec, m, "messages[1].tool_calls", "not supported")
	// Tools would never reach the prompt.
	wantBlame(t, ask(hello+","+weather), m.Spec(), struct{ model.Tokenizer }{m}, "tools", "not supported")
}

func TestBadFieldsAreNamed(t *testing.T) {
	m := newFake(t)
	for _, c := range []struct{ members, param, words string }{
		{`"temprature":0`, "temperature", `"temprature"`},
		{`"temperatuer":0`, "temperature", "misspelt"},
		{`"max_token":5`, "max_tokens", "misspelt"},
		{`"tool":[]`, "tools", "misspelt"},
		{`"response_fromat":{}`, "response_format", "misspelt"},
		{`"presnce_penalti":1`, "presence_penalty", "misspelt"},
		{`"max_new_tokens":5`, "max_new_tokens", "not supported"},
		{`"enableThinking":true`, "enableThinking", "not supported"},
		{`"guided_json":{}`, "guided_json", "not supported"},
		{`"stop_sequences":["a"]`, "stop_sequences", "not supported"},
		{`"tools":{}`, "tools", "an array"},
		{`"tools":[{"type":"function","function":{}}]`, "tools[0]", "must be like"},
		{`"tool_choice":"required"`, "tool_choice", "needs tools"},
		{weather + `,"tool_choice":"any"`, "tool_choice", "must be"},
		{weather + `,"tool_choice":{"type":"function","function":{"name":"x"}}`, "tool_choice", "not among the tools"},
		{`"response_format":{"type":"json_schema"}`, "response_format", "must be"},
		{`"response_format":{"type":"json_schema","json_schema":{"schema":{"$ref":"#"}}}`, "response_format", "refused by the model"},
		{`"reasoning_effort":"frantic"`, "reasoning_effort", "refused by the model"},
		{`"logprobs":1`, "logprobs", "true or false"},
		{`"top_logprobs":2`, "top_logprobs", "needs logprobs"},
		{`"logprobs":true,"top_logprobs":21`, "top_logprobs", "at most 20"},
		{`"frequency_penalty":3`, "frequency_penalty", "from -2 to 2"},
		{`"logit_bias":{"65536":1}`, "logit_bias", "from 0 to 65535"},
		{`"chat_template_kwargs":[]`, "chat_template_kwargs", "an object"},
		{`"min_p":0.5,"chat_template_kwargs":{"a":"` + strings.Repeat("x", model.MaxFieldsBytes) + `"}`, "chat_template_kwargs", "too long"},
		{`"messages":[{"role":"user","content":"","tool_calls":[{}]}]`, "messages[0].tool_calls", "the assistant"},
	} {
		wantBlame(t, ask(hello+","+c.members), m.Spec(), m, c.param, c.words)
	}
}

func TestFieldsHaveOneSpelling(t *testing.T) {
	const want = `{"chat_template_kwargs":{"z":"<é>","a":1.0},"logprobs":true,"min_p":0.5}`
	for _, members := range []string{
		want[1 : len(want)-1],
		`"min_p": 5e-1, "presence_penalty":0.0, "logprobs":true, "top_logprobs":0, "chat_template_kwargs": { "z":"\u003c\u00e9>", "a":1.0 }`,
	} {
		wantSame(t, mustParse(t, ask(hello+","+members)).Sampling.Fields, want)
	}
	wantSame(t, mustParse(t, ask(`"logprobs":2`)).Sampling.Fields, `{"logprobs":true,"top_logprobs":2}`)
	harmless := `"tool_choice":"none","parallel_tool_calls":false,"store":true,"mode":null,"request_id":"a","lora_path":null,"priority":0`
	wantSame(t, mustParse(t, ask(hello+","+harmless)).Sampling.Fields, "")
}

func TestAModelMayHaveFieldsOfItsOwn(t *testing.T) {
	m := newFake(t)
	spec := m.Spec()
	spec.Fields = []string{"adapter"}
	r, err := parseRequest([]byte(ask(`"adapter":"law"`)), false, spec, m)
	if err != nil || r.Sampling.Fields != `{"adapter":"law"}` {
		t.Errorf("got %+v, %v", r, err)
	}
	wantBlame(t, ask(`"adaptor":"law"`), spec, m, "adapter", "misspelt")
}

// scripted is a tokenizer whose parser gives fixed deltas for each token in turn, and then for the flush.
type scripted struct {
	model.Tokenizer
	model.Interpreter
	deltas [][]model.Delta
	closed chan struct{}
}

func (s scripted) NewParser([]model.Token, model.Fields) (model.Parser, error) { return &s, nil }

func (s *scripted) Parse(tokens []model.Token) ([][]model.Delta, error) {
	if len(tokens) > len(s.deltas) {
		return nil, errors.New("the script is over")
	}
	next := s.deltas[:len(tokens)]
	s.deltas = s.deltas[len(tokens):]
	return next, nil
}

func (s *scripted) Flush() ([]model.Delta, error) { return s.deltas[0], nil }
func (s *scripted) Close()                        { s.closed <- struct{}{} }

func TestDeltasBecomeAMessage(t *testing.T) {
	type deltas = []model.Delta
	text := func(s string) model.Delta { return model.Delta{Kind: model.DeltaText, Text: s} }
	thought := func(s string) model.Delta { return model.Delta{Kind: model.DeltaReasoning, Text: s} }
	call := func(s string) model.Delta { return model.Delta{Kind: model.DeltaCall, Text: s} }
	arguments := func(s string) model.Delta { return model.Delta{Kind: model.DeltaArguments, Text: s} }
	for _, c := range []struct {
		name   string
		script []deltas // three tokens and the flush
		want   string
	}{
		{"characters in pieces", []deltas{{thought("\xc3")}, {thought("\xa9"), call("f"), arguments("\xe2\x82")}, {arguments("\xac")}, nil},
			`"content":null,"refusal":null,"reasoning_content":"é","tool_calls":[{"id":"call_ID_0","type":"function","function":{"name":"f","arguments":"€"}}]},"logprobs":null,"finish_reason":"length"`},
		{"a stop string is looked for only in text", []deltas{{thought("END"), text("aE")}, {text("NDb"), call("f")}, {text("c")}, {text("d")}},
			`"content":"a","refusal":null,"reasoning_content":"END"},"logprobs":null,"finish_reason":"stop"`},
		{"the flush", []deltas{{text("E")}, nil, nil, {text("N"), call("f")}},
			`"content":"EN","refusal":null,"tool_calls":[{"id":"call_ID_0","type":"function","function":{"name":"f","arguments":""}}]},`},
		{"the end", []deltas{{call("f")}, {call("g"), {Kind: model.DeltaEnd}, text("a")}, {text("b")}, {text("c")}},
			`{"id":"call_ID_1","type":"function","function":{"name":"g","arguments":""}}]},"logprobs":null,"finish_reason":"tool_calls"`},
		{"arguments of no call", []deltas{{arguments("{}")}, nil, nil, nil}, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			cluster, m := newCluster(t).start(1), newFake(t)
			tokenizer := scripted{m, m, c.script, make(chan struct{}, 1)}
			cluster.tokenizer = tokenizer
			reply := cluster.front().post(ask(hello + `,"max_tokens":3,"stop":"END"`))
			if c.want == "" {
				reply.wantError(http.StatusInternalServerError, "generation_failed")
			} else if got := strings.ReplaceAll(reply.body(), reply.Header.Get(requestIDHeader), "ID"); !strings.Contains(got, c.want) {
				t.Errorf("got %s\nwant %s", got, c.want)
			}
			<-tokenizer.closed
		})
	}
}

func TestACursorNeedsTheSameFields(t *testing.T) {
	f := newCluster(t).start(1).front()
	body := func(penalty int) string {
		return ask(fmt.Sprintf(`"stream":true,"resumable":true,"presence_penalty":%d`, penalty))
	}
	first := f.post(body(1))
	first.body()
	f.post(body(1), cursorHeader, first.Header.Get(startHeader)).body()
	f.post(body(2), cursorHeader, first.Header.Get(startHeader)).wantError(http.StatusBadRequest, "invalid_request")
}

// silent declares log-probabilities, and never gives any.
type silent struct{ model.Model }

type silentEngine struct{ model.Engine }

func (m silent) Load(stage int) (model.Engine, error) {
	engine, err := m.Model.Load(stage)
	return silentEngine{engine}, err
}

func (e silentEngine) NewState(model.Sampling) model.State {
	return e.Engine.NewState(model.Sampling{})
}

func TestMissingLogprobsFailTheReply(t *testing.T) {
	c := newCluster(t)
	c.model = silent{c.model}
	c.start(1).front().post(ask(`"logprobs":1`)).wantError(http.StatusInternalServerError, "generation_failed")
}
