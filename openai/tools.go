package openai

import (
	"encoding/json"
	"fmt"
	"slices"

	"fernhollow.example/baton/model"
)

// tool is the shape that a tool, a choice of one and a past call share.
type tool struct {
	ID, Type string
	Function struct {
		Name, Arguments string
		Parameters      *struct{}
	}
}

func (t *tool) valid() bool { return t.Type == "function" && t.Function.Name != "" }

const toolShape = `{"type": "function", "function": {"name": "..."}}`

// parseTools reads an array of tools or calls.
func parseTools(name string, raw json.RawMessage) ([]tool, error) {
	if raw[0] != '[' {
		return nil, mustBe(name, "an array", raw)
	}
	var tools []tool
	for items := arrayItems(raw); items.More(); {
		var next tool
		if items.Decode(&next) != nil || !next.valid() {
			return nil, badField(fmt.Sprintf("%s[%d]", name, len(tools)), "invalid_value",
				"must be like %s, where any parameters are an object and any arguments a string", toolShape)
		}
		tools = append(tools, next)
	}
	return tools, nil
}

func checkTools(f *fields, name string, _ *model.Spec) {
	_, err := parseTools(name, f.take(name))
	f.fail(err)
}

// dropIdleToolOptions takes away what says how to use tools, if there are none and it asks for none.
func dropIdleToolOptions(f *fields) {
	if raw := f.members["tools"]; raw != nil && string(raw) != "null" && canonical(raw) != "[]" {
		return
	}
	delete(f.members, "parallel_tool_calls")
	if raw := f.members["tool_choice"]; raw != nil && canonical(raw) == `"none"` {
		delete(f.members, "tool_choice")
	}
}

func checkToolChoice(choice, offered json.RawMessage) error {
	if choice == nil {
		return nil
	}
	if offered == nil {
		return badField("tool_choice", "invalid_value", "needs tools")
	}
	if word := canonical(choice); word == `"none"` || word == `"required"` {
		return nil
	}
	var chosen tool
	if json.Unmarshal(choice, &chosen) != nil || !chosen.valid() {
		return badField("tool_choice", "invalid_value", `must be "none", "auto", "required", or like %s`, toolShape)
	}
	tools, err := parseTools("tools", offered)
	if err == nil && !slices.ContainsFunc(tools, func(t tool) bool { return t.Function.Name == chosen.Function.Name }) {
		return badField("tool_choice", "invalid_value", "names %.64q, which is not among the tools", chosen.Function.Name)
	}
	return err
}

// parseCalls reads the calls of a message in a history.
func parseCalls(name string, raw json.RawMessage) ([]model.ToolCall, error) {
	tools, err := parseTools(name, raw)
	var calls []model.ToolCall
	for _, t := range tools {
		calls = append(calls, model.ToolCall{ID: t.ID, Name: t.Function.Name, Arguments: t.Function.Arguments})
	}
	return calls, err
}
