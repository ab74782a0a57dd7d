package openai

import (
	"slices"
	"strings"

	"fernhollow.example/baton/model"
)

// This file handles stop strings that name special tokens. Those have no text for a [speller] to match.

// readStopTokens returns the special tokens that a request's stop strings name.
func (r *request) readStopTokens(f *fields, spec *model.Spec, tokenizer model.Tokenizer) (tokens []model.Token) {
	if f.err != nil || r.packedStops {
		return r.stopTokens // spare the tokenizer
	}
	for _, stop := range r.stops {
		special, alone, err := specialTokensIn(string(stop), tokenizer)
		endsAnyway := !r.IgnoreEndOfText && slices.ContainsFunc(special, func(token model.Token) bool { return slices.Contains(spec.EndOfText, token) })
		switch {
		case tokenizerFailed(err):
			f.fail(err)
			return nil
		case len(special) == 0 || endsAnyway:
		case alone:
			tokens = append(tokens, special[0])
		default:
			f.fail(badField("stop", "unsupported_parameter", "has %q, which joins a special token with more; send that token alone", stop))
		}
	}
	return tokens
}

// specialTokensIn also reports whether the text is one such token and nothing else.
func specialTokensIn(text string, tokenizer model.Tokenizer) (special []model.Token, alone bool, err error) {
	special, spelt, err := respell(text, tokenizer)
	if len(special) != 1 {
		return special, false, err
	}
	_, nothing, err := respell("", tokenizer)
	return special, spelt == nothing, err
}

// respell encodes a text between two letters, to tell its special tokens from those that a tokenizer
// adds at the ends. It leaves spaces out of the spelling, since SentencePiece adds some of its own.
func respell(text string, tokenizer model.Tokenizer) (special []model.Token, spelling string, err error) {
	tokens, err := model.Encode(tokenizer, "x"+text+"x")
	var spelt []byte
	var silent []model.Token
	for _, token := range tokens {
		before := len(spelt)
		switch spelt = tokenizer.AppendText(spelt, token); {
		case len(spelt) > before:
			special, silent = append(special, silent...), nil
		case before > 0:
			silent = append(silent, token)
		}
	}
	return special, strings.ReplaceAll(string(spelt), " ", ""), err
}

// untilStopToken returns tokens up to and including the first that a stop string names, and whether there is one.
func (r *request) untilStopToken(tokens []model.Token) ([]model.Token, bool) {
	for i, token := range tokens {
		if slices.Contains(r.stopTokens, token) {
			return tokens[:i+1], true
		}
	}
	return tokens, false
}
