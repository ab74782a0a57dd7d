package external

import (
	"encoding/json"

	"fernhollow.example/baton/model"
)

// CheckFields implements [model.Interpreter].
func (m *Model) CheckFields(fields model.Fields) error {
	if !m.described.interprets() {
		return nil
	}
	return m.ask(askCheckFields, []byte(object(fields)), nil)
}

// EncodeRequest implements [model.Interpreter].
func (m *Model) EncodeRequest(messages []model.ChatMessage, fields model.Fields) ([]model.Token, error) {
	request := chatRequest{Messages: make([]chatMessage, len(messages)), Fields: json.RawMessage(object(fields))}
	for i, message := range messages {
		request.Messages[i] = chatMessage{Role: message.Role, Content: message.Content}
	}
	if !m.described.interprets() {
		return m.encode(askEncodeChat, appendJSON(request.Messages))
	}
	for i, message := range messages {
		sent := &request.Messages[i]
		sent.Reasoning, sent.ToolCallID = message.Reasoning, message.ToolCallID
		for _, c := range message.ToolCalls {
			sent.ToolCalls = append(sent.ToolCalls, toolCall{ID: c.ID, Type: "function", Function: function{c.Name, c.Arguments}})
		}
	}
	return m.encode(askEncodeRequest, appendJSON(request))
}

func object(fields model.Fields) model.Fields {
	if fields == "" {
		return "{}"
	}
	return fields
}
