package openai

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A body may take bodyBytesPerPosition for each position of the model, and at least minBodyLimit.
	bodyBytesPerPosition = 32
	minBodyLimit         = 1 << 20
	// bodyBudget bounds the bodies that are in memory at once. The first smallBody bytes of each
	// are outside it, so that ordinary requests get through while large ones are refused.
	bodyBudget = 128 << 20
	smallBody  = 16 << 10
	// Parsing takes several times a body's size and a whole core, so large bodies take turns.
	maxLargeParses = 2

	bodyTimeout     = time.Minute
	bodyIdleTimeout = 5 * time.Second
)

// bodies reads request bodies within limits on size, time and total memory.
type bodies struct {
	limit   int
	budget  *semaphore.Weighted
	parsing *semaphore.Weighted
}

func newBodies(maxPositions int) *bodies {
	limit := max(minBodyLimit, min(maxPositions, bodyBudget/4/bodyBytesPerPosition)*bodyBytesPerPosition)
	return &bodies{limit, semaphore.NewWeighted(bodyBudget), semaphore.NewWeighted(maxLargeParses)}
}

// read calls parse with the whole body, which parse must not keep. Memory is charged as bytes
// arrive, so a Content-Length alone reserves nothing.
func (b *bodies) read(w http.ResponseWriter, r *http.Request, parse func([]byte) error) error {
	if r.ContentLength > int64(b.limit) {
		return b.tooLarge()
	}
	most := b.limit + 1 // the spare byte leaves room to find the end
	if r.ContentLength >= 0 {
		most = int(r.ContentLength) + 1
	}
	body := make([]byte, 0, min(most, smallBody))
	free := cap(body)
	defer func() { b.budget.Release(int64(cap(body) - free)) }()

	control, began := http.NewResponseController(w), time.Now()
	for done := false; !done; {
		if len(body) == cap(body) {
			size := min(most, 2*cap(body))
			if !b.budget.TryAcquire(int64(size - cap(body))) {
				return overloaded("too many large requests are being received")
			}
			body = append(make([]byte, 0, size), body...)
		}
		// net/http clears this deadline when the body ends.
		_ = control.SetReadDeadline(time.Now().Add(min(bodyIdleTimeout, bodyTimeout-time.Since(began))))
		n, err := r.Body.Read(body[len(body):cap(body)])
		body, done = body[:len(body)+n], errors.Is(err, io.EOF)
		switch {
		case len(body) > b.limit:
			return b.tooLarge()
		case errors.Is(err, os.ErrDeadlineExceeded):
			return newError(http.StatusRequestTimeout, "request_timeout",
				"the request body must come within %v, with no pause of %v", bodyTimeout, bodyIdleTimeout)
		case err != nil && !done:
			return newError(http.StatusBadRequest, "invalid_request", "reading the request body: %v", err)
		}
	}
	w.Header().Del("Connection")

	if len(body) > smallBody {
		if err := b.parsing.Acquire(r.Context(), 1); err != nil {
			return err
		}
		defer b.parsing.Release(1)
	}
	return parse(body)
}

func (b *bodies) tooLarge() error {
	return newError(http.StatusRequestEntityTooLarge, "request_too_large", "the request body is over the limit of %d bytes", b.limit)
}
