package responses

import (
	"encoding/json"
	"fmt"
	"slices"
)

// inputItem has the members of every kind of item that is supported.
type inputItem struct {
	Type, ID, Role           string
	Content, Summary, Output json.RawMessage
	CallID                   string `json:"call_id"`
	Name, Arguments          string
}

// message is a chat's.
type message struct {
	Role      string     `json:"role"`
	Content   prose      `json:"content"`
	Reasoning prose      `json:"reasoning_content,omitempty"`
	Calls     []chatCall `json:"tool_calls,omitempty"`
	CallID    string     `json:"tool_call_id,omitempty"`

	spoke bool // a message item has been added
}

type chatCall struct {
	ID       string `json:"id"`
	Type     string `json:"type"`
	Function struct {
		Name      string `json:"name"`
		Arguments string `json:"arguments"`
	} `json:"function"`
}

// prose is a JSON string that is cheap to add to.
type prose []byte

func (p prose) MarshalText() ([]byte, error) { return p, nil }

// history is a chat's messages.
type history []*message

func readInput(instructions *string, input json.RawMessage) (history, error) {
	var h history
	if instructions != nil && *instructions != "" {
		h = append(h, &message{Role: "system", Content: prose(*instructions)})
	}
	switch {
	case input == nil || string(input) == "null":
		return nil, &FieldError{"input", "missing_required_parameter", "is required"}
	case input[0] == '"':
		return append(h, &message{Role: "user", Content: prose(textOf(input))}), nil
	}
	err := eachItem("input", input, h.add)
	if err == nil && len(h) == 0 {
		err = &FieldError{"input", "invalid_value", "is empty"}
	}
	return h, err
}

func (h *history) add(name string, item inputItem) error {
	switch {
	case item.Type == "item_reference" || item.Type == "" && item.Role == "" && item.ID != "":
		return unsupported(name, "is an item_reference, which "+stateless+
			", as SDKs do when store is false. In Vercel's AI SDK, set providerOptions: {openai: {store: false}}, or use openai.chat(model)")
	case item.Type == "message" || item.Type == "":
		return h.addMessage(name, item)
	case item.Type == "reasoning":
		return h.addReasoning(name, item)
	case item.Type != "function_call" && item.Type != "function_call_output":
		return unsupported(name, fmt.Sprintf("has type %.40q, which is not supported", item.Type))
	case item.CallID == "":
		return mustBe(name+".call_id", "a call's id")
	case item.Type == "function_call_output":
		return h.begin(&message{Role: "tool", CallID: item.CallID}).Content.add(name+".output", item.Output)
	case item.Name == "":
		return mustBe(name+".name", "a function's name")
	}
	call, turn := chatCall{ID: item.CallID, Type: "function"}, h.assistant()
	call.Function.Name, call.Function.Arguments = item.Name, item.Arguments
	turn.Calls = append(turn.Calls, call)
	return nil
}

func (h *history) addMessage(name string, item inputItem) error {
	switch item.Role {
	case "assistant":
		turn := h.speaker()
		turn.spoke = true
		return turn.Content.add(name+".content", item.Content)
	case "user", "system", "developer":
		return h.begin(&message{Role: item.Role}).Content.add(name+".content", item.Content)
	}
	return mustBe(name+".role", "user, assistant, system or developer")
}

func (h *history) addReasoning(name string, item inputItem) error {
	text := &h.speaker().Reasoning
	before := len(*text)
	if len(item.Content) > 0 && item.Content[0] == '[' {
		if err := text.add(name+".content", item.Content); err != nil || len(*text) > before {
			return err
		}
	}
	return text.add(name+".summary", item.Summary)
}

func (h *history) begin(m *message) *message {
	*h = append(*h, m)
	return m
}

// assistant returns the assistant's present turn. One reply is several items here, and one message in a chat.
func (h *history) assistant() *message {
	if last := len(*h) - 1; last >= 0 && (*h)[last].Role == "assistant" {
		return (*h)[last]
	}
	return h.begin(&message{Role: "assistant"})
}

// speaker returns the turn for the assistant's next text or reasoning. A reply goes on after its text only with a call.
func (h *history) speaker() *message {
	if turn := h.assistant(); !turn.spoke || len(turn.Calls) > 0 {
		return turn
	}
	return h.begin(&message{Role: "assistant"})
}

var textParts = []string{"input_text", "output_text", "summary_text", "reasoning_text"}

// add appends a string, or the texts of an array of parts.
func (p *prose) add(field string, raw json.RawMessage) error {
	if len(raw) > 0 && raw[0] == '"' {
		*p = append(*p, textOf(raw)...)
		return nil
	}
	type part struct {
		Type string
		Text *string
	}
	return eachItem(field, raw, func(name string, next part) error {
		if !slices.Contains(textParts, next.Type) || next.Text == nil {
			return unsupported(name, fmt.Sprintf(`has type %.40q; only parts like {"type": "input_text", "text": "..."} are supported`, next.Type))
		}
		*p = append(*p, *next.Text...)
		return nil
	})
}
