package scenes

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

const (
	silenceLimit = 2500 * time.Millisecond
	patience     = 50 * time.Second // well past the promised 30 s, so that a hang is seen as one
	readerPause  = 3 * time.Second
)

// With no reuse of connections, the transport never retries unseen, and never asks a proxy.
var web = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// endingError lets an ending be the cause of a cancellation.
type endingError ending

func (e endingError) Error() string { return string(e) }

// exchange sends one attempt and records its reply.
func (s *scene) exchange(ctx context.Context, r *Request, gateway string, seen []uint16, cursor string) *Attempt {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	x := &reader{scene: s, r: r, a: &Attempt{Gateway: gateway, Seen: len(seen), Sent: s.now()}}
	x.hang = time.AfterFunc(patience, func() { cancel(endingError(abandoned)) })
	defer x.hang.Stop()
	x.quiet = time.AfterFunc(silenceLimit, func() {
		if r.Resumable {
			cancel(endingError(silent))
		}
	})
	defer x.quiet.Stop()
	if r.hangUpAfter == 0 { // while it is queued, or in its prompt
		defer time.AfterFunc(20*time.Millisecond, func() { cancel(nil) }).Stop()
	}

	err := x.send(r.encode(ctx, s.url(gateway), seen, cursor))
	x.a.Ended = s.now()
	var cause endingError
	var failed *net.OpError
	switch {
	case err == nil:
		x.a.End = clean
	case errors.As(err, &cause), errors.As(context.Cause(ctx), &cause):
		x.a.End = ending(cause)
	case ctx.Err() != nil:
		x.a.End = hungUp
	case errors.As(err, &failed) && failed.Op == "dial":
		x.a.End = unreachable
	default:
		x.a.End = cut
	}
	return x.a
}

type reader struct {
	scene       *scene
	r           *Request
	a           *Attempt
	hang, quiet *time.Timer
}

func (x *reader) send(req *http.Request) error {
	resp, err := web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	x.a.Answered, x.a.Status, x.a.RetryAfter = x.scene.now(), resp.StatusCode, resp.Header.Get("Retry-After")
	if resp.StatusCode == http.StatusOK && x.r.Stream {
		return x.stream(bufio.NewReader(resp.Body))
	}
	body, err := io.ReadAll(resp.Body)
	if err == nil {
		e := parseEvent(string(body))
		e.At = x.scene.now()
		x.a.Events = append(x.a.Events, e)
	}
	return err
}

func (x *reader) stream(body *bufio.Reader) error {
	var cursor string
	for tokens := 0; ; {
		x.quiet.Reset(silenceLimit)
		line, err := body.ReadString('\n')
		if errors.Is(err, io.EOF) && line == "" {
			return nil
		} else if err != nil {
			return err
		}
		e := Event{Kind: junkEvent, Text: line}
		switch field, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ":"); {
		case line == "\n":
			continue
		case field == "id":
			cursor = strings.TrimPrefix(value, " ")
			continue
		case field == "":
			e = Event{Kind: commentEvent}
		case field == "data":
			e = parseEvent(strings.TrimPrefix(value, " "))
			e.Cursor, cursor = cursor, ""
		}
		e.At = x.scene.now()
		if !x.r.Resumable && x.a.onlyKeepsAlive(e) {
			e.Kind = commentEvent
		}
		x.a.Events = append(x.a.Events, e)
		if e.Kind != tokenEvent {
			continue
		}
		x.hang.Reset(patience)
		x.scene.tokens.Add(1)
		if tokens++; x.a.Seen+tokens == x.r.hangUpAfter || tokens == x.r.switchEvery {
			return endingError(hungUp)
		}
		if x.a.Seen+tokens == x.r.pauseAfter {
			x.quiet.Stop()
			time.Sleep(readerPause)
			x.a.Events[len(x.a.Events)-1].Paused = x.scene.now() - e.At
		}
	}
}

// onlyKeepsAlive reports whether the next event of a plain stream is the empty one that fills a long silence.
// If that counted as a token, it would hide every longer wait.
func (a *Attempt) onlyKeepsAlive(next Event) bool {
	lastWord, paused := a.Answered, time.Duration(0) // a reader that has paused dates what follows too late
	for _, e := range a.Events {
		lastWord, paused = e.At, paused+e.Paused
	}
	empty := next.Kind == tokenEvent && next.Text == "" && len(next.Tokens) == 0 && next.Cursor == ""
	return empty && next.At-lastWord+paused >= plainSilence-briefly
}

func parseEvent(data string) Event {
	if data == "[DONE]" {
		return Event{Kind: doneEvent}
	}
	var chunk struct {
		ID      string
		Usage   *Usage
		Error   *struct{ Message, Type, Code string }
		Choices []struct {
			Text           string
			Delta, Message struct{ Role, Content string }
			Tokens         []uint16 `json:"token_ids"`
			Finish         string   `json:"finish_reason"`
		}
	}
	err := json.Unmarshal([]byte(data), &chunk)
	switch {
	case err == nil && chunk.Error != nil && chunk.Error.Type != "":
		return Event{Kind: errorEvent, Code: chunk.Error.Code, Text: chunk.Error.Message}
	case err == nil && len(chunk.Choices) == 0 && chunk.Usage != nil:
		return Event{Kind: usageEvent, ID: chunk.ID, Counted: chunk.Usage}
	case err != nil || len(chunk.Choices) != 1:
		return Event{Kind: junkEvent, Text: data}
	}
	c := chunk.Choices[0]
	e := Event{Kind: tokenEvent, ID: chunk.ID, Tokens: c.Tokens, Finish: c.Finish, Counted: chunk.Usage,
		Text: c.Text + c.Delta.Content + c.Message.Content}
	switch {
	case c.Delta.Role != "":
		e.Kind = roleEvent
	case c.Finish != "" && chunk.Usage != nil:
		e.Kind = wholeReply
	case c.Finish != "":
		e.Kind = finishEvent
	}
	return e
}
