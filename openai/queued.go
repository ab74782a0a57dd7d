package openai

import (
	"net/http"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/gateway/queue"
)

// releaseTime allows for a lost packet. It is also the most that a request is computed without a bill.
const releaseTime = 500 * time.Millisecond

var errUnconfirmed = overloaded("there was room for this request after a wait, but its proxy did not answer in time")

// generate starts a generation. If a proxy's request waits for room, it is accepted and billed only once the proxy has
// heard that the wait is over. So a proxy that loses this gateway during the wait may refuse the request.
func (s *Server) generate(r *http.Request, request baton.Request) (*baton.Stream, error) {
	shared := connectionOf(r.Context()).stream
	if shared == nil {
		return s.gateway.Generate(r.Context(), request)
	}
	generation, err := s.gateway.Generate(queue.WithNotice(r.Context(), shared.Hold), request)
	if err == nil && !shared.Release(releaseTime) {
		generation.Close()
		return nil, errUnconfirmed
	}
	return generation, err
}
