package openai

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/model"
)

// This file serves /v1/responses as a streamed chat, whose events package responses translates.

// translate turns the members of a request for a response into a chat's.
func translate(f *fields) (*responses.Reply, error) {
	chat, reply, err := responses.Translate(f.members)
	if bad, ok := errors.AsType[*responses.FieldError](err); ok {
		return nil, badField(bad.Field, bad.Code, "%s", bad.Complaint)
	}
	f.members = chat
	return reply, nil
}

func readResponseRequest(f *fields, spec model.Spec, tokenizer model.Tokenizer) (*request, error) {
	reply, err := translate(f)
	if err != nil {
		return nil, err
	}
	r, err := readRequest(f, true, spec, tokenizer)
	if err != nil {
		return nil, err
	}
	r.response = reply
	return r, nil
}

// inResponseTerms has an error about the chat name the field that the client sent.
func inResponseTerms(err error) error {
	known, ok := errors.AsType[*apiError](err)
	if !ok || !strings.HasPrefix(known.message, known.param) {
		return err
	}
	reworded := *known
	reworded.param = responses.FieldName(known.param)
	reworded.message = reworded.param + known.message[len(known.param):]
	return &reworded
}

// sendWholeResponse answers a request for a response that is not streamed.
func (c *completion) sendWholeResponse(ctx context.Context, w http.ResponseWriter) error {
	var chunk []byte
	var malformed error
	add := func(data []byte) {
		chunk = data[:0]
		if malformed == nil {
			_, malformed = c.response.Append(nil, data)
			c.hold(0)
		}
	}
	finish, last, err := c.collect(ctx, func(_ model.Token, next piece) { add(c.reply.appendChoice(chunk, next, nil, "", c.count)) })
	if err != nil {
		return err
	}
	add(c.reply.appendChoice(chunk, last, nil, finish, c.count))
	add(c.reply.appendUsageChunk(chunk, c.count))
	add([]byte("[DONE]"))
	if malformed == nil {
		whole := c.response.Whole()
		c.hold(cap(whole))
		writeJSON(w, http.StatusOK, whole)
	}
	return malformed
}
