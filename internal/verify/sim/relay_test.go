package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

func TestAResumeDoesNotWaitForGatewaysThatRefuseItsDials(t *testing.T) {
	s := newCells(t)
	c := s.streamingVia(s.gatewaysOf(1)[0], 100)
	c.stream, c.via = nil, s.gatewaysOf(3)[0]
	for _, p := range s.gatewaysOf(1) {
		s.kill(p)
	}
	since := s.now
	c.connect()
	waited := s.next(record.Began, 0).At - since
	measured(t, "a gateway took the resume after %v", waited)
	s.expect(waited < 200*time.Millisecond, "want under 200 ms")
	s.finish()
	s.expect(c.reused >= 100, "it took over %d positions", c.reused)
}
