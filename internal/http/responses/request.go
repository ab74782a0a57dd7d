// Package responses translates stateless requests of OpenAI's Responses API into streamed chats
// (request.go, input.go), and a chat's chunks into the Responses API's events (reply.go).
//
// It does no I/O and reads no clock. So a gateway and the proxy give the same bytes, and a
// response survives whatever a chat survives.
package responses

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"fernhollow.example/baton/internal/http/jsonobject"
	"fernhollow.example/baton/model"
)

// Path is where such requests are posted.
const Path = "/v1/responses"

// mostBytes has the fields that are kept until the reply ends, to be repeated in it, and those that are
// taken apart. Their sizes are without white space.
var mostBytes = map[string]int{
	"tools": model.MaxFieldsBytes, "text": model.MaxFieldsBytes, "tool_choice": 4 << 10, "reasoning": 4 << 10,
	"temperature": 64, "top_p": 64, "max_output_tokens": 64, "parallel_tool_calls": 64,
}

// mostMetadata is in characters, as OpenAI's limits are, and is more than they allow.
const mostMetadata = 16 << 10

const stateless = "is not supported, because nothing is stored; send the whole conversation in input"

// FieldError says what is wrong with one field of a request.
type FieldError struct{ Field, Code, Complaint string }

func (e *FieldError) Error() string { return e.Field + " " + e.Complaint }

func unsupported(field, complaint string) error {
	return &FieldError{field, "unsupported_parameter", complaint}
}

func mustBe(field, want string) error { return &FieldError{field, "invalid_type", "must be " + want} }

// object is a JSON object whose values are as they were spelt.
type object = map[string]json.RawMessage

var (
	// sameInChat are passed on, and checked as a chat's are.
	sameInChat = []string{
		"model", "temperature", "top_p", "top_k", "min_p", "seed", "stop", "ignore_eos", "frequency_penalty", "presence_penalty",
		"repetition_penalty", "logit_bias", "parallel_tool_calls", "chat_template_kwargs", "cache_salt",
		"user", "safety_identifier", "prompt_cache_key", "service_tier",
	}
	ignored = []string{"store", "prompt_cache_retention", "prompt_cache_options", "stream_options"}
	// neutral has the only value that some fields may have.
	neutral = map[string]string{"background": "false", "truncation": `"disabled"`, "top_logprobs": "0"}
	// renamed gives the fields of a chat their names here.
	renamed = map[string]string{
		"messages": "input", "max_completion_tokens": "max_output_tokens", "response_format": "text.format",
		"verbosity": "text.verbosity", "reasoning_effort": "reasoning.effort",
	}
)

// FieldName returns the name here of a field that an error about the chat has named.
func FieldName(inChat string) string {
	name, _, _ := strings.Cut(inChat, "[")
	return cmp.Or(renamed[name], inChat)
}

// translation is a request on its way to being a chat.
type translation struct {
	chat  object
	reply *Reply
}

// Translate returns the members of a streamed chat that asks the same as a request's members, and
// the reply to give its chunks to. Any error is a [*FieldError].
func Translate(members map[string]json.RawMessage) (map[string]json.RawMessage, *Reply, error) {
	t := translation{
		chat: object{"stream": encode(true), "stream_options": json.RawMessage(`{"include_usage":true}`)},
		reply: &Reply{response: response{
			Object: "response", Tools: json.RawMessage("[]"), ToolChoice: encode("auto"), Parallel: encode(true), Metadata: json.RawMessage("{}"),
		}},
	}
	if err := eachMember(members, t.take); err != nil {
		return nil, nil, err
	}
	messages, err := readInput(t.reply.response.Instructions, members["input"])
	if err != nil {
		return nil, nil, err
	}
	t.chat["messages"] = encode(messages)
	echo := &t.reply.response
	echo.Temperature, echo.TopP, echo.MaxTokens = t.chat["temperature"], t.chat["top_p"], t.chat["max_completion_tokens"]
	if raw := t.chat["parallel_tool_calls"]; raw != nil {
		echo.Parallel = raw
	}
	t.reply.size = len(members["instructions"]) + len(echo.Tools) + len(echo.ToolChoice) + len(echo.Metadata)
	return t.chat, t.reply, nil
}

// eachMember skips nulls, and goes by name so that one request always gets the same complaint.
func eachMember(members object, take func(name string, raw json.RawMessage) error) error {
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if string(members[name]) == "null" {
			continue
		}
		if err := take(name, members[name]); err != nil {
			return err
		}
	}
	return nil
}

// eachNested is [eachMember] for a field that is an object. Its members are named in full.
func (t *translation) eachNested(field string, raw json.RawMessage) error {
	var members object
	if err := decode(field, "an object", raw, &members); err != nil {
		return err
	}
	return eachMember(members, func(name string, raw json.RawMessage) error { return t.takeNested(field+"."+name, raw) })
}

func (t *translation) take(name string, raw json.RawMessage) error {
	if most, bounded := mostBytes[name]; bounded {
		if raw = slices.Clone(jsonobject.Shrink(raw)); len(raw) > most {
			return &FieldError{name, "invalid_value", fmt.Sprintf("is too long: it takes %d bytes, and the limit is %d", len(raw), most)}
		}
	}
	switch name {
	case "input": // read last, since it follows the instructions
	case "instructions":
		return decode(name, "a string", raw, &t.reply.response.Instructions)
	case "stream":
		return decode(name, "true or false", raw, &t.reply.Stream)
	case "max_output_tokens":
		t.chat["max_completion_tokens"] = raw
	case "text", "reasoning":
		return t.eachNested(name, raw)
	case "tools":
		return t.takeTools(raw)
	case "tool_choice":
		return t.takeToolChoice(raw)
	case "include":
		return checkInclude(raw)
	case "metadata":
		return t.takeMetadata(jsonobject.Shrink(raw))
	case "previous_response_id", "conversation", "prompt":
		return unsupported(name, stateless)
	default:
		return t.takeOther(name, raw)
	}
	return nil
}

func (t *translation) takeMetadata(raw json.RawMessage) error {
	if raw[0] != '{' {
		return mustBe("metadata", "an object")
	}
	if count := countCharacters(raw); count > mostMetadata {
		return &FieldError{"metadata", "invalid_value", fmt.Sprintf("is too long: it has %d characters, and the limit is %d", count, mostMetadata)}
	}
	t.reply.response.Metadata = slices.Clone(raw)
	return nil
}

// countCharacters counts an escape in valid JSON as the one character that it stands for.
func countCharacters(raw json.RawMessage) (count int) {
	for ; len(raw) > 0; count++ {
		_, size := utf8.DecodeRune(raw)
		if bytes.HasPrefix(raw, []byte(`\u`)) {
			size = len(`\u0000`)
		} else if raw[0] == '\\' {
			size = len(`\n`)
		}
		raw = raw[size:]
	}
	return count
}

func (t *translation) takeOther(name string, raw json.RawMessage) error {
	switch {
	case slices.Contains(sameInChat, name):
		t.chat[name] = raw
	case !slices.Contains(ignored, name) && neutral[name] != string(raw):
		return unknown(name)
	}
	return nil
}

func unknown(name string) error {
	return unsupported(fmt.Sprintf("%.64s", name), "is not supported; leave it out or send "+cmp.Or(neutral[name], "null"))
}

func (t *translation) takeNested(name string, raw json.RawMessage) error {
	switch name {
	case "text.format":
		return t.takeFormat(raw)
	case "text.verbosity":
		t.chat["verbosity"] = raw
	case "reasoning.effort":
		t.chat["reasoning_effort"] = raw
	case "reasoning.summary", "reasoning.generate_summary": // the summary is always the whole reasoning
	default:
		return unknown(name)
	}
	return nil
}

func (t *translation) takeFormat(raw json.RawMessage) error {
	var format object
	if err := decode("text.format", "an object", raw, &format); err != nil {
		return err
	}
	t.chat["response_format"] = raw
	if typeOf(format) == "json_schema" {
		t.chat["response_format"] = nest("json_schema", raw)
	}
	return nil
}

func (t *translation) takeTools(raw json.RawMessage) error {
	tools := []json.RawMessage{}
	err := eachItem("tools", raw, func(name string, item json.RawMessage) error {
		var tool object
		if err := decode(name, "an object", item, &tool); err != nil {
			return err
		}
		if kind := typeOf(tool); kind != "function" {
			return unsupported(name, fmt.Sprintf(`has type %.40q; only "function" is supported`, kind))
		}
		if textOf(tool["name"]) == "" {
			return mustBe(name+".name", "a function's name")
		}
		tools = append(tools, nest("function", item))
		return nil
	})
	t.chat["tools"], t.reply.response.Tools = encode(tools), raw
	return err
}

func (t *translation) takeToolChoice(raw json.RawMessage) error {
	t.chat["tool_choice"], t.reply.response.ToolChoice = raw, raw
	if slices.Contains([]string{"none", "auto", "required"}, textOf(raw)) {
		return nil
	}
	var choice object
	if json.Unmarshal(raw, &choice) != nil || typeOf(choice) != "function" || textOf(choice["name"]) == "" {
		return unsupported("tool_choice", `must be "none", "auto", "required", or like {"type": "function", "name": "..."}`)
	}
	t.chat["tool_choice"] = nest("function", raw)
	return nil
}

// checkInclude lets a client ask for encrypted reasoning, which it does not need: it gets the text.
func checkInclude(raw json.RawMessage) error {
	return eachItem("include", raw, func(name, extra string) error {
		if extra != "reasoning.encrypted_content" {
			return unsupported(name, fmt.Sprintf("is %.60q, which is not supported", extra))
		}
		return nil
	})
}
