package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"fernhollow.example/baton/internal/http/resume"
	"fernhollow.example/baton/model"
)

// Stream is one accepted generation. It is for one goroutine.
type Stream struct {
	events *resume.Stream
	data   []byte // the current event, if it has a token
	id     string
	tier   string
	ending choice
	cached int
	ended  bool
	err    error
}

// chunk is the part of an event that the client reads.
type chunk struct {
	ID      string
	Tier    string `json:"service_tier"`
	Choices []choice
	Usage   struct {
		Details struct {
			Cached int `json:"cached_tokens"`
		} `json:"prompt_tokens_details"`
	}
}

type choice struct {
	Text  string
	Delta struct {
		Content   string
		Reasoning string      `json:"reasoning_content"`
		Calls     []callChunk `json:"tool_calls"`
	}
	Logprobs     logprobsChunk
	FinishReason string `json:"finish_reason"`
}

func (c choice) text() string { return c.Text + c.Delta.Content }

// decode leaves empty what a chunk lacks.
func decode(data []byte) (c chunk) {
	_ = json.Unmarshal(data, &c)
	if len(c.Choices) == 0 {
		c.Choices = []choice{{}}
	}
	return c
}

// Next waits for the next piece of the completion. It returns false at the end; see [Stream.Err].
func (s *Stream) Next() bool {
	s.data = nil
	for !s.ended {
		event, err := s.events.Next()
		switch {
		case errors.Is(err, io.EOF):
			s.ended = true
			return s.ending.text() != "" || s.ending.Delta.Reasoning != "" || len(s.ending.Delta.Calls) > 0
		case err != nil:
			s.ended, s.err = true, translate(err)
		case event.HasToken:
			if s.id == "" {
				s.id = decode(event.Data).ID
			}
			s.data = event.Data
			return true
		default:
			c := decode(event.Data)
			s.id, s.tier, s.cached = c.ID, c.Tier, c.Usage.Details.Cached
			if c.Choices[0].FinishReason != "" {
				s.ending = c.Choices[0]
			}
		}
	}
	return false
}

// Tokens returns the current piece's token. Only a last piece, of what was held back, as in case
// it began a stop string, has none. The slice is read-only.
func (s *Stream) Tokens() []model.Token {
	if s.data == nil {
		return nil
	}
	return s.Seen()[len(s.Seen())-1:]
}

// Text returns the current piece's text, which may be empty. It is decoded only when asked for.
func (s *Stream) Text() string { return s.piece().text() }

func (s *Stream) piece() choice {
	if s.data == nil {
		return s.ending
	}
	return decode(s.data).Choices[0]
}

// Seen returns every token so far. The slice is read-only.
func (s *Stream) Seen() []model.Token { return slices.Clip(s.events.Seen()) }

// Err returns nil after a completion. Otherwise it is a [*Failure], [ErrLost], [ErrMalformed],
// the error of the context, or [context.Canceled] after an early Close.
func (s *Stream) Err() error { return s.err }

// ID returns the completion id, once the first piece has come.
func (s *Stream) ID() string { return s.id }

// FinishReason is "stop", "length" or "tool_calls" after a completion.
func (s *Stream) FinishReason() string { return s.ending.FinishReason }

// CachedTokens returns, after a completion, how much of the prompt was found stored.
func (s *Stream) CachedTokens() int { return s.cached }

// ServiceTier is "priority", "default" or "flex" after a completion.
func (s *Stream) ServiceTier() string { return cmp.Or(s.tier, "default") }

// Resumes counts the times that the stream has gone on over a new connection.
func (s *Stream) Resumes() int { return s.events.Resumes() }

// URL returns the gateway that serves the stream, or that served it last.
func (s *Stream) URL() string { return s.events.URL() }

// Close cancels the generation if it is still running.
func (s *Stream) Close() {
	if !s.ended {
		s.events.Close()
		s.data, s.ended, s.err = nil, true, context.Canceled
	}
}
