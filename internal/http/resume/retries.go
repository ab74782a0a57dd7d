package resume

import (
	"context"
	"crypto/sha256"
	"errors"
)

// This file ends a try that its caller has left open and replaced. If it went on, its resumes would cut the retry.

// tried is the same for all tries of a request.
type tried struct {
	ticket, key string
	body        [sha256.Size]byte
}

func (s *Stream) endEarlierTry() {
	s.ctx, s.cancel = context.WithCancelCause(s.ctx)
	s.tried = tried{s.ticket, s.generation.Header.Get("Authorization"), sha256.Sum256(s.generation.Body)}
	before, _ := s.pool.latest.Swap(s.tried, s)
	if earlier, found := before.(*Stream); found {
		earlier.cancel(ErrSuperseded)
		if !earlier.started.Load() {
			s.strays++ // a paused gateway may yet start it
		}
	}
}

// orSuperseded names the cause of such an end.
func (s *Stream) orSuperseded(err error) error {
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(s.ctx), ErrSuperseded) {
		return ErrSuperseded
	}
	return err
}
