package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"referee/oracle"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

type outcome string

const (
	running    outcome = ""
	completed  outcome = "completed"
	cancelled  outcome = "cancelled"  // the client hung up on purpose
	unfinished outcome = "unfinished" // the client hung up because the run was over
	abandoned  outcome = "abandoned"  // still waiting long after the run was over
	refused    outcome = "refused"    // never accepted
	failed     outcome = "failed"     // accepted, then ended by an error event
	malformed  outcome = "malformed"  // the reply broke the HTTP API
)

const (
	answerLimit  = 5 * time.Second         // for the HTTP status, before the client tries another gateway
	silenceLimit = 2500 * time.Millisecond // a gateway sends something every second, so after this it is gone
	dawdleTime   = 5 * time.Second
)

// request is what one client sent and got back.
type request struct {
	prompt             []uint16
	want               int
	batch              bool
	cancelAt, dawdleAt int // token counts at which the client hangs up or stops reading; -1 for never

	sent, ended time.Duration
	accepted    bool
	tokens      []uint16
	arrivals    []time.Duration
	id          string        // of the completion
	cursor      string        // the latest event id
	cuts        []cut         // accepted streams that stopped with no ending
	refusal     int           // HTTP status; 0 if no gateway answered
	setBack     time.Duration // how long a refusal left the client without a stream
	outcome     outcome
	detail      string
}

// cut is a stream that broke, fell silent or was closed, before [DONE] or an error.
type cut struct {
	url          string
	opened, lost time.Duration
	clean        bool // the HTTP body ended as if it were complete
	closed       bool // the gateway closed the connection in mid-body, as it does to hand a stream off
}

func (req *request) end(o outcome, format string, args ...any) {
	req.outcome, req.detail = o, fmt.Sprintf(format, args...)
}

// watched is a body that is hung up on when one Read has waited for silenceLimit.
type watched struct {
	body  io.Reader
	clock func() time.Duration
	since atomic.Int64 // when the Read in progress began, or 0: a slow reader never sets off the watch
}

func (w *watched) Read(p []byte) (int, error) {
	w.since.Store(int64(w.clock()))
	defer w.since.Store(0)
	return w.body.Read(p)
}

func (w *watched) watch(ctx context.Context, hangUp func()) {
	for left := silenceLimit; sleep(ctx, left); {
		since := w.since.Load()
		if left = silenceLimit; since != 0 {
			left -= w.clock() - time.Duration(since)
		}
		if left <= 0 {
			// The bytes may be here, with their reader still in line for a core. Go to the back of that line first.
			runtime.Gosched()
			runtime.Gosched()
			if w.since.Load() == since {
				hangUp()
			}
		}
	}
}

// attempt streams from one gateway. It leaves the request running if the connection is lost.
func (d *driver) attempt(ctx context.Context, req *request, url string) {
	connection, hangUp := context.WithCancel(ctx)
	defer hangUp()
	unanswered := time.AfterFunc(answerLimit, hangUp)
	defer unanswered.Stop()

	fields := map[string]any{"model": "fake", "prompt": req.prompt, "max_tokens": req.want, "stream": true, "return_token_ids": true}
	if !d.plain() {
		fields["resumable"] = true
	}
	if req.batch {
		fields["service_tier"] = "flex"
	}
	if len(req.tokens) > 0 {
		fields["seen_token_ids"] = req.tokens
	}
	body, _ := json.Marshal(fields)
	post, err := http.NewRequestWithContext(connection, http.MethodPost, url+"/v1/completions", bytes.NewReader(body))
	if err != nil {
		req.end(malformed, "gateway address: %v", err)
		return
	}
	post.Header.Set("Content-Type", "application/json")
	if req.cursor != "" {
		post.Header.Set("Last-Event-ID", req.cursor)
	}
	opened := d.clock()
	reply, err := d.client.Do(post)
	if err != nil {
		req.detail = err.Error()
		return
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		req.turnedAway(reply)
		return
	}
	req.accepted = true
	unanswered.Stop()
	stream := &watched{body: reply.Body, clock: d.clock}
	if !d.plain() {
		go stream.watch(connection, hangUp)
	}
	if err := d.read(ctx, req, stream); req.outcome == running && ctx.Err() == nil {
		closed := errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
		req.cuts = append(req.cuts, cut{url: url, opened: opened, lost: d.clock(), clean: err == nil, closed: closed})
	}
}

// turnedAway records a reply other than 200. A request that was accepted before goes on to another gateway.
func (req *request) turnedAway(reply *http.Response) {
	text, err := io.ReadAll(io.LimitReader(reply.Body, 4096))
	var body struct{ Error struct{ Message string } }
	switch {
	case reply.StatusCode != http.StatusTooManyRequests && reply.StatusCode != http.StatusServiceUnavailable:
		req.end(malformed, "HTTP %d %.200s", reply.StatusCode, bytes.TrimSpace(text))
	case reply.Header.Get("Retry-After") == "" || err == nil && (json.Unmarshal(text, &body) != nil || body.Error.Message == ""):
		req.end(malformed, "HTTP %d without Retry-After or an error object: %.200s", reply.StatusCode, bytes.TrimSpace(text))
	case !req.accepted:
		req.refusal = reply.StatusCode
		req.end(refused, "%s", body.Error.Message)
	}
}

// read takes events until the body ends or the client hangs up. It returns nil unless the body was cut short.
func (d *driver) read(ctx context.Context, req *request, body io.Reader) error {
	var id []byte
	for lines := bufio.NewReaderSize(body, 8<<10); req.outcome != malformed; {
		if req.outcome == running && len(req.tokens) == req.cancelAt {
			req.outcome = cancelled
			break
		}
		if req.outcome != running && d.clock() > req.ended+silenceLimit {
			break // the body stays open after its ending
		}
		line, err := lines.ReadSlice('\n')
		for errors.Is(err, bufio.ErrBufferFull) {
			start := slices.Clone(line)
			line, err = lines.ReadSlice('\n')
			line = append(start, line...)
		}
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); string(name) {
		case "id":
			id = append(id[:0], value...)
		case "data":
			seen, now := len(req.tokens), d.clock()
			if req.take(value, now); len(req.tokens) == seen || req.outcome != running {
				continue
			}
			req.cursor, id = string(id), id[:0]
			switch {
			case req.cursor == "" && !d.plain():
				req.end(malformed, "token %d has no id line", seen)
			case now > d.w.Duration.duration() && len(req.tokens) < req.want:
				req.outcome = unfinished
			case len(req.tokens) == req.dawdleAt:
				sleep(ctx, dawdleTime)
			}
			if req.outcome != running {
				return nil
			}
		}
	}
	return nil
}

// take records one event's data.
func (req *request) take(data []byte, now time.Duration) {
	if req.outcome != running {
		req.end(malformed, "an event after the stream had %s: %.100s", req.outcome, data)
		return
	}
	if string(data) == "[DONE]" {
		req.outcome, req.ended = completed, now
		if len(req.tokens) != req.want {
			req.end(malformed, "[DONE] after %d of %d tokens", len(req.tokens), req.want)
		}
		return
	}
	var event struct {
		ID      string
		Error   *struct{ Message string }
		Choices []struct {
			Text     string
			TokenIDs []uint16 `json:"token_ids"`
		}
	}
	if err := json.Unmarshal(data, &event); err != nil {
		req.end(malformed, "%v in %.200s", err, data)
		return
	}
	if event.Error != nil {
		req.ended = now
		req.end(failed, "%s", event.Error.Message)
	}
	req.id = cmp.Or(req.id, event.ID)
	seen := len(req.tokens)
	for _, choice := range event.Choices {
		text := oracle.Spell(choice.TokenIDs)
		for _, token := range choice.TokenIDs {
			req.tokens, req.arrivals = append(req.tokens, token), append(req.arrivals, now)
		}
		switch {
		case len(req.tokens) > req.want:
			req.end(malformed, "more than the %d tokens asked for", req.want)
		case len(req.tokens) > seen+1:
			req.end(malformed, "several tokens in one event")
		case text != choice.Text:
			req.end(malformed, "token %d has text %q, want %q", seen, choice.Text, text)
		}
	}
}

// waits calls visit for each stretch that the client spent waiting after its first token. The index is
// that of the token awaited; the last stretch, if the client did not hang up, is the wait for the ending.
func (req *request) waits(visit func(index int, from, to time.Duration)) {
	for i, from := range req.arrivals {
		to := req.ended
		if i+1 < len(req.arrivals) {
			to = req.arrivals[i+1]
		} else if req.outcome == cancelled || req.outcome == unfinished {
			return
		}
		if i+1 == req.dawdleAt {
			from += dawdleTime
		}
		if to >= from {
			visit(i+1, from, to)
		}
	}
}

// lagging reports whether a token may have sat in a buffer because the client had stopped reading.
func (req *request) lagging(index int) bool { return req.dawdleAt > 0 && index >= req.dawdleAt }
