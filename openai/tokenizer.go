package openai

import (
	"context"
	"errors"

	"fernhollow.example/baton/model"
)

// This file suits the server to a tokenizer whose calls wait in line.

// tokenizerFor returns the tokenizer for one request's calls.
func (s *Server) tokenizerFor(ctx context.Context, asker model.Asker) model.Tokenizer {
	if queued, ok := s.tokenizer.(model.QueuedTokenizer); ok {
		return queued.For(ctx, asker)
	}
	return s.tokenizer
}

func (s *Server) checkTokenizer() error {
	if queued, ok := s.tokenizer.(model.QueuedTokenizer); ok {
		return queued.Ready()
	}
	return nil
}

// tokenizerFailed reports whether a tokenizer's error says nothing about its input.
func tokenizerFailed(err error) bool {
	return errors.Is(err, model.ErrEngineLost) || errors.Is(err, model.ErrBusy) || errors.Is(err, context.Canceled)
}
