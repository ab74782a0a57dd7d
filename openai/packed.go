package openai

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"fernhollow.example/baton/model"
)

// This file lets a client keep its prompt's tokens, and resume with those in place of the text. A gateway
// would otherwise have to parse and tokenize all the prompts of a lost one while their clients wait.
// The cursor covers the prompt, so a client cannot bring another. With other stop tokens, it could only end its own answer elsewhere.

const (
	// promptHeader is "keep" in a request whose client wants them.
	promptHeader = "Baton-Prompt"
	packedField  = "packed_prompt"
)

// sendsPrompt reports whether a stream begins with its prompt's tokens.
func (c *completion) sendsPrompt(r *http.Request) bool {
	return c.Resumable && !c.packed && r.Header.Get(promptHeader) == "keep"
}

// checkPackedFields spares the engine the fields that a signed cursor covers, since they passed when it was issued.
func (s *Server) checkPackedFields(c *completion, tokenizer model.Tokenizer) error {
	if c.unchecked == "" {
		return nil
	}
	request := c.Request
	for _, parsed := range []bool{false, true} { // only the engine knows, and it must not get unchecked fields
		if request.Format = c.format(s.spelling(), parsed); s.gateway.Continues(request) {
			return nil
		}
	}
	return c.showFields(&s.spec, tokenizer)
}

// promptLines returns the prompt's tokens as varints in base64, over some lines. An empty one ends them.
// If there are stop strings, the vocabulary's size follows, and then the tokens that they name.
func (r *request) promptLines(spec *model.Spec) (dst []byte) {
	raw := appendVarints(make([]byte, 0, 3*len(r.Prompt)), r.Prompt)
	if len(r.stops) > 0 {
		raw = appendVarints(binary.AppendUvarint(raw, uint64(spec.Vocabulary)), r.stopTokens)
	}
	for part := range slices.Chunk(raw, writeBytes/4*3) { // whole groups of three, so that the lines can be joined
		dst = append(base64.RawURLEncoding.AppendEncode(append(dst, "prompt: "...), part), '\n')
	}
	return append(dst, "prompt:\n"...)
}

func appendVarints(dst []byte, tokens []model.Token) []byte {
	for _, token := range tokens {
		dst = binary.AppendUvarint(dst, uint64(token))
	}
	return dst
}

func countVarints(raw []byte) (count int) {
	for _, b := range raw {
		count += int(^b >> 7)
	}
	return count
}

func (r *request) unpackPrompt(member json.RawMessage, spec *model.Spec) (tokens []model.Token, err error) {
	errMalformed := badField(packedField, "invalid_value", "must be what the stream's prompt lines had")
	text, err := jsontext.AppendUnquote(make([]byte, 0, len(member)), member)
	if err != nil {
		return nil, errMalformed
	}
	raw, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil {
		return nil, errMalformed
	}
	tokens = make([]model.Token, 0, min(countVarints(raw), spec.MaxPositions))
	for len(raw) > 0 && len(tokens) < spec.MaxPositions {
		token, size := binary.Uvarint(raw)
		switch {
		case token == uint64(spec.Vocabulary) && !r.packedStops:
			r.packedStops = true
		case size <= 0 || token >= uint64(spec.Vocabulary) || len(r.stopTokens) == maxStops:
			return nil, errMalformed
		case r.packedStops:
			r.stopTokens = append(r.stopTokens, model.Token(token))
		default:
			tokens = append(tokens, model.Token(token))
		}
		raw = raw[size:]
	}
	return tokens, nil
}
