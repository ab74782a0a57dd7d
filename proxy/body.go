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

	"fernhollow.example/baton/internal/base/shares"
	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/http/resume"
)

const (
	// maxBodyBytes is the most that any gateway takes, and maxSeenBytes what it lets a resume add.
	maxBodyBytes, maxSeenBytes = 32 << 20, 12<<20 + 16<<10
	// bodyBudget bounds the bodies of the running requests, which are kept for resuming. The first
	// smallBody bytes of each are outside it, so ordinary requests get through while large ones are refused.
	bodyBudget = 512 << 20
	smallBody  = 16 << 10

	bodyTimeout     = time.Minute
	bodyIdleTimeout = 5 * time.Second
)

var (
	errBodyBudget = newError(http.StatusTooManyRequests, "overloaded", "overloaded: the proxy holds too many large requests")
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

// finish reads the rest, unzipped, and charges it to a meter.
func (b *body) finish(m *meter) (err error) {
	if b.large {
		m.Reader = io.MultiReader(bytes.NewReader(b.bytes), b)
		if b.gzipped {
			b.r.Header.Del("Content-Encoding")
			m.Reader, err = gzip.NewReader(m.Reader)
		}
		if err == nil {
			b.bytes, err = io.ReadAll(m)
		}
	}
	if err == nil {
		connlimit.KeepAlive(b.w, b.r)
	}
	return explainBody(err)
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
	budget        *shares.Pool[keyDigest]
	holder        shares.Holder[keyDigest]
	limit         int64
	read, charged int64
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	if m.read += int64(n); m.read > m.limit {
		return 0, errTooLarge
	}
	if owed := m.read - smallBody - m.charged; owed > 0 {
		if !m.budget.Take(m.holder, owed) {
			return 0, errBodyBudget
		}
		m.charged += owed
	}
	return n, err
}

func (m *meter) release() { m.budget.Give(m.holder.Key, m.charged) }
