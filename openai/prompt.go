package openai

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"fernhollow.example/baton/model"
)

var roles = []string{"system", "developer", "user", "assistant", "tool", "function"}

// readPrompt returns the tokens of a completion's prompt or a chat's messages.
func (r *request) readPrompt(f *fields, spec model.Spec, tokenizer model.Tokenizer) []model.Token {
	name, other, otherPath := "prompt", "messages", "/v1/chat/completions"
	if r.chat {
		name, other, otherPath = other, name, "/v1/completions"
	}
	raw, packed := f.take(name), f.take(packedField)
	if f.take(other) != nil {
		f.fail(badField(other, "unsupported_parameter", "belongs to %s; this path takes %s", otherPath, name))
	}
	var tokens []model.Token
	var err error
	switch {
	case f.err != nil:
		return nil // spare the tokenizer
	case packed != nil && raw != nil:
		err = badField(packedField, "invalid_value", "takes the place of %s", name)
	case packed != nil:
		r.packed = true
		tokens, err = r.unpackPrompt(packed, &spec)
	case raw == nil:
		err = badField(name, "missing_required_parameter", "is required")
	case r.chat:
		tokens, err = r.parseChat(raw, &spec, tokenizer)
	default:
		tokens, err = parsePrompt(raw, spec, tokenizer)
	}
	switch {
	case err != nil:
		f.fail(err)
	case r.onlyCounts:
	case len(tokens) == 0:
		f.fail(badField(name, "invalid_value", "is empty"))
	case len(tokens) >= spec.MaxPositions:
		f.fail(badField(name, "context_length_exceeded", "has %d tokens, which leaves no room for a reply within the limit of %d positions",
			len(tokens), spec.MaxPositions))
	}
	return tokens
}

func parsePrompt(raw json.RawMessage, spec model.Spec, tokenizer model.Tokenizer) ([]model.Token, error) {
	// Some libraries wrap a lone prompt as a batch of one.
	if raw[0] == '[' && bytes.ContainsAny(bytes.TrimSpace(raw[1:])[:1], `["`) {
		var batch [2]json.RawMessage
		if json.Unmarshal(raw, &batch) != nil || batch[1] != nil {
			return nil, badField("prompt", "unsupported_parameter", "is a batch, which is not supported; send one request for each prompt")
		}
		raw = batch[0]
	}
	if raw[0] == '[' {
		return parseTokens("prompt", raw, spec)
	}
	var text string
	if json.Unmarshal(raw, &text) != nil {
		return nil, mustBe("prompt", "a string or an array of token ids", raw)
	}
	tokens, err := model.Encode(tokenizer, text)
	return tokens, refusalOf(err, "prompt", &spec)
}

// refusalOf blames the field that an error begins with, or else the given one, unless the tokenizer itself has failed.
func refusalOf(err error, field string, spec *model.Spec) error {
	if err == nil || tokenizerFailed(err) {
		return err
	}
	if name, reason, _ := strings.Cut(err.Error(), ":"); slices.Contains(spec.Fields, name) {
		return badField(name, "invalid_value", "was refused by the model:%.500s", reason)
	}
	return badField(field, "invalid_value", "was refused by the tokenizer: %.500s", err.Error())
}

func (r *request) parseChat(raw json.RawMessage, spec *model.Spec, tokenizer model.Tokenizer) ([]model.Token, error) {
	if raw[0] != '[' {
		return nil, mustBe("messages", "an array", raw)
	}
	_, interprets := tokenizer.(model.Interpreter)
	takesCalls := interprets && slices.Contains(spec.Fields, "tools")
	var messages []model.ChatMessage
	for items := arrayItems(raw); items.More(); {
		message, err := r.parseMessage(fmt.Sprintf("messages[%d]", len(messages)), items, takesCalls)
		if err != nil {
			return nil, err
		}
		messages = append(messages, message)
	}
	if len(messages) == 0 {
		return nil, nil
	}
	tokens, err := model.EncodeRequest(tokenizer, messages, r.Sampling.Fields)
	return tokens, refusalOf(err, "messages", spec)
}

func (r *request) parseMessage(name string, items *json.Decoder, takesCalls bool) (parsed model.ChatMessage, err error) {
	var message struct {
		Role, Name       string
		Content          json.RawMessage
		Reasoning        lenientString
		ReasoningContent lenientString    `json:"reasoning_content"`
		ToolCallID       lenientString    `json:"tool_call_id"`
		ToolCalls        *json.RawMessage `json:"tool_calls"`
		FunctionCall     *struct{}        `json:"function_call"`
		foreignParts
	}
	switch {
	case items.Decode(&message) != nil:
		return parsed, badField(name, "invalid_type", "must be an object with a string role, a content, and perhaps a string name")
	case message.asks() != "":
		return parsed, badField(name+"."+message.asks(), "unsupported_parameter", "is not supported")
	case !slices.Contains(roles, message.Role):
		return parsed, badField(name+".role", "invalid_value", "must be one of %s, not %.40q", strings.Join(roles, ", "), message.Role)
	case message.FunctionCall != nil:
		return parsed, badField(name+".function_call", "unsupported_parameter", "is not supported")
	case message.ToolCalls == nil || canonical(*message.ToolCalls) == "[]":
	case !takesCalls:
		return parsed, badField(name+".tool_calls", "unsupported_parameter", "is not supported by this model")
	case message.Role != "assistant":
		return parsed, badField(name+".tool_calls", "invalid_value", "belongs to a message from the assistant")
	default:
		parsed.ToolCalls, err = parseCalls(name+".tool_calls", *message.ToolCalls)
	}
	r.hasNames = r.hasNames || message.Name != ""
	parsed.Role, parsed.ToolCallID = message.Role, string(message.ToolCallID)
	parsed.Reasoning = string(cmp.Or(message.ReasoningContent, message.Reasoning))
	switch {
	case err != nil:
	case message.Content != nil:
		parsed.Content, err = parseContent(name+".content", message.Content, message.Role == "assistant")
	case len(parsed.ToolCalls) == 0:
		err = badField(name+".content", "missing_required_parameter", "is required")
	}
	return parsed, err
}

// foreignParts are the members of a message that change the prompt at other servers. The rest are ignored,
// since clients send a reply back with all that a server put in it.
type foreignParts struct{ Prefix, Partial, Images, Audio json.RawMessage }

// asks returns the name of one that asks for something, or "".
func (p *foreignParts) asks() string {
	for i, raw := range []json.RawMessage{p.Prefix, p.Partial, p.Images, p.Audio} {
		if raw != nil && !slices.Contains([]string{"null", "false", "[]"}, canonical(raw)) {
			return []string{"prefix", "partial", "images", "audio"}[i]
		}
	}
	return ""
}

// lenientString is empty for a value of another type. Clients send back whatever another server gave them.
type lenientString string

func (s *lenientString) UnmarshalJSON(value []byte) error {
	_ = json.Unmarshal(value, (*string)(s))
	return nil
}

func parseContent(name string, raw json.RawMessage, nullable bool) (string, error) {
	if raw[0] != '[' {
		var text string
		if json.Unmarshal(raw, &text) != nil || raw[0] == 'n' && !nullable {
			return "", mustBe(name, "a string or an array of text parts", raw)
		}
		return text, nil
	}
	var text strings.Builder
	for i, items := 0, arrayItems(raw); items.More(); i++ {
		var part struct {
			Type string
			Text *string
		}
		if items.Decode(&part) != nil || part.Type != "text" || part.Text == nil {
			return "", badField(fmt.Sprintf("%s[%d]", name, i), "unsupported_parameter",
				`has type %.40q; only parts like {"type": "text", "text": "..."} are supported`, part.Type)
		}
		text.WriteString(*part.Text)
	}
	return text.String(), nil
}

// arrayItems walks a valid JSON array, so that a million bad items cost no more than the first.
func arrayItems(raw json.RawMessage) *json.Decoder {
	items := json.NewDecoder(bytes.NewReader(raw))
	_, _ = items.Token() // the opening bracket
	return items
}
