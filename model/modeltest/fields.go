package modeltest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"fernhollow.example/baton/model"
)

// replyTokens is the length of the replies that are parsed.
const replyTokens = 32

// samplingExamples may go with any tokens, so one generation has them through every schedule.
var samplingExamples = map[string]json.RawMessage{
	"logprobs": []byte(`true`), "top_logprobs": []byte(`2`), "logit_bias": []byte(`{"0":-1}`), "min_p": []byte(`0.05`),
	"frequency_penalty": []byte(`0.5`), "presence_penalty": []byte(`0.5`), "repetition_penalty": []byte(`1.2`),
}

// chatExamples are each tried in a chat. A model may refuse any but the first two, since it chooses its values.
var chatExamples = []struct{ name, value string }{
	{},
	{"tools", `[{"type":"function","function":{"name":"add","description":"Adds.",` +
		`"parameters":{"type":"object","properties":{"n":{"type":"integer"}},"required":["n"]}}}]`},
	{"response_format", `{"type":"json_object"}`},
	{"reasoning_effort", `"low"`},
	{"chat_template_kwargs", `{"enable_thinking":true}`},
}

// chooseSamplings adds a generation with fields, if the model declares any that can be made up.
func (c *checker) chooseSamplings() error {
	c.samplings = plainSamplings
	members := maps.Clone(samplingExamples)
	maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool {
		return !slices.Contains(c.spec.Fields, name) || slices.Contains(c.spec.StateFields, name)
	})
	if members["logprobs"] == nil {
		delete(members, "top_logprobs")
	}
	fields, err := model.NewFields(members)
	if err != nil || fields == "" {
		return err
	}
	sampling := model.Sampling{Temperature: 1, Seed: 9, Fields: fields}
	if c.spec.Inexact {
		sampling.Temperature = 0 // or it could not be compared
	}
	c.samplings = append(slices.Clip(plainSamplings), sampling)
	if interpreter, ok := c.model.(model.Interpreter); ok {
		err = interpreter.CheckFields(fields)
	}
	if err != nil {
		return fmt.Errorf("the model declares the fields of %s, and refuses them: %w", fields, err)
	}
	return nil
}

// chooseChatFields takes each example that the model accepts beside those before it.
func (c *checker) chooseChatFields() {
	interpreter, interprets := c.model.(model.Interpreter)
	members := map[string]json.RawMessage{}
	for _, example := range chatExamples {
		if !interprets || !slices.Contains(c.spec.Fields, example.name) || slices.Contains(c.spec.StateFields, example.name) {
			continue
		}
		members[example.name] = []byte(example.value)
		if fields, err := model.NewFields(members); err == nil && interpreter.CheckFields(fields) == nil {
			c.chatFields = fields
		} else {
			delete(members, example.name)
		}
	}
}

// wantAfterPrompt is the plain run, as it should be with a longer prompt. Only the last stage of the
// generation with fields may differ, because a penalty counts the tokens of the reply.
func (c checker) wantAfterPrompt(length int) (trace, error) {
	plain := len(plainSamplings)
	if len(c.samplings) == plain {
		return c.want, nil
	}
	prompted, err := c.run(schedule{chunk: 1, prompt: length, firstToken: length - 1})
	if err != nil {
		return nil, err
	}
	want := slices.Clone(c.want)
	for i := c.spec.Stages; i < len(want); i++ { // the tokens and the notes
		want[i] = slices.Concat(want[i][:plain], prompted[i][plain:])
	}
	return want, nil
}

// checkLogprobs demands the note that a generation has asked for.
func (c checker) checkLogprobs(fields model.Fields, token model.Token, note string) error {
	var asked struct {
		Logprobs bool
		Top      int `json:"top_logprobs"`
	}
	if err := fields.Decode(&asked); err != nil || !asked.Logprobs {
		return err
	}
	all, err := c.spec.Logprobs(token, note)
	switch {
	case err != nil:
		return err
	case len(all) > 1+asked.Top || asked.Top > 0 && len(all) == 1:
		return fmt.Errorf("a note has %d of the likeliest tokens, and top_logprobs is %d", len(all)-1, asked.Top)
	case slices.ContainsFunc(all, func(l model.Logprob) bool { return l.Value > 0.001 }):
		return fmt.Errorf("the log-probabilities %v are not all 0 or less", all)
	case !slices.IsSortedFunc(all[1:], func(a, b model.Logprob) int { return cmp.Compare(b.Value, a.Value) }):
		return fmt.Errorf("the likeliest tokens %v are out of order", all[1:])
	}
	return nil
}

// checkChats tries what an interpreter makes of each field.
func (c checker) checkChats() error {
	interpreter, interprets := c.model.(model.Interpreter)
	for i, example := range chatExamples {
		var fields model.Fields
		switch declared := slices.Contains(c.spec.Fields, example.name); {
		case declared && !interprets:
			return fmt.Errorf("the model declares %s, which needs a model.Interpreter", example.name)
		case declared:
			fields, _ = model.NewFields(map[string]json.RawMessage{example.name: []byte(example.value)}) // the examples are JSON
		case i > 0 || !interprets:
			continue
		}
		var err error
		if fields != "" {
			err = interpreter.CheckFields(fields)
		}
		switch {
		case err == nil:
			err = c.checkChat(interpreter, fields, example.name == "tools")
		case i > 1:
			err = nil
		}
		if err != nil {
			return fmt.Errorf("a chat with the fields %s: %w", cmp.Or(fields, "{}"), err)
		}
	}
	return nil
}

func (c checker) checkChat(interpreter model.Interpreter, fields model.Fields, hasTools bool) error {
	question := []model.ChatMessage{{Message: model.Message{Role: "user", Content: "Hi"}}}
	prompt, err := c.encodeTwice(request(question, fields))
	if err == nil && hasTools {
		err = c.checkPastCalls(fields, question)
	}
	if err != nil {
		return err
	}
	parser, err := interpreter.NewParser(prompt, fields)
	switch {
	case err != nil:
		return err
	case parser == nil && hasTools:
		return errors.New("there is no parser, so no tool could be called")
	case parser == nil:
		return nil
	}
	parser.Close()
	count := min(replyTokens, c.spec.MaxPositions/2)
	reply, err := model.Run(c.model, prompt[max(len(prompt)+count-c.spec.MaxPositions, 0):], count, model.Sampling{Fields: fields})
	if err != nil {
		return err
	}
	return c.checkParser(prompt, fields, reply)
}

func request(messages []model.ChatMessage, fields model.Fields) encoder {
	return func(m model.Model) ([]model.Token, error) {
		return m.(model.Interpreter).EncodeRequest(messages, fields)
	}
}

// checkPastCalls demands that a call's arguments and its result both reach the prompt.
func (c checker) checkPastCalls(fields model.Fields, question []model.ChatMessage) error {
	var prompts [][]model.Token
	for _, past := range [][2]string{{`{"n":1}`, "2"}, {`{"n":2345}`, "2"}, {`{"n":1}`, "6789"}} {
		history := append(slices.Clip(question),
			model.ChatMessage{Message: model.Message{Role: "assistant"}, ToolCalls: []model.ToolCall{{ID: "call_1", Name: "add", Arguments: past[0]}}},
			model.ChatMessage{Message: model.Message{Role: "tool", Content: past[1]}, ToolCallID: "call_1"})
		prompt, err := c.encodeTwice(request(history, fields))
		if err != nil {
			return fmt.Errorf("a past call: %w", err)
		}
		if len(prompts) > 0 && slices.Equal(prompt, prompts[0]) {
			return errors.New("a past call, or its result, does not reach the prompt")
		}
		prompts = append(prompts, prompt)
	}
	return nil
}

// checkParser demands the same deltas one token at a time, and all at once in the second engine, as after a resume.
func (c checker) checkParser(prompt []model.Token, fields model.Fields, reply []model.Token) error {
	singly, err := parse(c.model, prompt, fields, reply, 1)
	if err != nil {
		return err
	}
	together, err := parse(c.peer, prompt, fields, reply, replyTokens)
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(singly, together) {
		return fmt.Errorf("the parser gave %v, and for the same tokens at once %v", singly, together)
	}
	called := false
	for _, delta := range slices.Concat(singly...) {
		called = called || delta.Kind == model.DeltaCall
		if delta.Kind > model.DeltaEnd || delta.Kind == model.DeltaArguments && !called || delta.Kind == model.DeltaCall && delta.Text == "" {
			return fmt.Errorf("the parser gave the delta %+v, which is of no kind, or of no named call", delta)
		}
	}
	return nil
}

// parse returns the deltas of each token, and then of the flush.
func parse(m model.Model, prompt []model.Token, fields model.Fields, reply []model.Token, atOnce int) (all [][]model.Delta, err error) {
	parser, err := m.(model.Interpreter).NewParser(prompt, fields)
	if err != nil || parser == nil {
		return nil, cmp.Or(err, errors.New("the same request has a parser only sometimes"))
	}
	defer parser.Close()
	for tokens := range slices.Chunk(reply, atOnce) {
		deltas, err := parser.Parse(tokens)
		if err != nil {
			return nil, err
		}
		if len(deltas) != len(tokens) {
			return nil, fmt.Errorf("the parser answered for %d of %d tokens", len(deltas), len(tokens))
		}
		for _, some := range deltas {
			all = append(all, slices.Concat(some))
		}
	}
	held, err := parser.Flush()
	return append(all, slices.Concat(held)), err
}
