package relay

import (
	"errors"
	"time"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
)

// sentinels are the errors that callers tell apart. Their order is part of the protocol.
var sentinels = []error{
	owner.ErrStalled, owner.ErrDiverged, owner.ErrOtherBuild, owner.ErrMiscomputed, owner.ErrModel, owner.ErrPoisonous,
	owner.ErrCutOff, owner.ErrHandedOff, owner.ErrSuperseded, owner.ErrCancelled,
	placement.ErrNoLiveStage, placement.ErrTooLarge,
}

// outcome is an error on its way to another gateway. Its zero value is none.
type outcome struct {
	text       string
	matches    uint32 // a bit for each of the sentinels
	overloaded bool
	retryAfter time.Duration
}

func outcomeOf(err error) (o outcome) {
	if err == nil {
		return o
	}
	if overloaded, ok := errors.AsType[*placement.OverloadedError](err); ok {
		return outcome{text: overloaded.Cause, overloaded: true, retryAfter: overloaded.RetryAfter}
	}
	o.text = err.Error()
	for bit, sentinel := range sentinels {
		if errors.Is(err, sentinel) {
			o.matches |= 1 << bit
		}
	}
	return o
}

func (o *outcome) err() error {
	switch {
	case *o == outcome{}:
		return nil
	case o.overloaded:
		return &placement.OverloadedError{Cause: o.text, RetryAfter: o.retryAfter}
	}
	err := &remoteError{text: o.text}
	for bit, sentinel := range sentinels {
		if o.matches&(1<<bit) != 0 {
			err.matches = append(err.matches, sentinel)
		}
	}
	return err
}

func (o *outcome) fields(c *codec.Codec) {
	c.String(&o.text)
	c.Uint32(&o.matches)
	c.Bool(&o.overloaded)
	c.Span(&o.retryAfter)
}

type remoteError struct {
	text    string
	matches []error
}

func (e *remoteError) Error() string   { return e.text }
func (e *remoteError) Unwrap() []error { return e.matches }
