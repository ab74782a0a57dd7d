// Package client streams completions from a cluster's gateways, and survives the loss of one.
//
// A gateway repairs the loss of a stage by itself, but only a client can notice that the gateway
// has died or frozen. When a [Stream] is cut or falls silent, it goes to another gateway and
// carries on after its last token. The caller sees each token once, in order.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"fernhollow.example/baton/internal/http/resume"
	"fernhollow.example/baton/model"
)

// Config describes a [Client]. Only URLs is required.
type Config struct {
	// URLs are the gateways, such as "http://127.0.0.1:8080". A request goes to the least loaded
	// that is ready. Each address of a name counts as a gateway, unless HTTPClient is given.
	URLs []string
	// APIKey is sent as a bearer token.
	APIKey string
	// HTTPClient must have no Timeout, which would cut long streams.
	HTTPClient *http.Client
	// Silence is how long a stream may say nothing before it goes elsewhere. A live gateway speaks
	// every second. A request gets twice this to be accepted. A seventh of it, and at least 350 ms,
	// is enough when the gateway's pulse has stopped too, and under half of that if its streams had been busy. The default is 2.5 s.
	Silence time.Duration
	// Patience is how long a stream that was lost looks for a gateway, and how long a request
	// waits while every gateway is silent. The default is 30 s.
	Patience time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	pool   *resume.Pool
	apiKey string
}

// Request asks for one completion. Give one of Prompt, PromptTokens, Messages and Chat.
// Every string must be UTF-8.
type Request struct {
	Model        string
	Prompt       string
	PromptTokens []model.Token
	Messages     []model.Message
	// Chat is Messages for a history with tool calls or their results.
	Chat []model.ChatMessage
	// Fields are more members of the request, such as "tools" or "logprobs", for a model that declares them.
	Fields map[string]any
	// MaxTokens is 0 for the gateway's default.
	MaxTokens int
	Stop      []string
	// Sampling is nil for the gateway's defaults. A Seed of 0 lets the gateway choose.
	Sampling        *model.Sampling
	IgnoreEndOfText bool
	// CacheSalt keeps stored prompts from requests with the same API key and another salt.
	CacheSalt string
	// ServiceTier lowers the API key's tier: "default" to standard, and "flex" to batch.
	ServiceTier string
}

// New returns a client. It listens to the gateways' pulses from its first request until it has
// been idle for 30 s.
func New(config Config) (*Client, error) {
	pool, err := resume.NewPool(resume.Config{
		URLs: config.URLs, HTTPClient: config.HTTPClient, Silence: config.Silence, Patience: config.Patience,
	})
	if err != nil {
		return nil, err
	}
	return &Client{pool, config.APIKey}, nil
}

// Close closes the client's connections, as soon as no stream is running.
func (c *Client) Close() { c.pool.Close() }

// Generate returns once a gateway has accepted the request. It does not wait out a refusal.
// The error is a [*Refusal], a [*StatusError], [ErrUnreachable], that of ctx, or that of encoding the request.
// Ending ctx cancels the generation.
func (c *Client) Generate(ctx context.Context, request Request) (*Stream, error) {
	path, body, err := request.encode()
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {"application/json"}}
	if c.apiKey != "" {
		header.Set("Authorization", "Bearer "+c.apiKey)
	}
	events, err := c.pool.Open(ctx, resume.Generation{Path: path, Route: resume.Route{Model: request.Model}, Header: header, Body: body})
	if err != nil {
		return nil, translate(err)
	}
	return &Stream{events: events}, nil
}

func (r *Request) encode() (path string, body []byte, err error) {
	path = "/v1/completions"
	fields := map[string]any{"model": r.Model, "stream_options": map[string]bool{"include_usage": true}}
	switch {
	case len(r.Messages)+len(r.Chat) > 0:
		path, fields["messages"] = "/v1/chat/completions", r.encodeMessages()
	case len(r.PromptTokens) > 0:
		fields["prompt"] = r.PromptTokens
	default:
		fields["prompt"] = r.Prompt
	}
	if r.MaxTokens != 0 {
		fields["max_tokens"] = r.MaxTokens
	}
	if len(r.Stop) > 0 {
		fields["stop"] = r.Stop
	}
	if s := r.Sampling; s != nil {
		fields["temperature"], fields["top_p"], fields["top_k"] = s.Temperature, cmp.Or(s.TopP, 1), s.TopK // on the wire, 0 keeps one token
		if s.Seed != 0 {
			fields["seed"] = int64(s.Seed)
		}
	}
	if r.IgnoreEndOfText {
		fields["ignore_eos"] = true
	}
	if r.CacheSalt != "" {
		fields["cache_salt"] = r.CacheSalt
	}
	if r.ServiceTier != "" {
		fields["service_tier"] = r.ServiceTier
	}
	if err := r.addFields(fields); err != nil {
		return "", nil, err
	}
	body, err = marshal(fields)
	return path, body, err
}

// marshal refuses a string that is not UTF-8. [json.Marshal] writes each bad byte as U+FFFD, escaped or
// not by the build. That would change a prompt, and give two customers one salt.
func marshal(fields map[string]any) ([]byte, error) {
	body, err := json.Marshal(fields)
	if err == nil && (bytes.Contains(body, []byte(`\ufffd`)) || bytes.Contains(body, []byte("\ufffd"))) {
		err = jsonv2.MarshalWrite(io.Discard, fields, jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false), jsontext.AllowInvalidUTF8(false))
	}
	return body, err
}

// resumeFields are added to a request later.
var resumeFields = []string{"stream", "resumable", "return_token_ids", "seen_token_ids"}

// addFields adds Fields, and those of Sampling.
func (r *Request) addFields(fields map[string]any) error {
	var raw map[string]json.RawMessage
	if r.Sampling != nil {
		if err := r.Sampling.Fields.Decode(&raw); err != nil {
			return fmt.Errorf("the sampling's fields: %w", err)
		}
	}
	more := make(map[string]any, len(raw)+len(r.Fields))
	for name, value := range raw {
		more[name] = value
	}
	maps.Copy(more, r.Fields)
	for name, value := range more {
		if fields[name] != nil || slices.Contains(resumeFields, name) {
			return fmt.Errorf("the field %q is set by the client itself", name)
		}
		fields[name] = value
	}
	return nil
}

func (r *Request) encodeMessages() (messages []map[string]any) {
	for _, m := range r.Messages {
		messages = append(messages, map[string]any{"role": m.Role, "content": m.Content})
	}
	for _, m := range r.Chat {
		message := map[string]any{"role": m.Role, "content": m.Content}
		if m.Reasoning != "" {
			message["reasoning_content"] = m.Reasoning
		}
		if m.ToolCallID != "" {
			message["tool_call_id"] = m.ToolCallID
		}
		var calls []map[string]any
		for _, call := range m.ToolCalls {
			function := map[string]string{"name": call.Name, "arguments": call.Arguments}
			calls = append(calls, map[string]any{"id": call.ID, "type": "function", "function": function})
		}
		if calls != nil {
			message["tool_calls"] = calls
		}
		messages = append(messages, message)
	}
	return messages
}
