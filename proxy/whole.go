package proxy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"

	"fernhollow.example/baton/internal/runtime/resume"
	"fernhollow.example/baton/model"
)

// whole puts a stream's chunks together into the object that a gateway would have sent.
// It keeps the gateway's own spelling of every value.
type whole struct {
	head, finish, usage []byte
	text                []byte // the inside of a JSON string
}

// sendWhole answers a request that is not streamed.
func sendWhole(w http.ResponseWriter, c *completion, events *resume.Stream) error {
	header := endToEnd(events.Header())
	for _, streamOnly := range []string{"Cache-Control", "X-Accel-Buffering", "Date", resume.StartHeader} {
		header.Del(streamOnly)
	}
	maps.Copy(w.Header(), header)
	var answer whole
	event, err := events.Next()
	for ; err == nil; event, err = events.Next() {
		if err := answer.add(event.Data); err != nil {
			return err
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case answer.head == nil || answer.usage == nil:
		return fmt.Errorf("%w: it lacks a finish reason or the usage", resume.ErrMalformed)
	}
	writeReply(w, newReply(http.StatusOK, answer.object(c, events.Seen()[len(c.Seen):])))
	return nil
}

func (a *whole) add(data []byte) error {
	var chunk struct {
		Usage   json.RawMessage
		Choices [1]struct {
			Text   quoted
			Delta  struct{ Content quoted }
			Finish quoted `json:"finish_reason"`
		}
	}
	if err := json.Unmarshal(data, &chunk); err != nil {
		return fmt.Errorf("%w: %w", resume.ErrMalformed, err)
	}
	choice := chunk.Choices[0]
	a.text = append(append(a.text, choice.Text...), choice.Delta.Content...)
	a.usage = chunk.Usage
	if choice.Finish != nil {
		head, _, _ := bytes.Cut(data, []byte(`"choices":[`))
		a.head = bytes.Replace(head, []byte(`"chat.completion.chunk"`), []byte(`"chat.completion"`), 1)
		a.finish = choice.Finish
	}
	return nil
}

func (a *whole) object(c *completion, tokens []model.Token) []byte {
	choice := `"text":"%s"`
	if c.chat {
		choice = `"message":{"role":"assistant","content":"%s","refusal":null}`
	}
	object := fmt.Appendf(a.head, `"choices":[{"index":0,`+choice+`,"logprobs":null`, a.text)
	if c.tokenIDs {
		object = fmt.Appendf(object, `,"token_ids":[%s]`, resume.AppendTokens(nil, tokens))
	}
	return fmt.Appendf(object, `,"finish_reason":"%s"}],"usage":%s}`, a.finish, a.usage)
}

// quoted is the inside of a JSON string, escapes and all. Any other value leaves it nil.
type quoted []byte

func (q *quoted) UnmarshalJSON(value []byte) error {
	if value[0] == '"' {
		*q = bytes.Clone(value[1 : len(value)-1])
	}
	return nil
}
