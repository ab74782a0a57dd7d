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
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/model"
)

// shunTime is how long a gateway that failed to answer is tried only after the others.
const shunTime = 3 * time.Second

// Config describes a [Client]. Only URLs is required.
type Config struct {
	// URLs are the gateways, such as "http://127.0.0.1:8080". Requests take them in turn.
	URLs []string
	// APIKey is sent as a bearer token.
	APIKey string
	// HTTPClient must have no Timeout, which would cut long streams.
	HTTPClient *http.Client
	// Silence is how long a stream may say nothing before its gateway is given up. A live gateway
	// speaks every second. A request gets twice this to be accepted. The default is 2.5 s.
	Silence time.Duration
	// Patience is how long a stream that was lost looks for a gateway. The default is 30 s.
	Patience time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	config   Config
	gateways []*gateway
	turn     atomic.Uint32
}

type gateway struct {
	url    string
	failed atomic.Pointer[time.Time]
}

func (g *gateway) shun() { g.failed.Store(new(time.Now())) }

func (g *gateway) shunned() bool {
	failed := g.failed.Load()
	return failed != nil && time.Since(*failed) < shunTime
}

// Request asks for one completion. Give one of Prompt, PromptTokens and Messages.
type Request struct {
	Model        string
	Prompt       string
	PromptTokens []model.Token
	Messages     []model.Message
	// MaxTokens is 0 for the gateway's default.
	MaxTokens int
	Stop      []string
	// Sampling is nil for the gateway's defaults. A Seed of 0 lets the gateway choose.
	Sampling        *model.Sampling
	IgnoreEndOfText bool
}

// New returns a client. It does not contact the gateways.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no gateway URL was given")
	}
	config.Silence = cmp.Or(config.Silence, 2500*time.Millisecond)
	config.Patience = cmp.Or(config.Patience, 30*time.Second)
	if config.HTTPClient == nil {
		config.HTTPClient = &http.Client{Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			MaxIdleConnsPerHost: 1024,
			IdleConnTimeout:     30 * time.Second,
			DisableCompression:  true,
		}}
	}
	c := &Client{config: config}
	for _, address := range config.URLs {
		if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("gateway URL %q is not like http://host:port", address)
		}
		// OpenAI's SDKs take the base URL with /v1, so people paste it that way.
		c.gateways = append(c.gateways, &gateway{url: strings.TrimSuffix(strings.TrimRight(address, "/"), "/v1")})
	}
	return c, nil
}

// Close closes the connections that no stream is using.
func (c *Client) Close() { c.config.HTTPClient.CloseIdleConnections() }

// Generate returns once a gateway has accepted the request. It asks each gateway at most once.
// The error is a [*Refusal], a [*StatusError], [ErrUnreachable] or that of ctx.
// Ending ctx cancels the generation.
func (c *Client) Generate(ctx context.Context, request Request) (*Stream, error) {
	s := &Stream{client: c, ctx: ctx, request: request}
	if err := s.connect(); err != nil {
		return nil, err
	}
	return s, nil
}

// order returns every gateway, starting with the next in turn and ending with the shunned.
func (c *Client) order() []*gateway {
	var trusted, shunned []*gateway
	first := int(c.turn.Add(1) % uint32(len(c.gateways)))
	for i := range c.gateways {
		if g := c.gateways[(first+i)%len(c.gateways)]; g.shunned() {
			shunned = append(shunned, g)
		} else {
			trusted = append(trusted, g)
		}
	}
	return append(trusted, shunned...)
}

// post sends a request to one gateway, and returns its stream if the gateway accepts.
func (c *Client) post(ctx context.Context, g *gateway, path string, body []byte, cursor string) (*connection, error) {
	ctx, hangUp := context.WithCancelCause(ctx)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, g.url+path, bytes.NewReader(body))
	if err != nil {
		hangUp(nil)
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.config.APIKey != "" {
		request.Header.Set("Authorization", "Bearer "+c.config.APIKey)
	}
	if cursor != "" {
		request.Header.Set("Last-Event-ID", cursor)
	}
	unanswered := time.AfterFunc(2*c.config.Silence, func() { hangUp(errSilent) })
	defer unanswered.Stop()
	reply, err := c.config.HTTPClient.Do(request)
	if err != nil {
		hangUp(nil)
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	if reply.StatusCode != http.StatusOK {
		defer hangUp(nil)
		defer func() { _ = reply.Body.Close() }()
		return nil, replyError(reply)
	}
	return newConnection(g, reply.Body, hangUp, c.config.Silence), nil
}

// encode returns the path and body that ask for what follows the seen tokens.
func (r *Request) encode(seen []model.Token) (path string, body []byte, err error) {
	path = "/v1/completions"
	fields := map[string]any{"model": r.Model, "stream": true, "resumable": true, "return_token_ids": true}
	switch {
	case len(r.Messages) > 0:
		messages := make([]map[string]string, len(r.Messages))
		for i, m := range r.Messages {
			messages[i] = map[string]string{"role": m.Role, "content": m.Content}
		}
		path, fields["messages"] = "/v1/chat/completions", messages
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
	if len(seen) > 0 {
		fields["seen_token_ids"] = seen
	}
	body, err = json.Marshal(fields)
	return path, body, err
}
