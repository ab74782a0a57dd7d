package proxy

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/http/resume"
)

const (
	// maxBodyBytes is the most that any gateway takes, and maxSeenBytes what it lets a resume add.
	maxBodyBytes, maxSeenBytes = 32 << 20, 12<<20 + 16<<10
	// bodyBudget bounds what the running requests hold: their bodies, for resuming, and their replies. The first
	// smallBody bytes of each are outside it, so ordinary requests get through while large ones are refused.
	bodyBudget = 512 << 20
	smallBody  = 16 << 10

	bodyTimeout     = time.Minute
	bodyIdleTimeout = 5 * time.Second
)

var (
	errBodyBudget = newError(http.StatusTooManyRequests, "overloaded", "overloaded: the proxy holds too many large requests and replies")
	errTooLarge   = newError(http.StatusRequestEntityTooLarge, "request_too_large", "the request body is over the limit of %d bytes", maxBodyBytes)
)

// body is a request's body, which is read in two steps. Anyone may send a small one, which costs no more
// than a connection does. A large or gzipped one is read only once its API key is known to be good.
type body struct {
	bytes   []byte
	large   bool
	gzipped bool

	w     http.ResponseWriter
	r     *http.Request
	began time.Time
}

func bodyLimit(r *http.Request) int64 {
	if r.Header.Get(resume.CursorHeader) != "" {
		return maxBodyBytes + maxSeenBytes
	}
	return maxBodyBytes
}

// beginBody reads a body if it is small.
func beginBody(w http.ResponseWriter, r *http.Request) (*body, error) {
	if r.ContentLength > bodyLimit(r) {
		return nil, errTooLarge
	}
	coding := strings.ToLower(r.Header.Get("Content-Encoding"))
	b := &body{gzipped: coding == "gzip" || coding == "x-gzip", w: w, r: r, began: time.Now()}
	if b.large = b.gzipped || r.ContentLength > smallBody; b.large || r.ContentLength == 0 {
		return b, nil
	}
	var err error
	b.bytes, err = io.ReadAll(io.LimitReader(b, smallBody+1))
	b.large = len(b.bytes) > smallBody
	return b, explainBody(err)
}

// finish returns all of it, unzipped, and charges that to a tab.
func (b *body) finish(memory *tab) (all []byte, err error) {
	if all = b.bytes; b.large {
		m := &meter{Reader: io.MultiReader(bytes.NewReader(b.bytes), b), memory: memory, limit: bodyLimit(b.r)}
		if b.gzipped {
			b.r.Header.Del("Content-Encoding")
			m.Reader, err = gzip.NewReader(m.Reader)
		}
		if err == nil {
			all, err = io.ReadAll(m)
		}
	}
	if err == nil {
		connlimit.KeepAlive(b.w, b.r)
	}
	return all, explainBody(err)
}

// Read reads what the client sends, within the limits on time.
func (b *body) Read(p []byte) (int, error) {
	control := http.NewResponseController(b.w)
	_ = control.SetReadDeadline(time.Now().Add(min(bodyIdleTimeout, bodyTimeout-time.Since(b.began))))
	n, err := b.r.Body.Read(p)
	if errors.Is(err, io.EOF) {
		_ = control.SetReadDeadline(time.Time{}) // or it would cancel the request
	}
	return n, err
}

func explainBody(err error) error {
	switch {
	case err == nil, errors.Is(err, errBodyBudget), errors.Is(err, errTooLarge):
		return err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return newError(http.StatusRequestTimeout, "request_timeout", "the request body must come within %v, with no pause of %v", bodyTimeout, bodyIdleTimeout)
	}
	return newError(http.StatusBadRequest, "invalid_request", "reading the request body: %v", err)
}

// meter charges a body to the budget as it arrives, so a Content-Length alone reserves nothing.
type meter struct {
	io.Reader
	memory      *tab
	limit, read int64
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	if m.read += int64(n); m.read > m.limit {
		return 0, errTooLarge
	}
	if !m.memory.Reserve(int(m.read)) {
		return 0, errBodyBudget
	}
	return n, err
}
