package responses

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// Reply turns the events of one chat's stream into a response.
type Reply struct {
	// Stream says that the client wants events. Otherwise it wants [Reply.Whole].
	Stream bool

	response response
	id       string // the completion's, which names the response and its items
	items    []*item
	// The items that are open. A call stays open beside text, because a chunk does not say which came first.
	text, call *item
	finish     string
	usage      *chatUsage
	// reasoned counts the tokens of reasoning, and unspelt those since the last that had any text.
	reasoned, unspelt int

	size     int
	events   []byte // the caller's, during Append
	sequence int
}

// members is a JSON object to be written.
type members = map[string]any

type response struct {
	ID           string          `json:"id"`
	Object       string          `json:"object"`
	Created      int64           `json:"created_at"`
	Status       string          `json:"status"`
	Error        members         `json:"error"`
	Incomplete   members         `json:"incomplete_details"`
	Model        string          `json:"model"`
	Version      string          `json:"system_fingerprint"`
	Tier         string          `json:"service_tier,omitempty"`
	Output       []members       `json:"output"`
	Usage        members         `json:"usage"`
	Store        bool            `json:"store"`
	Instructions *string         `json:"instructions"`
	MaxTokens    json.RawMessage `json:"max_output_tokens"`
	Temperature  json.RawMessage `json:"temperature"`
	TopP         json.RawMessage `json:"top_p"`
	Tools        json.RawMessage `json:"tools"`
	ToolChoice   json.RawMessage `json:"tool_choice"`
	Parallel     json.RawMessage `json:"parallel_tool_calls"`
	Metadata     json.RawMessage `json:"metadata"`
}

type chunk struct {
	ID, Model string
	Created   int64
	Version   string `json:"system_fingerprint"`
	Tier      string `json:"service_tier"`
	Choices   [1]struct {
		Delta struct {
			Role, Content string
			Reasoning     string     `json:"reasoning_content"`
			Calls         []chatCall `json:"tool_calls"`
		}
		Finish string `json:"finish_reason"`
	}
	Usage *chatUsage
	Error members
}

type chatUsage struct {
	Prompt     int     `json:"prompt_tokens"`
	Completion int     `json:"completion_tokens"`
	Details    members `json:"prompt_tokens_details"`
}

// Append takes the data of a chat's next event: a chunk, an error or [DONE]. It appends the events
// that follow from it to dst, if the client wants events. data may lie in dst's spare capacity.
func (r *Reply) Append(dst, data []byte) ([]byte, error) {
	r.events = dst
	err := r.add(data) // which has read all of data before it writes
	dst, r.events = r.events, nil
	return dst, err
}

// HasBegun reports whether [Reply.Append] has taken a chunk.
func (r *Reply) HasBegun() bool { return r.response.ID != "" }

// AppendFiller appends an event that changes nothing, for a stream that has long been silent.
func (r *Reply) AppendFiller(dst []byte) []byte {
	r.events = dst
	if open := cmp.Or(r.text, r.call); open != nil {
		r.emit(open.kind.textEvents+".delta", open.textEvent("delta", ""))
	} else if r.response.Status == inProgress {
		r.emit("response.in_progress", members{"response": &r.response})
	}
	dst, r.events = r.events, nil
	return dst
}

// Size returns the bytes that are kept for the ending: the fields that it repeats, and the output so far.
// It is 0 for a nil reply.
func (r *Reply) Size() int {
	if r == nil {
		return 0
	}
	return r.size
}

// OpeningSize returns about how large the first events will be. Two of them repeat those fields.
func (r *Reply) OpeningSize() int { return 2 * r.Size() }

// Whole returns the response, once [Reply.Append] has taken [DONE].
func (r *Reply) Whole() []byte { return encode(r.response) }

func (r *Reply) add(data []byte) error {
	if string(data) == "[DONE]" {
		return r.end()
	}
	var c chunk
	if err := json.Unmarshal(data, &c); err != nil {
		return err
	}
	if c.Error != nil {
		// The API's reference has the cause at the top, and the SDKs look for it under "error".
		r.emit("error", members{"code": c.Error["code"], "message": c.Error["message"], "param": c.Error["param"], "error": c.Error})
		return nil
	}
	// A proxy's filler may come first, and has neither of these.
	r.response.Version, r.response.Tier = cmp.Or(r.response.Version, c.Version), cmp.Or(r.response.Tier, c.Tier)
	if !r.HasBegun() {
		r.begin(&c)
	}
	choice := &c.Choices[0]
	r.countReasoning(&c)
	r.addText(reasoningKind, choice.Delta.Reasoning)
	r.addText(messageKind, choice.Delta.Content)
	if choice.Finish != "" {
		r.finish = choice.Finish
	}
	r.usage = c.Usage
	return r.addCalls(choice.Delta.Calls)
}

// countReasoning takes a token with no text, such as part of a character, for what comes next.
func (r *Reply) countReasoning(c *chunk) {
	delta, finish := &c.Choices[0].Delta, c.Choices[0].Finish
	if isToken := delta.Role == "" && finish == "" && r.finish == ""; isToken {
		r.unspelt++
	}
	endsInThought := finish != "" && r.text != nil && r.text.kind == reasoningKind
	switch {
	case delta.Reasoning == "" && (delta.Content != "" || len(delta.Calls) > 0):
		r.unspelt = 0
	case delta.Reasoning != "" || endsInThought:
		r.reasoned, r.unspelt = r.reasoned+r.unspelt, 0
	}
}

func (r *Reply) begin(c *chunk) {
	r.id = strings.TrimPrefix(c.ID, "chatcmpl-")
	p := &r.response
	p.ID, p.Created, p.Model, p.Status, p.Output = "resp_"+r.id, c.Created, c.Model, inProgress, []members{}
	r.emit("response.created", members{"response": p})
	r.emit("response.in_progress", members{"response": p})
}

func (r *Reply) addText(k *kind, text string) {
	if text == "" {
		return
	}
	if r.text == nil || r.text.kind != k {
		r.closeItem(r.text, completed)
		r.text = r.openItem(&item{kind: k})
	}
	r.extend(r.text, text)
}

func (r *Reply) addCalls(pieces []chatCall) error {
	for _, piece := range pieces {
		if piece.ID != "" {
			r.closeItems(completed)
			r.call = r.openItem(&item{kind: callKind, callID: piece.ID, name: piece.Function.Name})
		}
		if r.call == nil {
			return errors.New("arguments came before any call")
		}
		r.extend(r.call, piece.Function.Arguments)
	}
	return nil
}

func (r *Reply) closeItems(status string) {
	r.closeItem(r.call, status)
	r.closeItem(r.text, status)
	r.text, r.call = nil, nil
}

func (r *Reply) end() error {
	if r.finish == "" || r.usage == nil {
		return errors.New("it lacks a finish reason or the usage")
	}
	p := &r.response
	p.Status = completed
	if r.finish == "length" {
		p.Status, p.Incomplete = incomplete, members{"reason": "max_output_tokens"}
	}
	if len(r.items) == 0 {
		r.text = r.openItem(&item{kind: messageKind}) // an agent would take no message as a reason to ask again
	}
	if r.call != nil && r.text != nil && json.Valid(r.call.text) { // any cut fell in the text after it
		r.closeItem(r.call, completed)
		r.call = nil
	}
	r.closeItems(p.Status)
	for _, it := range r.items {
		p.Output = append(p.Output, it.object())
	}
	p.Usage = members{
		"input_tokens": r.usage.Prompt, "input_tokens_details": r.usage.Details,
		"output_tokens": r.usage.Completion, "output_tokens_details": members{"reasoning_tokens": r.reasoned},
		"total_tokens": r.usage.Prompt + r.usage.Completion,
	}
	r.emit("response."+p.Status, members{"response": p})
	return nil
}

func (r *Reply) emit(name string, event members) {
	if r.Stream {
		event["type"], event["sequence_number"] = name, r.sequence
		r.events = fmt.Appendf(r.events, "event: %s\ndata: %s\n\n", name, encode(event))
		r.sequence++
	}
}
