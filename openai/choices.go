package openai

import (
	"context"
	"net"
	"net/http"

	"fernhollow.example/baton/internal/http/choices"
)

// severalError is what reading a request gives in place of one completion, if it asks for more.
type severalError struct{ *choices.Request }

func (severalError) Error() string { return "the request has several choices" }

// readCount refuses an n that package choices has not taken.
func readCount(f *fields) {
	switch count := f.integer("n", 1); {
	case count > choices.Most:
		f.fail(badField("n", "invalid_value", "is %d, and the limit is %d", count, choices.Most))
	case count > 1:
		f.fail(badField("n", "unsupported_parameter", "must be 1 in a resumable stream or a count; baton proxy resumes each choice for you"))
	}
}

// serveChoices sends a request for each choice to the server's own port, since a stream writes straight to its connection.
func (s *Server) serveChoices(w http.ResponseWriter, r *http.Request, account *account, request *choices.Request) error {
	if request.Streams() && !r.ProtoAtLeast(1, 1) {
		w.Header().Set("Upgrade", "HTTP/1.1")
		return errOldHTTP
	}
	defer s.gateway.BeginReply()()
	memory := &claim{resource: s.bodies.memory, account: account}
	defer memory.release()
	own := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	transport := &http.Transport{
		DisableKeepAlives: true, DisableCompression: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, own.Network(), own.String())
		},
	}
	held := 0
	return choices.Server{
		Send: func(choice *http.Request) (*http.Response, error) {
			choice.URL.Scheme, choice.URL.Host = "http", "localhost"
			reply, err := transport.RoundTrip(choice)
			if err != nil {
				return nil, newError(http.StatusServiceUnavailable, "draining", "the gateway could not start a choice: %v", err)
			}
			return reply, nil
		},
		Hold: func(bytes int) error {
			if held += bytes; held > smallBody && !memory.grow(int64(bytes)) {
				return errNoMemory
			}
			return nil
		},
	}.Serve(w, r, request)
}
