package proxy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"

	"fernhollow.example/baton/internal/http/resume"
	"fernhollow.example/baton/model"
)

// whole puts a stream's chunks together into the object that a gateway would have sent.
// It keeps the gateway's own spelling of every value.
type whole struct {
	head, finish, usage []byte
	text, reasoning     []byte // the insides of JSON strings
	calls               []toolCall
	logprobs            *logprobs[longList]
	size                int // of all that grows
}

type toolCall struct {
	Index    int
	ID       quoted
	Function struct{ Name, Arguments quoted }
}

// logprobs has the lists of a chat, or those of a completion.
type logprobs[List any] struct {
	Content List
	Tokens  List
	Values  List `json:"token_logprobs"`
	Top     List `json:"top_logprobs"`
	Offsets List `json:"text_offset"`
}

// sendWhole answers a request that is not streamed.
func sendWhole(w http.ResponseWriter, c *completion, events *resume.Stream) error {
	header := endToEnd(events.Header())
	for _, streamOnly := range []string{"Cache-Control", "X-Accel-Buffering", "Date", resume.StartHeader} {
		header.Del(streamOnly)
	}
	maps.Copy(w.Header(), header)
	if c.response != nil {
		body, err := c.wholeResponse(events)
		if err == nil {
			c.hold(events, cap(body))
			writeReply(w, newReply(http.StatusOK, body))
		}
		return err
	}
	var answer whole
	event, err := events.Next()
	for ; err == nil; event, err = events.Next() {
		if err := answer.add(event.Data); err != nil {
			return err
		}
		c.hold(events, answer.size)
	}
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case answer.head == nil || answer.usage == nil:
		return fmt.Errorf("%w: it lacks a finish reason or the usage", resume.ErrMalformed)
	}
	parts, end := answer.object(c, events.Seen()[len(c.Seen):])
	c.hold(events, answer.size+cap(parts[0])+cap(end))
	writeReply(w, newReply(http.StatusOK, end), parts...)
	return nil
}

func (a *whole) add(data []byte) error {
	var chunk struct {
		Usage   json.RawMessage
		Choices [1]struct {
			Text  quoted
			Delta struct {
				Content   quoted
				Reasoning quoted     `json:"reasoning_content"`
				Calls     []toolCall `json:"tool_calls"`
			}
			Logprobs *logprobs[items]
			Finish   quoted `json:"finish_reason"`
		}
	}
	if err := json.Unmarshal(data, &chunk); err != nil {
		return fmt.Errorf("%w: %w", resume.ErrMalformed, err)
	}
	choice := chunk.Choices[0]
	a.text = append(append(a.text, choice.Text...), choice.Delta.Content...)
	a.reasoning = append(a.reasoning, choice.Delta.Reasoning...)
	a.size += len(choice.Text) + len(choice.Delta.Content) + len(choice.Delta.Reasoning)
	a.addCalls(choice.Delta.Calls)
	a.addLogprobs(choice.Logprobs)
	a.usage = chunk.Usage
	if choice.Finish != nil {
		head, _, _ := bytes.Cut(data, []byte(`"choices":[`))
		a.head = bytes.Replace(head, []byte(`"chat.completion.chunk"`), []byte(`"chat.completion"`), 1)
		a.finish = choice.Finish
	}
	return nil
}

func (a *whole) addCalls(pieces []toolCall) {
	for _, piece := range pieces {
		a.size += len(piece.ID) + len(piece.Function.Name) + len(piece.Function.Arguments)
		if last := len(a.calls) - 1; last >= 0 && a.calls[last].Index == piece.Index {
			a.calls[last].Function.Arguments = append(a.calls[last].Function.Arguments, piece.Function.Arguments...)
		} else {
			a.calls = append(a.calls, piece)
		}
	}
}

func (a *whole) addLogprobs(more *logprobs[items]) {
	if more == nil {
		return
	}
	if a.logprobs == nil {
		a.logprobs = new(logprobs[longList])
	}
	a.size += a.logprobs.Content.add(more.Content)
	a.size += a.logprobs.Tokens.add(more.Tokens)
	a.size += a.logprobs.Values.add(more.Values)
	a.size += a.logprobs.Top.add(more.Top)
	a.size += a.logprobs.Offsets.add(more.Offsets)
}

func (a *whole) appendMessage(dst []byte) []byte {
	if len(a.text) == 0 && len(a.calls) > 0 {
		dst = append(dst, `"message":{"role":"assistant","content":null,"refusal":null`...)
	} else {
		dst = fmt.Appendf(dst, `"message":{"role":"assistant","content":"%s","refusal":null`, a.text)
	}
	if len(a.reasoning) > 0 {
		dst = fmt.Appendf(dst, `,"reasoning_content":"%s"`, a.reasoning)
	}
	var calls items
	for _, call := range a.calls {
		if call.ID == nil { // it began before the client's own resume
			calls.add(fmt.Appendf(nil, `{"function":{"arguments":"%s"}}`, call.Function.Arguments))
		} else {
			calls.add(fmt.Appendf(nil, `{"id":"%s","type":"function","function":{"name":"%s","arguments":"%s"}}`,
				call.ID, call.Function.Name, call.Function.Arguments))
		}
	}
	if len(calls) > 0 {
		dst = fmt.Appendf(dst, `,"tool_calls":[%s]`, calls)
	}
	return append(dst, '}')
}

// object returns the reply as some parts and an end, so that its long lists need no copy.
func (a *whole) object(c *completion, tokens []model.Token) (parts [][]byte, end []byte) {
	object := fmt.Appendf(nil, `%s"choices":[{"index":0,`, a.head)
	if c.chat {
		object = a.appendMessage(object)
	} else {
		object = fmt.Appendf(object, `"text":"%s"`, a.text)
	}
	parts = append(parts, object)
	list := func(opening string, l longList) { parts = append(append(parts, []byte(opening)), l...) }
	switch l := a.logprobs; {
	case l == nil:
		end = []byte(`,"logprobs":null`)
	case c.chat:
		list(`,"logprobs":{"content":[`, l.Content)
		end = []byte(`],"refusal":null}`)
	default:
		list(`,"logprobs":{"tokens":[`, l.Tokens)
		list(`],"token_logprobs":[`, l.Values)
		list(`],"top_logprobs":[`, l.Top)
		list(`],"text_offset":[`, l.Offsets)
		end = []byte(`]}`)
	}
	if c.tokenIDs {
		end = fmt.Appendf(end, `,"token_ids":[%s]`, resume.AppendTokens(nil, tokens))
	}
	return parts, fmt.Appendf(end, `,"finish_reason":"%s"}],"usage":%s}`, a.finish, a.usage)
}

// quoted is the inside of a JSON string, escapes and all. Any other value leaves it nil.
type quoted []byte

func (q *quoted) UnmarshalJSON(value []byte) error {
	if value[0] == '"' {
		*q = bytes.Clone(value[1 : len(value)-1])
	}
	return nil
}

// items is the inside of a JSON array.
type items []byte

func (l *items) UnmarshalJSON(value []byte) error {
	if value[0] == '[' {
		*l = bytes.Clone(value[1 : len(value)-1])
	}
	return nil
}

func (l *items) add(more items) {
	if len(*l) > 0 && len(more) > 0 {
		*l = append(*l, ',')
	}
	*l = append(*l, more...)
}

// longList is the inside of a JSON array, in blocks, so that it grows without copying.
type longList [][]byte

const blockBytes = 16 << 10

// add returns how much memory the list has gained.
func (l *longList) add(more items) (gained int) {
	if len(more) == 0 {
		return 0
	}
	if len(*l) == 0 {
		*l = append(*l, more)
		return cap(more)
	}
	if last := (*l)[len(*l)-1]; cap(last)-len(last) <= len(more) {
		gained = max(min(2*cap(last), blockBytes), 1+len(more))
		*l = append(*l, make([]byte, 0, gained))
	}
	last := &(*l)[len(*l)-1]
	*last = append(append(*last, ','), more...)
	return gained
}
