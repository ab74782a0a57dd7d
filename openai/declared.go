package openai

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strconv"

	"fernhollow.example/baton/internal/http/jsonobject"
	"fernhollow.example/baton/model"
)

// This file reads the fields that change an answer and that baton leaves to the model. It checks the
// shapes that the API defines, so that no model has to. What they mean is the model's business.

const maxTopLogprobs = 20

// modelField is refused unless the model declares it, or it is null or has a neutral value.
type modelField struct {
	name    string
	neutral []string
	// told means that a model that declares it gets the neutral values too, since its default may be another.
	told     bool
	chatOnly bool
	check    func(f *fields, name string, spec *model.Spec)
}

var modelFields = []modelField{
	{name: "tools", neutral: []string{"[]"}, chatOnly: true, check: checkTools},
	{name: "tool_choice", neutral: []string{`"auto"`}, chatOnly: true},
	{name: "parallel_tool_calls", neutral: []string{"true"}, chatOnly: true, check: checkBoolean},
	{name: "response_format", neutral: []string{`{"type":"text"}`}, chatOnly: true, check: checkFormat},
	{name: "reasoning_effort", neutral: []string{`"none"`}, told: true, chatOnly: true, check: checkString},
	{name: "chat_template_kwargs", neutral: []string{"{}"}, chatOnly: true, check: checkObject},
	{name: "logprobs", neutral: []string{"false"}, check: checkBoolean},
	{name: "top_logprobs", neutral: []string{"0"}},
	{name: "logit_bias", neutral: []string{"{}"}, check: checkBias},
	{name: "frequency_penalty", neutral: []string{"0"}, check: between(-2, 2)},
	{name: "presence_penalty", neutral: []string{"0"}, check: between(-2, 2)},
	{name: "repetition_penalty", neutral: []string{"1"}, check: between(0.01, 100)},
	{name: "min_p", neutral: []string{"0"}, check: between(0, 1)},
	{name: "typical_p", neutral: []string{"1"}, check: between(0, 1)},
	{name: "verbosity", neutral: []string{`"medium"`}, check: checkString},
	{name: "best_of", neutral: []string{"1"}},
	{name: "echo", neutral: []string{"false"}},
	{name: "suffix", neutral: []string{`""`}},
	{name: "length_penalty", neutral: []string{"1"}},
	{name: "use_beam_search", neutral: []string{"false"}},
	{name: "functions", neutral: []string{"[]"}},
	{name: "function_call", neutral: []string{`"none"`, `"auto"`}},
	{name: "modalities", neutral: []string{`["text"]`}},
	{name: "stop_token_ids", neutral: []string{"[]"}},
	{name: "include_stop_str_in_output", neutral: []string{"false"}},
	{name: "bad_words", neutral: []string{"[]"}},
	{name: "add_generation_prompt", neutral: []string{"true"}, chatOnly: true},
	{name: "continue_final_message", neutral: []string{"false"}, chatOnly: true},
	{name: "skip_special_tokens", neutral: []string{"true"}},
	{name: "spaces_between_special_tokens", neutral: []string{"true"}},
	{name: "include_reasoning", neutral: []string{"true"}},
	{name: "top_a", neutral: []string{"0"}},
	{name: "prompt_logprobs"}, {name: "audio"}, {name: "moderation"}, {name: "web_search_options"}, {name: "reasoning"},
	{name: "allowed_token_ids"}, {name: "truncate_prompt_tokens"}, {name: "structured_outputs"}, {name: "chat_template"},
	{name: "documents"}, {name: "system"}, {name: "instructions"}, {name: "max_length"}, {name: "num_predict"}, {name: "n_predict"},
}

// readFields takes the model's fields out of a request.
func (r *request) readFields(f *fields, spec *model.Spec, tokenizer model.Tokenizer) {
	_, interprets := tokenizer.(model.Interpreter)
	if !r.chat {
		renameLogprobs(f)
	}
	dropIdleToolOptions(f)
	var taken map[string]json.RawMessage
	keep := func(name string, raw json.RawMessage) {
		if taken == nil {
			taken = map[string]json.RawMessage{}
		}
		taken[name] = jsonobject.Shrink(raw)
	}
	for i := range modelFields {
		field := &modelFields[i]
		raw := f.take(field.name)
		if raw == nil {
			continue
		}
		declared := slices.Contains(spec.Fields, field.name) && (interprets || !field.chatOnly)
		switch neutral := slices.Contains(field.neutral, canonical(raw)); {
		case neutral && (!declared || !field.told || !r.chat):
		case !declared:
			f.fail(badField(field.name, "unsupported_parameter", "is not supported; leave it out or send %s", append(slices.Clip(field.neutral), "null")[0]))
		case field.chatOnly && !r.chat:
			f.fail(badField(field.name, "unsupported_parameter", "belongs to /v1/chat/completions"))
		default:
			keep(field.name, raw)
		}
	}
	for _, name := range spec.Fields {
		if raw := f.take(name); raw != nil {
			keep(name, raw)
		}
	}
	if taken == nil || f.err != nil {
		return
	}
	f.fail(r.checkFields(f, taken, spec))
	r.unchecked = longest(taken)
	if f.err == nil && (f.members[packedField] == nil || string(f.members[packedField]) == "null" || r.onlyCounts) {
		f.fail(r.showFields(spec, tokenizer))
	}
}

// showFields has the model check the fields, unless it has done so.
func (r *request) showFields(spec *model.Spec, tokenizer model.Tokenizer) error {
	interpreter, interprets := tokenizer.(model.Interpreter)
	blamed := r.unchecked
	if r.unchecked = ""; blamed == "" || !interprets {
		return nil
	}
	return refusalOf(interpreter.CheckFields(r.Sampling.Fields), blamed, spec)
}

// checkFields looks at their size first, since all else can cost far more.
func (r *request) checkFields(f *fields, taken map[string]json.RawMessage, spec *model.Spec) error {
	size := 0
	for _, raw := range taken {
		size += len(raw)
	}
	if size > model.MaxFieldsBytes {
		return tooLong(taken, size)
	}
	done, err := f.awaitTurn()
	if err != nil {
		return err
	}
	defer done()
	for i := range modelFields {
		if raw := taken[modelFields[i].name]; raw != nil && err == nil {
			err = modelFields[i].checkShape(raw, spec)
		}
	}
	if err := cmp.Or(err, checkToolChoice(taken["tool_choice"], taken["tools"]), r.readLogprobs(taken)); err != nil {
		return err
	}
	return r.setFields(taken)
}

func (field *modelField) checkShape(raw json.RawMessage, spec *model.Spec) error {
	alone := fields{members: map[string]json.RawMessage{field.name: raw}}
	if field.check != nil {
		field.check(&alone, field.name, spec)
	}
	return alone.err
}

func (r *request) setFields(taken map[string]json.RawMessage) (err error) {
	r.Sampling.Fields, err = model.NewFields(taken)
	if err != nil {
		return badField(longest(taken), "invalid_value", "cannot be passed to the model: %.200s", err.Error())
	}
	if size := len(r.Sampling.Fields); size > model.MaxFieldsBytes {
		return tooLong(taken, size)
	}
	return nil
}

func tooLong(taken map[string]json.RawMessage, size int) error {
	return badField(longest(taken), "invalid_value", "is too long: the model's fields take %d bytes, and the limit is %d", size, model.MaxFieldsBytes)
}

// longest names the field to blame when no other is known.
func longest(taken map[string]json.RawMessage) (found string) {
	for name, raw := range taken {
		if more := len(raw) - len(taken[found]); more > 0 || more == 0 && name < found {
			found = name
		}
	}
	return found
}

// renameLogprobs spells a completion's "logprobs": N as a chat would, so that a model knows one form.
func renameLogprobs(f *fields) {
	if raw := f.members["logprobs"]; raw == nil || string(raw) == "null" || string(raw) == "false" {
		return
	}
	count := f.integer("logprobs", 0)
	if count > maxTopLogprobs {
		f.fail(badField("logprobs", "invalid_value", "must be at most %d, not %d", maxTopLogprobs, count))
	}
	f.members["logprobs"], f.members["top_logprobs"] = json.RawMessage("true"), json.RawMessage(strconv.Itoa(count))
}

func (r *request) readLogprobs(taken map[string]json.RawMessage) error {
	f := fields{members: map[string]json.RawMessage{"top_logprobs": taken["top_logprobs"]}}
	r.logprobs, r.topLogprobs = taken["logprobs"] != nil, f.integer("top_logprobs", 0)
	switch {
	case r.topLogprobs > maxTopLogprobs:
		return badField("top_logprobs", "invalid_value", "must be at most %d, not %d", maxTopLogprobs, r.topLogprobs)
	case r.topLogprobs > 0 && !r.logprobs:
		return badField("top_logprobs", "invalid_value", "needs logprobs to be true")
	}
	return f.err
}

func between(low, high float64) func(*fields, string, *model.Spec) {
	return func(f *fields, name string, _ *model.Spec) { f.number(name, low, low, high) }
}

func checkBoolean(f *fields, name string, _ *model.Spec) { f.boolean(name) }
func checkString(f *fields, name string, _ *model.Spec)  { f.decode(name, "a string", new(string)) }
func checkObject(f *fields, name string, _ *model.Spec)  { f.decode(name, "an object", new(struct{})) }

func checkBias(f *fields, name string, spec *model.Spec) {
	var biases map[model.Token]json.RawMessage
	f.decode(name, "an object of token ids and numbers", &biases)
	for token, raw := range biases {
		if bias, ok := ordinaryNumber(raw); !ok || int(token) >= spec.Vocabulary || bias < -100 || bias > 100 {
			f.fail(badField(name, "invalid_value",
				"must give token ids from 0 to %d a bias from -100 to 100, with no exponent of over two digits", spec.Vocabulary-1))
			return
		}
	}
}

// ordinaryNumber reads a number whose exponent has at most two digits. Others can take a thousand times as long.
func ordinaryNumber(raw json.RawMessage) (number float64, ok bool) {
	if at := bytes.IndexAny(raw, "eE"); at >= 0 && len(bytes.TrimLeft(raw[at+1:], "+-0")) > 2 {
		return 0, false
	}
	number, err := strconv.ParseFloat(string(raw), 64)
	return number, err == nil
}

func checkFormat(f *fields, name string, _ *model.Spec) {
	var format struct {
		Type   string
		Schema *struct{ Schema *struct{} } `json:"json_schema"`
	}
	const want = `an object whose type is "text", "json_object", or "json_schema" with a json_schema`
	known := f.decode(name, want, &format) && (format.Type == "text" || format.Type == "json_object" || format.Type == "json_schema" && format.Schema != nil)
	if !known {
		f.fail(badField(name, "invalid_value", "must be %s", want))
	}
}
