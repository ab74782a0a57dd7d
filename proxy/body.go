package proxy

import (
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"

	"fernhollow.example/baton/internal/runtime/connlimit"
)

const (
	// maxBodyBytes is the most that any gateway takes.
	maxBodyBytes = 32 << 20
	// bodyBudget bounds the bodies of the running requests, which are kept for resuming. The first
	// smallBody bytes of each are outside it, so ordinary requests get through while large ones are refused.
	bodyBudget = 512 << 20
	smallBody  = 16 << 10
)

var errBodyBudget = newError(http.StatusTooManyRequests, "overloaded", "overloaded: the proxy holds too many large requests")

// readBody returns a request's whole body, unzipped. It counts against the budget until release,
// which must be called even after an error.
func (s *Server) readBody(w http.ResponseWriter, r *http.Request) (body []byte, release func(), err error) {
	meter := &meter{server: s, Reader: r.Body}
	if coding := strings.ToLower(r.Header.Get("Content-Encoding")); coding == "gzip" || coding == "x-gzip" {
		r.Header.Del("Content-Encoding")
		meter.Reader, err = gzip.NewReader(r.Body)
	}
	if r.ContentLength > maxBodyBytes {
		err = &http.MaxBytesError{}
	}
	if err == nil {
		body, err = io.ReadAll(http.MaxBytesReader(w, io.NopCloser(meter), maxBodyBytes))
	}
	_, tooLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case err == nil:
		connlimit.KeepAlive(w, r)
	case tooLarge:
		err = newError(http.StatusRequestEntityTooLarge, "request_too_large", "the request body is over the limit of %d bytes", maxBodyBytes)
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = newError(http.StatusRequestTimeout, "request_timeout", "the request body must come within %v", bodyTimeout)
	case !errors.Is(err, errBodyBudget):
		err = newError(http.StatusBadRequest, "invalid_request", "reading the request body: %v", err)
	}
	return body, meter.release, err
}

// meter charges a body to the budget as it arrives, so a Content-Length alone reserves nothing.
type meter struct {
	io.Reader
	server        *Server
	read, charged int64
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	m.read += int64(n)
	if owed := m.read - smallBody - m.charged; owed > 0 {
		if !m.server.bodies.TryAcquire(owed) {
			return 0, errBodyBudget
		}
		m.charged += owed
	}
	return n, err
}

func (m *meter) release() { m.server.bodies.Release(m.charged) }
