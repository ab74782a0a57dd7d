package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

var (
	// ErrUnreachable means that no gateway answered.
	ErrUnreachable = errors.New("no gateway answered")
	// ErrLost means that an accepted stream lost its gateway and no other took it on.
	// It wraps the last answer.
	ErrLost = errors.New("the stream lost its gateway and could not be resumed")
	// ErrMalformed means that a stream held something that a gateway does not send.
	ErrMalformed = errors.New("malformed stream")

	errSilent = errors.New("the gateway fell silent")
)

// Refusal means that the cluster cannot take the request now. Nothing ran.
type Refusal struct { //nolint:errname // the docs call it a refusal
	// Status is 429 or 503.
	Status int
	// Code is "overloaded", "no_live_stage" or "draining".
	Code, Message string
	RetryAfter    time.Duration
}

func (e *Refusal) Error() string { return fmt.Sprintf("refused (%s): %s", e.Code, e.Message) }

// StatusError is any other HTTP status, such as 400 for a bad request or 401 for a bad API key.
type StatusError struct {
	Status        int
	Code, Message string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.Status, e.Message) }

// Failure means that the cluster accepted the request and could not finish it.
// The tokens that came before it are right.
type Failure struct { //nolint:errname // the docs call it a failure
	Code, Message string
}

func (e *Failure) Error() string { return fmt.Sprintf("generation failed (%s): %s", e.Code, e.Message) }

// codeGatewayStopped is the one failure that says nothing about the other gateways.
const codeGatewayStopped = "gateway_stopped"

func replyError(reply *http.Response) error {
	var body struct {
		Error struct{ Code, Message string }
	}
	if err := json.NewDecoder(io.LimitReader(reply.Body, 16<<10)).Decode(&body); err != nil || body.Error.Message == "" {
		body.Error.Message = http.StatusText(reply.StatusCode) // a proxy's own page
	}
	if reply.StatusCode != http.StatusTooManyRequests && reply.StatusCode != http.StatusServiceUnavailable {
		return &StatusError{reply.StatusCode, body.Error.Code, body.Error.Message}
	}
	seconds, _ := strconv.Atoi(reply.Header.Get("Retry-After"))
	return &Refusal{reply.StatusCode, body.Error.Code, body.Error.Message, time.Duration(seconds) * time.Second}
}

// hopeless reports whether every gateway would give the same error.
func hopeless(err error) bool {
	status, ok := errors.AsType[*StatusError](err)
	return ok && status.Status < http.StatusInternalServerError && status.Status != http.StatusRequestTimeout
}
