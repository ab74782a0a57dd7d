package proxy

import (
	"encoding/json"
	"net/http"

	"fernhollow.example/baton/internal/http/choices"
	"fernhollow.example/baton/internal/http/jsonobject"
	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/internal/http/resume"
)

const chatPath, completionsPath = "/v1/chat/completions", "/v1/completions"

// completion is a request for a generation, and the form in which its client wants the answer.
type completion struct {
	resume.Generation
	chat, stream, resumable, tokenIDs bool

	response *responses.Reply // translates the stream, if the client asked for a response
	choices  *choices.Request // if it asked for several, which are each a completion of their own

	memory         *tab
	openingBytes   int // reserved for writing a response's opening
	likelyLogprobs int // bytes
	newBatchWork   bool
}

// parseCompletion reads only the members that decide the answer's form, and leaves the others as
// they were sent. It returns false for any other request, and for one that a gateway will reject.
func parseCompletion(r resume.Request, earlier *prompts) (*completion, bool) {
	c := &completion{Generation: resume.Generation{Path: r.Path, Header: r.Header}}
	if r.Path == responses.Path {
		c.Path = chatPath
	}
	c.chat = c.Path == chatPath
	if r.Method != http.MethodPost || !c.chat && r.Path != completionsPath {
		return nil, false
	}
	members, err := jsonobject.Members(r.Body)
	if err == nil && r.Path == responses.Path {
		members, c.response, err = responses.Translate(members)
	}
	if err != nil || members["model"] == nil {
		return nil, false
	}
	if c.response == nil {
		if c.choices = choices.Of(members, r.Header); c.choices != nil {
			c.stream = c.choices.Streams()
			return c, true
		}
	}
	take := func(name string, value any) bool {
		raw, present := members[name]
		delete(members, name)
		return !present || json.Unmarshal(raw, value) == nil
	}
	if !take("stream", &c.stream) || !take("resumable", &c.resumable) ||
		!take("return_token_ids", &c.tokenIDs) || !take("seen_token_ids", &c.Seen) {
		return nil, false
	}
	if c.response != nil {
		c.stream = c.response.Stream
	}
	if !c.stream {
		var ignored struct {
			Usage      bool `json:"include_usage"`
			Continuous bool `json:"continuous_usage_stats"`
		}
		if !take("stream_options", &ignored) {
			return nil, false
		}
		members["stream_options"] = json.RawMessage(`{"include_usage":true}`)
		c.likelyLogprobs = likelyLogprobBytes(members, c.chat)
	}
	var tier string
	_ = json.Unmarshal(members["service_tier"], &tier) // the gateway judges it
	c.newBatchWork = tier == "flex" && r.Header.Get(resume.CursorHeader) == ""
	c.Route = resume.Route{Model: modelIn(members), Conversation: conversationOf(r.Header, members, earlier.conversation)}
	c.Tier = tier
	c.Body = jsonobject.Append(make([]byte, 0, len(r.Body)+64), members)
	return c, true
}
