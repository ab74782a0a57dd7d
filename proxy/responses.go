package proxy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/internal/http/resume"
)

// This file serves /v1/responses. Gateways see only a chat, so it is resumed like any other.

// appendResponseEvents appends the events that follow from one of the chat's.
func (c *completion) appendResponseEvents(dst, data []byte) ([]byte, error) {
	dst, err := c.response.Append(dst, data)
	if err != nil {
		err = fmt.Errorf("%w: %w", resume.ErrMalformed, err)
	}
	return dst, err
}

func (c *completion) wholeResponse(events *resume.Stream) ([]byte, error) {
	event, err := events.Next()
	for ; err == nil; event, err = events.Next() {
		if _, err := c.appendResponseEvents(nil, event.Data); err != nil {
			return nil, err
		}
		c.hold(events, 0)
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	_, err = c.appendResponseEvents(nil, []byte(done))
	return c.response.Whole(), err
}

// inClientsTerms has a gateway's error about a response's chat name the field that the client sent.
func (c *completion) inClientsTerms(err error) error {
	reply, ok := errors.AsType[*resume.Reply](err)
	var body struct{ Error struct{ Param string } }
	if c.response == nil || !ok || reply.Status != http.StatusBadRequest || json.Unmarshal(reply.Body, &body) != nil {
		return err
	}
	reworded, param := *reply, body.Error.Param
	for _, before := range []string{`"message":"`, `"param":"`} {
		reworded.Body = bytes.Replace(reworded.Body, []byte(before+param), []byte(before+responses.FieldName(param)), 1)
	}
	return &reworded
}
