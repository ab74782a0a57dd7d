package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

type (
	// Request is what a client asked for, and all that came back.
	Request struct {
		N, Key                       int
		Kind, Family, Via, Path      string
		Salt                         string
		Seed                         uint64
		Stream                       bool
		Prompt                       []uint16 // by this program's own encoding
		Max                          int
		Stop                         []string
		Logprobs                     bool
		Top                          int
		Penalty                      string // the canonical JSON of the fields that salt the tokens
		Tools, Thoughts              int
		JSON, HasResult, Endless     bool
		Tier                         int    // the rank that it should get
		TierNamed                    string // by the reply
		Bad                          string // what it does to an engine
		Ticket                       bool
		Tries                        []*Try
		Tokens                       []uint16
		Times                        []int64 // of each token's event
		Text, Reasoning, Finish, End string  // End: done, error, cut, refused, unanswered, hangup or hung
		Calls                        []Call
		Scores                       []Score
		Usage                        *Usage
		IDs                          []string // the different completion ids, with creation times
		Cached                       []int    // the different values of cached_tokens
		Odd                          []string // breaches of the form of a reply
		Error                        string
	}
	Try struct {
		Target                       string
		Sent, Answered, Ended, Quiet int64 // Quiet is the longest time with no line
		QuietAt                      int64
		Status, Seen                 int
		Resume                       bool
		End, Error                   string
	}
	Call  struct{ ID, Name, Arguments string }
	Score struct {
		Token string
		Value float64
		Top   int
	}
	Usage struct {
		Prompt     int `json:"prompt_tokens"`
		Completion int `json:"completion_tokens"`
		In         int `json:"input_tokens"`
		Out        int `json:"output_tokens"`
		Details    struct {
			Cached int `json:"cached_tokens"`
		} `json:"prompt_tokens_details"`
		InDetails struct {
			Cached int `json:"cached_tokens"`
		} `json:"input_tokens_details"`
	}
	obj = map[string]any
)

type client struct {
	c     *cluster
	r     *rand.Rand
	index int
	http  *http.Client
}

var numbers atomic.Int32

func newClient(c *cluster, i int) *client {
	transport := &http.Transport{DialContext: (&net.Dialer{Timeout: time.Second}).DialContext, DisableCompression: true, IdleConnTimeout: time.Second}
	return &client{c, rand.New(rand.NewPCG(*seed, uint64(i))), i, &http.Client{Transport: transport}}
}

func pick[T any](r *rand.Rand, list ...T) T { return list[r.IntN(len(list))] }

func size(r *rand.Rand, low, high int) int {
	u := r.Float64()
	return low + int(u*u*float64(high-low+1))
}

func words(r *rand.Rand, n int) string {
	b := make([]byte, n)
	for i := range b {
		b[i] = 'a' + byte(r.IntN(26))
	}
	return string(b)
}

func encode(text string) []uint16 {
	tokens := make([]uint16, len(text))
	for i := range tokens {
		tokens[i] = uint16(text[i])
	}
	return tokens
}

const schema = `{"type":"object","properties":{"city":{"type":"string"},"n":{"type":"integer"}}}`

func toolsJSON(n int) string {
	var list []string
	for i := range n {
		list = append(list, fmt.Sprintf(`{"type":"function","function":{"name":"tool%d","parameters":%s}}`, i, schema))
	}
	return "[" + strings.Join(list, ",") + "]"
}

func (cl *client) run(ctx context.Context) {
	time.Sleep(between(cl.r, 0, 2*time.Second))
	for conversation := 0; ctx.Err() == nil && conversation < 100000; conversation++ {
		cl.converse(ctx, pick(cl.r, strings.Split(*mix, ",")...), fmt.Sprint(cl.index, "/", conversation))
	}
}

// misbehave sends requests that harm an engine, one at a time.
func (cl *client) misbehave(ctx context.Context) {
	for time.Sleep(3 * time.Second); *badEvery > 0 && ctx.Err() == nil; time.Sleep(*badEvery) {
		cl.converse(ctx, "bad", "bad")
	}
}

func (cl *client) converse(ctx context.Context, kind, family string) {
	r := cl.r
	key, salt := r.IntN(3), pick(r, "", "", "", "a", "b")
	fresh := func(path string) (*Request, obj) {
		q := &Request{Kind: kind, Family: family, Key: key, Salt: salt, Path: path, Max: size(r, *outputMin, *outputMax)}
		q.Via = pick(r, strings.Split(*vias, ",")...)
		q.Stream = q.Via == "resume" || r.IntN(5) > 0
		return q, obj{}
	}
	decorate := func(q *Request, body obj) {
		if r.IntN(2) == 0 {
			q.Logprobs, q.Top = true, pick(r, 0, 2, 20)
			if body["logprobs"] = q.Top; q.Path != "/v1/completions" {
				body["logprobs"], body["top_logprobs"] = true, q.Top
			}
		}
		if r.IntN(2) == 0 {
			value := pick(r, 0.5, 1.5, -1)
			q.Penalty, body["presence_penalty"] = fmt.Sprintf(`{"presence_penalty":%v}`, value), value
		}
		if r.IntN(3) == 0 {
			q.Stop = []string{pick(r, "b ba", "z do", " bab", "uz k", "k ku", "a", " z"), " sssssss"}
			body["stop"] = q.Stop
		}
	}
	text := words(r, size(r, *promptMin, *promptMax))
	switch kind {
	case "plain", "popular", "same":
		if kind != "plain" {
			which := uint64(r.IntN(2))
			family = fmt.Sprint("popular", which, "/", cl.index%4)
			if text = words(rand.New(rand.NewPCG(*seed, 77+which)), *promptMax); kind == "popular" && r.IntN(2) == 0 {
				text = text[:len(text)-r.IntN(len(text)/2+1)] + words(r, r.IntN(40))
			} else if kind == "same" {
				key, salt = 0, ""
			}
		}
		q, body := fresh("/v1/completions")
		if q.Prompt, body["prompt"] = encode(text), text; kind == "popular" && r.IntN(2) == 0 {
			decorate(q, body)
		}
		cl.ask(q, body)
	case "schema": // a large field that is not part of the prompt, and a reply that goes on past its script
		q, body := fresh("/v1/chat/completions")
		q.Prompt, q.JSON, q.Endless = encode("user: "+text+"\nassistant:"), true, true
		body["messages"], body["ignore_eos"] = []obj{{"role": "user", "content": text}}, true
		body["response_format"] = obj{"type": "json_schema", "json_schema": obj{"name": "x", "schema": obj{"description": words(r, *padding), "properties": obj{"answer": obj{"type": "string"}}}}}
		cl.ask(q, body)
	case "bad":
		q, body := fresh("/v1/completions")
		q.Bad, q.Max, text = pick(r, strings.Split(*badKinds, ",")...), 60, text+words(r, 20)
		how := 1 + slices.Index([]string{"exit", "crash", "panic", "error", "hang"}, q.Bad)
		q.Prompt, body["prompt"], body["top_k"] = encode(text), text, how*100000+r.IntN(*depth)*10000+pick(r, 0, 1, 19)
		cl.ask(q, body)
	case "surge": // answers are short for 5 s, so that admission expects short ones, and then long for 10 s
		q, body := fresh("/v1/completions")
		if q.Prompt, body["prompt"] = encode(text), text; (now()-rec.Began)/(5000*ms)%3 == 0 {
			q.Stop = []string{"a"}
			body["stop"] = q.Stop
		}
		cl.ask(q, body)
	case "fields":
		q, body := fresh("/v1/completions")
		q.Prompt, body["prompt"] = encode(text), text
		decorate(q, body)
		cl.ask(q, body)
	case "turns": // each prompt has the last prompt and answer, or a part of them, as token ids
		history := encode(text)
		for range 2 + r.IntN(5) {
			q, body := fresh("/v1/completions")
			if q.Prompt, body["prompt"] = history, history; r.IntN(3) == 0 {
				decorate(q, body)
			}
			cl.ask(q, body)
			whole := slices.Concat(history, q.Tokens)
			switch r.IntN(8) {
			case 0: // again
			case 1:
				history = whole[:1+r.IntN(len(whole))]
			case 2:
				history = whole
			case 3:
				history, key = whole, r.IntN(3)
			case 4:
				history = append(slices.Clone(whole[:r.IntN(len(whole))]), encode(words(r, 1+r.IntN(100)))...)
			default:
				history = slices.Concat(whole, encode(words(r, 1+r.IntN(100))))
			}
			if time.Sleep(pick(r, 0, 0, 50*time.Millisecond, 500*time.Millisecond)); ctx.Err() != nil || len(history) > 120000 {
				return
			}
		}
	case "chat", "tools", "responses":
		messages, lines, tools, result := []obj{{"role": "user", "content": text}}, "user: "+text+"\n", 0, false
		if kind == "tools" {
			tools = 1 + r.IntN(2)
			lines = `system: {"tools":` + toolsJSON(tools) + "}\n" + lines
		}
		for range 1 + r.IntN(4) {
			q, body := fresh("/v1/chat/completions")
			q.Prompt, q.Tools, q.HasResult = encode(lines+"assistant:"), tools, result
			if kind == "responses" {
				if q.Path, body["input"], q.Max = "/v1/responses", messages, max(q.Max, 16); q.Via == "resume" {
					q.Via = "proxy"
				}
				if r.IntN(3) == 0 {
					q.Thoughts, body["reasoning"] = 32, obj{"effort": "xhigh"}
				}
			} else {
				if body["messages"] = messages; r.IntN(2) == 0 {
					decorate(q, body)
				}
				if tools > 0 {
					body["tools"] = json.RawMessage(toolsJSON(tools))
				} else if r.IntN(6) == 0 {
					q.JSON, body["response_format"] = true, obj{"type": "json_object"}
				}
				if r.IntN(4) == 0 {
					q.Thoughts, body["reasoning_effort"] = 32, "xhigh"
				}
			}
			if cl.ask(q, body); q.End != "done" || ctx.Err() != nil {
				return
			}
			answer, next := obj{"role": "assistant", "content": q.Text}, words(r, 1+r.IntN(100))
			lines += "assistant: " + q.Text
			var calls []obj
			for _, call := range q.Calls {
				calls = append(calls, obj{"id": call.ID, "type": "function", "function": obj{"name": call.Name, "arguments": call.Arguments}})
				lines += " " + call.Name + "(" + call.Arguments + ")"
				answer["tool_calls"] = calls
			}
			messages, lines, result = append(messages, answer), lines+"\n", len(calls) > 0
			for _, call := range q.Calls {
				messages, lines = append(messages, obj{"role": "tool", "tool_call_id": call.ID, "content": next}), lines+"tool: "+next+" (end of result)\n"
			}
			if !result {
				messages, lines = append(messages, obj{"role": "user", "content": next}), lines+"user: "+next+"\n"
			}
		}
	default:
		must(fmt.Errorf("no kind %q", kind))
	}
}

// exchange is a request in progress.
type exchange struct {
	*Request
	cursor, ticket string
	hangAt, hopAt  int
	keep           bool
	pending        string // the finish chunk's text counts only after [DONE]
	sequence       int
}

func (cl *client) ask(q *Request, body obj) {
	r := cl.r
	q.N = int(numbers.Add(1))
	body["model"], body["stream"], body["temperature"] = "fake", q.Stream, 1
	if q.Tier = keyTier(*tiers, q.Key); *tiers && r.IntN(3) == 0 {
		asked := r.IntN(3)
		q.Tier, body["service_tier"] = min(q.Tier, asked), serviceTiers[asked]
	}
	if q.Path == "/v1/responses" {
		body["max_output_tokens"], q.Salt = q.Max, ""
	} else {
		if body["max_tokens"], body["return_token_ids"] = q.Max, true; q.Stream {
			body["stream_options"] = obj{"include_usage": true, "continuous_usage_stats": r.IntN(2) == 0}
		}
		if q.Salt != "" {
			body["cache_salt"] = q.Salt
		}
	}
	x := &exchange{Request: q, hangAt: -1, hopAt: -1, keep: r.IntN(2) == 0}
	if q.Stream && r.Float64() < *hangups {
		x.hangAt = r.IntN(q.Max)
	}
	if q.Via == "resume" {
		if q.Ticket = r.IntN(2) == 0; q.Ticket {
			x.ticket = fmt.Sprint(time.Now().Unix(), "-", words(r, 20))
		}
		if body["resumable"] = true; r.Float64() < *hops {
			x.hopAt = r.IntN(q.Max + 1)
		}
	}
	targets := cl.c.gateways
	if q.Via == "proxy" {
		targets = cl.c.proxies
	}
	target, lost := r.IntN(len(targets)), time.Time{}
	for range 400 {
		if x.cursor != "" {
			body["seen_token_ids"] = append([]uint16{}, q.Tokens...)
		}
		before := len(q.Tokens)
		try := cl.try(x, targets[target], body)
		q.End, q.Error = try.End, try.Error
		if try.End == "hop" {
			q.End = "cut"
		}
		accepted := slices.ContainsFunc(q.Tries, func(t *Try) bool { return t.Status == 200 })
		retry := try.End == "cut" || try.End == "hop" || try.End == "unanswered" || try.Status == 503 || try.Status == 429
		if lost.IsZero() || len(q.Tokens) > before {
			lost = time.Now()
		}
		if q.Via != "resume" || !accepted || !retry || time.Since(lost) > 35*time.Second {
			break
		}
		if x.cursor == "" && !q.Ticket { // no token yet, so it is a new request
			q.IDs, q.Cached = nil, nil
		}
		if target = (target + 1) % len(targets); try.Status != 200 {
			time.Sleep(100 * time.Millisecond)
		} else if try.End == "hop" {
			if target = r.IntN(len(targets)); r.Float64() < *hops {
				x.hopAt = len(q.Tokens) + 1 + size(r, 0, q.Max-len(q.Tokens))
			}
		}
		if try.Status == 200 && try.Error != "silent" && r.IntN(2) == 0 {
			time.Sleep(between(r, 0, *late))
		}
	}
	rec.add(func(r *Record) { r.Requests = append(r.Requests, q) })
	if q.End == "refused" || q.End == "unanswered" {
		time.Sleep(between(r, 200*time.Millisecond, 800*time.Millisecond))
	}
}

func (x *exchange) odd(format string, args ...any) {
	x.Odd = append(x.Odd, fmt.Sprintf(format, args...))
}

func (cl *client) try(x *exchange, target *node, body obj) *Try {
	t := &Try{Target: target.name, Sent: now(), Seen: len(x.Tokens), Resume: x.cursor != ""}
	x.Tries = append(x.Tries, t)
	defer func() { t.Ended = now() }()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	patience, impatient := 70*time.Second, atomic.Bool{}
	if x.Via == "resume" {
		patience = 2500 * time.Millisecond
	} else if !x.Stream || x.Tier == 0 {
		patience = 150 * time.Second
	}
	timer := time.AfterFunc(patience, func() { impatient.Store(true); cancel() })
	defer timer.Stop()
	if len(x.Tries) == 1 { // so the record shows what a slow answer was
		timer.Reset(max(patience, 10*time.Second))
	}
	lost := func(end string, err error) *Try {
		if t.End, t.Error = end, fmt.Sprint(err); impatient.Load() {
			if t.Error = "silent"; x.Via != "resume" {
				t.End = "hung"
			}
		}
		return t
	}
	data, _ := json.Marshal(body)
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, target.url()+x.Path, bytes.NewReader(data))
	request.Header.Set("Authorization", "Bearer "+apiKey(x.Key))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("X-Request-Id", fmt.Sprint("q", x.N))
	if x.ticket != "" && x.cursor == "" {
		request.Header.Set("Baton-Ticket", x.ticket)
	}
	if x.cursor != "" {
		request.Header.Set("Last-Event-ID", x.cursor)
	} else if x.Via == "resume" && x.keep {
		request.Header.Set("Baton-Cursor", "keep")
	}
	reply, err := cl.http.Do(request)
	if err != nil {
		return lost("unanswered", err)
	}
	defer reply.Body.Close()
	t.Answered, t.Status = now(), reply.StatusCode
	if t.Status != 200 || !x.Stream {
		whole, err := io.ReadAll(reply.Body)
		if err != nil {
			return lost("cut", err)
		}
		if t.End, t.Error = "error", ""; t.Status == 200 {
			t.End = "done"
			x.event(t, whole)
			x.Text += x.pending
			return t
		}
		var e struct {
			Error struct{ Code, Message string }
		}
		if json.Unmarshal(whole, &e) != nil || e.Error.Message == "" {
			x.odd("status %d has the body %.100q", t.Status, whole)
		}
		if t.Error = e.Error.Code + ": " + e.Error.Message; t.Status == 429 || t.Status == 503 {
			if t.End = "refused"; reply.Header.Get("Retry-After") == "" {
				x.odd("status %d has no Retry-After", t.Status)
			}
		}
		return t
	}
	if got := reply.Header.Get("X-Request-Id"); got != fmt.Sprint("q", x.N) {
		x.odd("X-Request-Id is %q", got)
	}
	if start := reply.Header.Get("Baton-Cursor"); x.Via == "resume" && start == "" {
		x.odd("no Baton-Cursor")
	} else if x.Via == "resume" && x.cursor == "" {
		x.cursor = start
	}
	x.pending, x.Finish, x.Usage = "", "", nil
	reader, last, id, payload := bufio.NewReaderSize(reply.Body, 16<<10), now(), "", []byte(nil)
	for {
		if x.hangAt >= 0 && len(x.Times) >= x.hangAt && t.End == "" {
			t.End = "hangup"
			return t
		}
		if x.hopAt >= 0 && len(x.Tokens) >= x.hopAt && x.cursor != "" && t.End == "" {
			x.hopAt, t.End = -1, "hop"
			return t
		}
		line, err := reader.ReadBytes('\n')
		if timer.Reset(patience); now()-last > t.Quiet {
			t.Quiet, t.QuietAt = now()-last, last
		}
		last = now()
		if err != nil {
			switch {
			case t.End == "error" && err == io.EOF:
				x.odd("a failed stream's body ended cleanly")
			case t.End == "" && err == io.EOF:
				x.odd("the body ended cleanly with no ending")
			}
			if t.End == "" {
				return lost("cut", err)
			}
			return t
		}
		switch line = bytes.TrimSuffix(line, []byte("\n")); {
		case bytes.HasPrefix(line, []byte("data: ")):
			payload = line[6:]
		case bytes.HasPrefix(line, []byte("event: ")) && x.Path == "/v1/responses":
		case string(line) == ": keep-alive" && t.Quiet > 15_000*ms: // any stream has one after 20 s of silence
		case len(line) > 0 && x.Via != "resume":
			x.odd("a line %.40q in a stream that is not resumable", line)
		case bytes.HasPrefix(line, []byte("id: ")):
			id = string(line[4:])
		case len(line) > 0 && line[0] != ':':
			x.odd("a line %.40q", line)
		case len(line) == 0 && payload != nil:
			before := len(x.Tokens)
			switch {
			case t.End != "":
				x.odd("an event after the ending: %.80q", payload)
			case string(payload) == "[DONE]":
				t.End, x.Text = "done", x.Text+x.pending
			default:
				x.event(t, payload)
			}
			if got := len(x.Tokens) - before; got > 1 {
				x.odd("%d tokens in one event", got)
			} else if got == 1 && x.Via == "resume" {
				if x.cursor = id; id == "" {
					x.odd("a token has no cursor")
				}
			}
			id, payload = "", nil
		}
	}
}

type message struct {
	Content   string
	Reasoning string `json:"reasoning_content"`
	Calls     []struct {
		Index    *int
		ID       string
		Function struct{ Name, Arguments string }
	} `json:"tool_calls"`
}

type response struct {
	ID, Status string
	Created    int64  `json:"created_at"`
	Tier       string `json:"service_tier"`
	Usage      *Usage
	Output     []struct {
		Type             string
		Content, Summary []struct{ Text string }
	}
}

func (x *exchange) identify(id string, created int64) {
	if text := fmt.Sprint(id, "@", created); !slices.Contains(x.IDs, text) {
		x.IDs = append(x.IDs, text)
	}
}

func (x *exchange) use(u *Usage) {
	if u == nil {
		return
	}
	u.Prompt, u.Completion, u.Details.Cached = u.Prompt+u.In, u.Completion+u.Out, u.Details.Cached+u.InDetails.Cached
	if x.Usage = u; u.Completion > 0 && !slices.Contains(x.Cached, u.Details.Cached) {
		x.Cached = append(x.Cached, u.Details.Cached)
	}
}

func (x *exchange) responseEvent(t *Try, data []byte) {
	var e struct {
		Type, Delta, Code, Message string
		Sequence                   int `json:"sequence_number"`
		Response                   *response
	}
	if err := json.Unmarshal(data, &e); !x.Stream {
		e.Response, e.Type = new(response), "response.completed"
		if json.Unmarshal(data, e.Response) != nil {
			x.odd("a response is %.200q", data)
		}
	} else if err != nil || e.Sequence != x.sequence {
		x.odd("event %d is %.200q", x.sequence, data)
	}
	switch x.sequence++; e.Type {
	case "error":
		t.End, t.Error = "error", e.Code+": "+e.Message
	case "response.output_text.delta":
		x.Text, x.Times = x.Text+e.Delta, append(x.Times, now())
	case "response.reasoning_summary_text.delta":
		x.Reasoning, x.Times = x.Reasoning+e.Delta, append(x.Times, now())
	case "response.completed", "response.incomplete":
		text, thought := "", ""
		for _, item := range e.Response.Output {
			for _, part := range item.Content {
				if item.Type == "message" {
					text += part.Text
				}
			}
			for _, part := range item.Summary {
				thought += part.Text
			}
		}
		if x.Stream && (text != x.Text || thought != x.Reasoning) {
			x.odd("the whole response differs from its deltas")
		}
		x.use(e.Response.Usage)
		x.TierNamed = e.Response.Tier
		t.End, x.Text, x.Reasoning, x.Finish = "done", text, thought, map[string]string{"completed": "stop", "incomplete": "length"}[e.Response.Status]
	}
	if e.Response != nil {
		x.identify(e.Response.ID, e.Response.Created)
	}
}

func (x *exchange) event(t *Try, data []byte) {
	if x.Path == "/v1/responses" {
		x.responseEvent(t, data)
		return
	}
	var e struct {
		ID      string
		Created int64
		Tier    string `json:"service_tier"`
		Error   *struct{ Code, Message string }
		Usage   *Usage
		Choices []struct {
			Text           string
			Delta, Message message
			Tokens         []uint16 `json:"token_ids"`
			Finish         string   `json:"finish_reason"`
			Logprobs       *struct {
				Tokens  []string
				Values  []float64            `json:"token_logprobs"`
				Top     []map[string]float64 `json:"top_logprobs"`
				Content []struct {
					Token   string
					Logprob float64
					Top     []struct{} `json:"top_logprobs"`
				}
			}
		}
	}
	if err := json.Unmarshal(data, &e); err != nil {
		x.odd("an event is no JSON: %.200q", data)
		return
	}
	if e.Error != nil {
		t.End, t.Error = "error", e.Error.Code+": "+e.Error.Message
		return
	}
	x.identify(e.ID, e.Created)
	x.TierNamed = e.Tier
	for _, c := range e.Choices {
		m := c.Delta
		if !x.Stream {
			m = c.Message
		}
		if x.Finish != "" {
			x.odd("a choice after the finish reason")
		}
		if x.Finish = c.Finish; c.Finish != "" {
			x.pending = c.Text + m.Content
		} else {
			x.Text += c.Text + m.Content
		}
		x.Reasoning += m.Reasoning
		for _, call := range m.Calls {
			if call.ID != "" {
				x.Calls = append(x.Calls, Call{ID: call.ID, Name: call.Function.Name})
			}
			if len(x.Calls) == 0 || call.Index != nil && *call.Index != len(x.Calls)-1 {
				x.odd("a tool call is out of order")
				continue
			}
			x.Calls[len(x.Calls)-1].Arguments += call.Function.Arguments
		}
		for _, token := range c.Tokens {
			if x.Tokens = append(x.Tokens, token); x.Stream {
				x.Times = append(x.Times, now())
			}
		}
		if l := c.Logprobs; l != nil {
			for i := range min(len(l.Tokens), len(l.Values), len(l.Top)) {
				x.Scores = append(x.Scores, Score{l.Tokens[i], l.Values[i], len(l.Top[i])})
			}
			for _, s := range l.Content {
				x.Scores = append(x.Scores, Score{s.Token, s.Logprob, len(s.Top)})
			}
		}
	}
	if x.use(e.Usage); e.Usage != nil && e.Usage.Completion != len(x.Tokens) {
		x.odd("usage counts %d tokens after %d", e.Usage.Completion, len(x.Tokens))
	}
}
