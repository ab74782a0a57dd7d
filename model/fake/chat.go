package fake

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/internal/bytetext"
)

const (
	answerTokens = 16
	mostCalls    = 2
	// resultEnd follows a tool's result in a chat with tools, so that the parser knows not to call again.
	resultEnd = " (end of result)"
)

var effortTokens = map[string]int{"": 0, "none": 0, "minimal": 2, "low": 4, "medium": 8, "high": 16, "xhigh": 32}

// CheckFields implements [model.Interpreter].
func (*Model) CheckFields(fields model.Fields) error {
	_, err := newScript(fields, false)
	return err
}

// EncodeRequest is EncodeChat with a line for the tools and template arguments, and past calls spelt out.
func (*Model) EncodeRequest(messages []model.ChatMessage, fields model.Fields) ([]model.Token, error) {
	var plain []model.Message
	if shown := fields.Only([]string{"tools", "chat_template_kwargs"}); shown != "" {
		plain = append(plain, model.Message{Role: "system", Content: string(shown)})
	}
	hasTools := fields.Only([]string{"tools"}) != ""
	for _, message := range messages {
		var more strings.Builder
		for _, call := range message.ToolCalls {
			fmt.Fprintf(&more, " %s(%s)", call.Name, call.Arguments)
		}
		if hasTools && message.Role == "tool" {
			more.WriteString(resultEnd)
		}
		plain = append(plain, model.Message{Role: message.Role, Content: message.Content + more.String()})
	}
	return bytetext.EncodeChat(plain), nil
}

// NewParser implements [model.Interpreter].
func (*Model) NewParser(prompt []model.Token, fields model.Fields) (model.Parser, error) {
	if fields == "" {
		return nil, nil
	}
	ending := bytetext.Encode(resultEnd + "\nassistant:")
	s, err := newScript(fields, slices.Equal(prompt[max(len(prompt)-len(ending), 0):], ending))
	if err != nil || s == nil {
		return nil, err
	}
	return s, nil
}

// script is a reply's form: a slot for each token, which says what the token stands for.
type script struct {
	slots []slot
	kind  model.DeltaKind // of the slots that are being added
	bytes int             // the most that its documents spell
}

type slot struct {
	kind  model.DeltaKind
	spell func(model.Token) string
}

// newScript returns nil for plain text. hasResult says that the chat ends with a tool's result.
func newScript(fields model.Fields, hasResult bool) (*script, error) {
	var o options
	if err := fields.Decode(&o); err != nil {
		return nil, err
	}
	thoughts, err := o.thoughts()
	structured := o.Format.Type == "json_object" || o.Format.Type == "json_schema"
	if err != nil || thoughts == 0 && len(o.Tools) == 0 && !structured {
		return nil, err
	}
	s := &script{kind: model.DeltaReasoning}
	s.addWords(thoughts)
	calls := o.calls(hasResult)
	for _, call := range calls {
		s.kind = model.DeltaCall
		s.addLiteral(call.Function.Name)
		s.kind = model.DeltaArguments
		if err := s.addDocument(call.Function.Parameters, `{"type":"object"}`); err != nil {
			return nil, fmt.Errorf("tools: %w", err)
		}
	}
	s.kind = model.DeltaText
	switch {
	case len(calls) > 0:
	case structured:
		if err := s.addDocument(o.Format.Schema.Schema, `{"properties":{"answer":{"type":"string"}}}`); err != nil {
			return nil, fmt.Errorf("response_format: %w", err)
		}
	default:
		s.addWords(answerTokens)
	}
	s.kind = model.DeltaEnd
	s.addLiteral("")
	return s, nil
}

func (o *options) thoughts() (int, error) {
	tokens, known := effortTokens[o.Effort]
	switch thinking := o.Template.Thinking; {
	case !known:
		return 0, fmt.Errorf("reasoning_effort: %.20q is not none, minimal, low, medium, high or xhigh", o.Effort)
	case thinking != nil && !*thinking:
		return 0, nil
	case thinking != nil && o.Effort == "":
		return effortTokens["medium"], nil
	}
	return tokens, nil
}

// calls returns the tools that the reply calls.
func (o *options) calls(hasResult bool) []tool {
	var named tool
	_ = json.Unmarshal(o.ToolChoice, &named) // it may be a word instead
	switch choice := string(o.ToolChoice); {
	case named.Function.Name != "":
		return slices.DeleteFunc(o.Tools, func(t tool) bool { return t.Function.Name != named.Function.Name })
	case choice == `"none"`, choice != `"required"` && hasResult:
		return nil
	case o.Parallel != nil && !*o.Parallel:
		return o.Tools[:min(len(o.Tools), 1)]
	}
	return o.Tools[:min(len(o.Tools), mostCalls)]
}

func (s *script) add(spell func(model.Token) string) { s.slots = append(s.slots, slot{s.kind, spell}) }

func (s *script) addLiteral(text string) { s.add(literal(text)) }

func (s *script) addWords(count int) {
	for range count {
		s.add(word)
	}
}

func word(token model.Token) string { return string((*Model)(nil).AppendText(nil, token)) }

// Parse spells tokens past the script's end as text.
func (s *script) Parse(tokens []model.Token) ([][]model.Delta, error) {
	deltas := make([][]model.Delta, len(tokens))
	for i, token := range tokens {
		next := slot{model.DeltaText, word}
		if len(s.slots) > 0 {
			next, s.slots = s.slots[0], s.slots[1:]
		}
		deltas[i] = []model.Delta{{Kind: next.kind, Text: next.spell(token)}}
	}
	return deltas, nil
}

func (*script) Flush() ([]model.Delta, error) { return nil, nil }
func (*script) Close()                        {}
