package openai

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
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
	if err := s.mayRead(account); err != nil {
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
	var reply []byte
	err := s.bodies.read(w, r, &claim{resource: s.bodies.memory, account: account}, func(f *fields) (err error) {
		reply, err = answer(f, s.spec, s.tokenizerFor(r.Context(), model.Asker{Client: account.client, Arrived: arrived, Aside: f.aside}))
		return err
	})
	if err == nil {
		writeJSON(w, http.StatusOK, reply)
	}
	return err
}

func tokenize(f *fields, spec model.Spec, tokenizer model.Tokenizer) ([]byte, error) {
	wantsTexts := f.boolean("return_token_strs")
	tokens, err := readForCount(f, spec, tokenizer)
	if err != nil {
		return nil, err
	}
	reply := struct {
		Count  int           `json:"count"`
		Limit  int           `json:"max_model_len"`
		Tokens []model.Token `json:"tokens"`
		Texts  []string      `json:"token_strs,omitzero"`
	}{Count: len(tokens), Limit: spec.MaxPositions, Tokens: append([]model.Token{}, tokens...)}
	if wantsTexts {
		reply.Texts = make([]string, len(tokens))
		for i, token := range tokens {
			reply.Texts[i] = string(tokenizer.AppendText(nil, token))
		}
	}
	return json.Marshal(reply)
}

func countInput(f *fields, spec model.Spec, tokenizer model.Tokenizer) ([]byte, error) {
	if _, err := translate(f); err != nil {
		return nil, err
	}
	tokens, err := readForCount(f, spec, tokenizer)
	return fmt.Appendf(nil, `{"object":"response.input_tokens","input_tokens":%d}`, len(tokens)), inResponseTerms(err)
}

// readForCount reads a body as its completion would, so that the two counts agree. The model may be left out.
func readForCount(f *fields, spec model.Spec, tokenizer model.Tokenizer) ([]model.Token, error) {
	f.members["model"] = json.RawMessage(cmp.Or(string(f.take("model")), string(quote(spec.Name))))
	r := &request{chat: f.members["messages"] != nil && string(f.members["messages"]) != "null", onlyCounts: true}
	err := r.read(f, spec, tokenizer)
	return r.Prompt, err
}
