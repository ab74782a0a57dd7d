package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"fernhollow.example/baton/model"
)

// Stream is one accepted generation. It is for one goroutine.
type Stream struct {
	client  *Client
	ctx     context.Context
	request Request

	conn    *connection // nil once the stream has ended
	url     string
	seen    []model.Token
	cursor  []byte
	lostAt  time.Time // when a gateway was first lost since the last token
	resumes int

	data   []byte // the current event, if it has a token
	id     string
	ending choice // counts only once [DONE] follows, because a resume sends it again
	err    error
}

// chunk is the part of an event that the client reads.
type chunk struct {
	ID      string
	Error   *Failure
	Choices []choice
}

type choice struct {
	Text         string
	Delta        struct{ Content string }
	TokenIDs     []model.Token `json:"token_ids"`
	FinishReason string        `json:"finish_reason"`
}

func (c choice) text() string { return c.Text + c.Delta.Content }

// Next waits for the next piece of the completion. It returns false at the end; see [Stream.Err].
func (s *Stream) Next() bool {
	s.data = nil
	for s.conn != nil {
		cursor, data, err := s.conn.next()
		switch {
		case errors.Is(err, ErrMalformed):
			s.end(err)
		case err != nil:
			s.resume()
		case string(data) == "[DONE]":
			s.conn.finish()
			s.end(nil)
			return s.ending.text() != ""
		default:
			if token, ok := s.decode(data); ok {
				s.seen, s.cursor = append(s.seen, token), append(s.cursor[:0], cursor...)
				s.data, s.lostAt = data, time.Time{}
				return true
			}
		}
	}
	return false
}

// Tokens returns the current piece's token. Only a last piece, of text that was held back in case
// it began a stop string, has none. The slice is read-only.
func (s *Stream) Tokens() []model.Token {
	if s.data == nil {
		return nil
	}
	return s.seen[len(s.seen)-1:]
}

// Text returns the current piece's text, which may be empty. It is decoded only when asked for.
func (s *Stream) Text() string {
	var event chunk
	if json.Unmarshal(s.data, &event) != nil || len(event.Choices) == 0 {
		return s.ending.text()
	}
	return event.Choices[0].text()
}

// Seen returns every token so far. The slice is read-only.
func (s *Stream) Seen() []model.Token { return s.seen }

// Err returns nil after a completion. Otherwise it is a [*Failure], [ErrLost], [ErrMalformed],
// the error of the context, or [context.Canceled] after an early Close.
func (s *Stream) Err() error { return s.err }

// ID returns the completion id, once the first piece has come.
func (s *Stream) ID() string { return s.id }

// FinishReason is "stop" or "length" after a completion.
func (s *Stream) FinishReason() string { return s.ending.FinishReason }

// Resumes counts the times that the stream has gone on over a new connection.
func (s *Stream) Resumes() int { return s.resumes }

// URL returns the gateway that serves the stream, or that served it last.
func (s *Stream) URL() string { return s.url }

// Close cancels the generation if it is still running.
func (s *Stream) Close() {
	if s.conn != nil {
		s.end(context.Canceled)
	}
}

func (s *Stream) end(err error) {
	s.conn.close()
	s.conn, s.data, s.err = nil, nil, err
}

// decode acts on one event, and returns its token if it has one.
func (s *Stream) decode(data []byte) (model.Token, bool) {
	if len(s.seen) > 0 {
		if token, ok := plainToken(data); ok {
			return token, true
		}
	}
	var event chunk
	switch err := json.Unmarshal(data, &event); {
	case err != nil:
		s.end(fmt.Errorf("%w: %w", ErrMalformed, err))
	case event.Error != nil && event.Error.Code == codeGatewayStopped:
		s.resume()
	case event.Error != nil:
		s.end(event.Error)
	case len(event.Choices) == 0:
	case len(event.Choices[0].TokenIDs) > 1:
		s.end(fmt.Errorf("%w: several tokens in one event", ErrMalformed))
	case len(event.Choices[0].TokenIDs) == 1:
		s.id = event.ID
		return event.Choices[0].TokenIDs[0], true
	default:
		s.id, s.ending = event.ID, event.Choices[0]
	}
	return 0, false
}

// plainToken reads the usual event, one token and no news, without decoding the rest of it.
func plainToken(data []byte) (model.Token, bool) {
	data, ok := bytes.CutSuffix(data, []byte(`],"finish_reason":null}]}`))
	open := bytes.LastIndexByte(data, '[') + 1
	if !ok || !bytes.HasSuffix(data[:open], []byte(`"token_ids":[`)) {
		return 0, false
	}
	token, err := strconv.ParseUint(string(data[open:]), 10, 32)
	return model.Token(token), err == nil
}

// connect asks each gateway once. If none accepts, a refusal is the error that says most.
func (s *Stream) connect() error {
	path, body, err := s.request.encode(s.seen)
	if err != nil {
		return err
	}
	var refused error
	for _, g := range s.client.order() {
		s.conn, err = s.client.post(s.ctx, g, path, body, string(s.cursor))
		_, isRefusal := errors.AsType[*Refusal](err)
		switch {
		case err == nil:
			s.url = g.url
			return nil
		case s.ctx.Err() != nil:
			return s.ctx.Err()
		case hopeless(err):
			return err
		case isRefusal:
			refused = err
		default:
			g.shun()
		}
	}
	if refused != nil {
		return refused
	}
	return err
}

// resume replaces a lost connection, or ends the stream.
func (s *Stream) resume() {
	lost := s.conn.gateway
	if s.end(s.ctx.Err()); s.err != nil {
		return
	}
	lost.shun()
	s.ending = choice{}
	// The first try comes at once, unless the last resume brought no token.
	pause := 50 * time.Millisecond
	if s.lostAt.IsZero() {
		s.lostAt, pause = time.Now(), 0
	}
	answer := errors.New("each gateway that accepted it was lost too")
	for time.Since(s.lostAt) < s.client.config.Patience && !hopeless(answer) {
		select {
		case <-s.ctx.Done():
			s.err = s.ctx.Err()
			return
		case <-time.After(pause/2 + rand.N(pause/2+1)):
		}
		if answer = s.connect(); answer == nil {
			s.resumes++
			return
		}
		pause = min(2*pause+50*time.Millisecond, time.Second)
	}
	s.err = fmt.Errorf("%w: %w", ErrLost, answer)
}
