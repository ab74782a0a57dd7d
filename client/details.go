package client

import (
	"cmp"
	"maps"
	"slices"

	"fernhollow.example/baton/model"
)

type callChunk struct {
	ID       string
	Function struct{ Name, Arguments string }
}

// logprobsChunk has the form of a chat, or that of a completion.
type logprobsChunk struct {
	Content []Logprob
	Tokens  []string
	Values  []float64            `json:"token_logprobs"`
	Top     []map[string]float64 `json:"top_logprobs"`
}

// Logprob is a token's text and the natural logarithm of its probability.
type Logprob struct {
	Token   string
	Logprob float64
	// Top are the likeliest tokens in its place, in order.
	Top []Logprob `json:"top_logprobs"`
}

// Reasoning returns the current piece's reasoning, which is not part of the answer.
func (s *Stream) Reasoning() string { return s.piece().Delta.Reasoning }

// AppendToolCalls adds the current piece to the calls of the earlier ones. Start with nil.
func (s *Stream) AppendToolCalls(calls []model.ToolCall) []model.ToolCall {
	for _, piece := range s.piece().Delta.Calls {
		if piece.ID != "" || len(calls) == 0 {
			calls = append(calls, model.ToolCall{ID: piece.ID, Name: piece.Function.Name})
		}
		calls[len(calls)-1].Arguments += piece.Function.Arguments
	}
	return calls
}

// Logprob returns that of the current piece's token, if it has one and the request asked for it.
func (s *Stream) Logprob() (Logprob, bool) {
	switch l := s.piece().Logprobs; {
	case len(l.Content) > 0:
		return l.Content[0], true
	case len(l.Tokens) > 0 && len(l.Values) > 0 && len(l.Top) > 0:
		found := Logprob{Token: l.Tokens[0], Logprob: l.Values[0]}
		for _, token := range slices.Sorted(maps.Keys(l.Top[0])) {
			found.Top = append(found.Top, Logprob{Token: token, Logprob: l.Top[0][token]})
		}
		slices.SortStableFunc(found.Top, func(a, b Logprob) int { return cmp.Compare(b.Logprob, a.Logprob) })
		return found, true
	}
	return Logprob{}, false
}
