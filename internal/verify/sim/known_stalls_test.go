package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// The stage stays 5 s for a stream that could be resumed. With that stay, its successor's hung call takes the wait past the limit.
func TestKnownAHaltAndAHungCallStallAStream(t *testing.T) {
	t.Parallel()
	ending := func(resumable bool) error {
		s := newScript(t, replicas(1))
		c := s.newClient(0, 20, 200)
		c.request.Resumable = resumable
		s.awaitTokens(c, 5)
		leaving := s.next(record.Stepped, 1).by
		leaving.drainWithin(time.Millisecond)
		s.await("its exit", func() bool { return leaving.dead })
		s.rival(leaving).engine.hangsNext = true
		s.awaitClients()
		s.expect(len(s.hangs) == 1 && len(s.problems) == 0, "%d calls hung: %q", len(s.hangs), s.problems)
		s.expect(c.err == nil || errors.Is(c.err, owner.ErrStalled), "it ended with %v", c.err)
		return c.err
	}
	expectNil(t, ending(false))
	known.Fails(t, "halt-and-hung-call-stall-stream", ending(true))
}
