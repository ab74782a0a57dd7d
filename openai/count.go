package openai

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/model"
)

// This file counts a prompt's tokens, for an application that must fit a chat to the context.
// So a prompt that is too long to run is no error here.

const (
	tokenizePath    = "/tokenize" // as vLLM has it
	inputTokensPath = responses.Path + "/input_tokens"
)

// count answers either path. It draws on the same limits as a completion does before it runs.
func (s *Server) count(w http.ResponseWriter, r *http.Request, account *account) error {
	if err := requireMethod(w, r, http.MethodPost); err != nil {
		return err
	}
	if err := s.mayRead(account, false); err != nil {
		s.skipBody(w, r)
		return err
	}
	slot := &claim{resource: s.connections.requests, account: account}
	defer slot.release()
	if !slot.grow(1) {
		return errNoConnection
	}
	connectionOf(r.Context()).Pin()
	answer, arrived := tokenize, time.Now()
	if r.URL.Path == inputTokensPath {
		answer = countInput
	}
	memory := s.kept.common.open(account)
	defer memory.Close()
	var reply format
	err := s.bodies.read(w, r, &claim{resource: s.bodies.memory, account: account}, func(f *fields) (err error) {
		var keeps int
		reply, keeps, err = answer(f, s.spec, s.tokenizerFor(r.Context(), model.Asker{Client: account.client, Arrived: arrived, Aside: f.aside}))
		if err == nil && !memory.Reserve(keeps) {
			return errKeepsTooMuch
		}
		return err
	})
	if err == nil {
		writeInParts(w, reply)
	}
	return err
}

// tokenize returns a reply, and the bytes that it keeps.
func tokenize(f *fields, spec model.Spec, tokenizer model.Tokenizer) (format, int, error) {
	wantsTexts := f.boolean("return_token_strs")
	tokens, err := readForCount(f, spec, tokenizer)
	var text []byte
	appendID := func(dst []byte, token model.Token) []byte { return strconv.AppendUint(dst, uint64(token), 10) }
	appendText := func(dst []byte, token model.Token) []byte {
		text = tokenizer.AppendText(text[:0], token)
		if namer, ok := tokenizer.(model.TokenNamer); ok && len(text) == 0 {
			text = append(text, namer.TokenName(token)...)
		}
		return appendSpelt(dst, text)
	}
	return func(spill spill) []byte {
		dst := fmt.Appendf(nil, `{"count":%d,"max_model_len":%d,"tokens":`, len(tokens), spec.MaxPositions)
		dst = appendLongList(dst, tokens, spill, appendID)
		if wantsTexts {
			dst = appendLongList(append(dst, `,"token_strs":`...), tokens, spill, appendText)
		}
		return append(dst, '}')
	}, cap(tokens) * model.TokenBytes, err
}

func countInput(f *fields, spec model.Spec, tokenizer model.Tokenizer) (format, int, error) {
	if _, err := translate(f); err != nil {
		return nil, 0, err
	}
	tokens, err := readForCount(f, spec, tokenizer)
	reply := fmt.Appendf(nil, `{"object":"response.input_tokens","input_tokens":%d}`, len(tokens))
	return func(spill) []byte { return reply }, len(reply), inResponseTerms(err)
}

// readForCount reads a body as its completion would, so that the two counts agree. The model may be left out.
func readForCount(f *fields, spec model.Spec, tokenizer model.Tokenizer) ([]model.Token, error) {
	f.members["model"] = json.RawMessage(cmp.Or(string(f.take("model")), string(quote(spec.Name))))
	r := &request{chat: f.members["messages"] != nil && string(f.members["messages"]) != "null", onlyCounts: true}
	err := r.read(f, spec, tokenizer)
	return r.Prompt, err
}
