package client

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"fernhollow.example/baton/internal/http/resume"
)

var (
	// ErrUnreachable means that no gateway answered.
	ErrUnreachable = resume.ErrUnreachable
	// ErrLost means that an accepted stream lost its gateway and no other took it on.
	// It wraps the last answer.
	ErrLost = errors.New("the stream lost its gateway and could not be resumed")
	// ErrMalformed means that a stream held something that a gateway does not send.
	ErrMalformed = resume.ErrMalformed
)

// Refusal means that the cluster cannot take the request now. Nothing ran.
type Refusal struct { //nolint:errname // the docs call it a refusal
	// Status is 429 or 503.
	Status int
	// Code is "overloaded", "no_live_stage", "draining", "no_tokenizer", or a proxy's "no_gateway".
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

// translate turns an error of package resume into this package's.
func translate(err error) error {
	if lost, ok := errors.AsType[*resume.LostError](err); ok {
		return fmt.Errorf("%w: %w", ErrLost, translate(lost.Answer))
	}
	if failed, ok := errors.AsType[*resume.FailedError](err); ok {
		return &Failure{failed.Code, failed.Message}
	}
	reply, ok := errors.AsType[*resume.Reply](err)
	switch {
	case !ok:
		return err
	case !reply.IsRefusal():
		return &StatusError{reply.Status, reply.Code, reply.Message}
	}
	seconds, _ := strconv.Atoi(reply.Header.Get("Retry-After"))
	return &Refusal{reply.Status, reply.Code, reply.Message, time.Duration(seconds) * time.Second}
}
