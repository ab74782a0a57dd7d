package proxy

import (
	"encoding/json"
	"fmt"

	cursors "fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/http/keepalive"
	"fernhollow.example/baton/internal/http/resume"
)

// filler returns what to send into a silence. Package keepalive says why a plain stream gets no comment.
// It needs the writer's lock.
func (e *eventWriter) filler() []byte {
	switch {
	case e.resumable:
		return []byte(keepalive.Comment)
	case e.unsent:
		return nil
	case e.response != nil && e.response.HasBegun():
		return e.response.AppendFiller(nil)
	case e.response != nil:
		opening, _ := e.response.Append(nil, e.emptyChunk(`"delta":{"role":"assistant"}`)) // the chunk is well formed
		return opening
	case e.chat:
		return fmt.Appendf(nil, "data: %s\n\n", e.emptyChunk(`"delta":{"content":""}`))
	}
	return fmt.Appendf(nil, "data: %s\n\n", e.emptyChunk(`"text":"","logprobs":null`))
}

// emptyChunk takes its id from the first cursor, since no chunk is passed on before the first token.
func (e *eventWriter) emptyChunk(choice string) []byte {
	prefix, object := "cmpl-", "text_completion"
	if e.chat {
		prefix, object = "chatcmpl-", "chat.completion.chunk"
	}
	if e.tokenIDs {
		choice += `,"token_ids":[]`
	}
	id := cursors.IDIn(e.events.Header().Get(resume.StartHeader))
	model, _ := json.Marshal(e.Model) // a string cannot fail
	return fmt.Appendf(nil, `{"id":"%s%s","object":"%s","created":%d,"model":%s,"choices":[{"index":0,%s,"finish_reason":null}]}`,
		prefix, id, object, id.Created().Unix(), model, choice)
}
