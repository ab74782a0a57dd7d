package proxy

import (
	"context"
	"io"
	"maps"
	"net/http"
	"time"

	"fernhollow.example/baton/internal/http/resume"
)

// pass answers a request that starts no generation. It keeps none of the reply, since a list of tokens
// can be many times as large as its text.
func (s *Server) pass(ctx context.Context, w http.ResponseWriter, request resume.Request) error {
	return s.gateways.Fetch(ctx, request, func(header http.Header, body io.Reader) {
		maps.Copy(w.Header(), endToEnd(header))
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stallLimit)) // a failure shows in the write
		if _, err := io.Copy(w, body); err != nil {
			panic(http.ErrAbortHandler) // a clean end would pass for the whole reply
		}
	})
}
