package openai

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
)

const (
	// A body may take bodyBytesPerPosition for each position of the model, and at least minBodyLimit.
	bodyBytesPerPosition = 32
	minBodyLimit         = 1 << 20
	// A resume adds the tokens seen to a body that may have been at the limit.
	seenBytesPerPosition = len("4294967295, ")
	// bodyBudget bounds the bodies that are in memory at once, with half as much again for resumes.
	// The first smallBody bytes of each are outside it, so that ordinary requests always get through.
	bodyBudget = 128 << 20
	smallBody  = 16 << 10

	bodyTimeout     = time.Minute
	bodyIdleTimeout = 5 * time.Second
)

// bodies reads request bodies within limits on size, time and total memory.
type bodies struct {
	limit   int
	forSeen int // what a resume may add
	memory  resource
	parsing parsing
}

func newBodies(maxPositions int) *bodies {
	positions := min(maxPositions, bodyBudget/4/bodyBytesPerPosition)
	limit, forSeen := max(minBodyLimit, positions*bodyBytesPerPosition), smallBody+positions*seenBytesPerPosition
	return &bodies{limit, forSeen, resource{newPool(bodyBudget), newPool(bodyBudget / 2)}, newParsing()}
}

func (b *bodies) limitOf(r *http.Request) int {
	if r.Header.Get(cursorHeader) != "" {
		return b.limit + b.forSeen
	}
	return b.limit
}

// read calls parse with the body's fields.
func (b *bodies) read(w http.ResponseWriter, r *http.Request, memory *claim, parse func(*fields) error) error {
	gzipped, err := isGzipped(w, r)
	if err != nil {
		return err
	}
	defer memory.release()
	body, err := b.receive(w, r, memory)
	if err != nil {
		return err
	}
	connlimit.KeepAlive(w, r)
	large := gzipped || len(body) > smallBody
	own := &heldTurn{await: func() (func(), error) {
		return b.parsing.await(r.Context(), memory.account, memory.laneOf(largeBodies))
	}}
	defer own.release()
	if large {
		if err := own.take(); err != nil {
			return err
		}
	}
	if gzipped {
		if body, err = unzip(body, b.limitOf(r)); err != nil {
			return err
		}
		if len(body) > smallBody && !memory.grow(int64(len(body)-smallBody)) { // it may wait for the tokenizer, with no turn
			return errNoMemory
		}
	}
	f, err := newFields(body)
	if err != nil {
		return err
	}
	if large {
		f.aside = own.aside
	} else {
		f.awaitTurn = func() (func(), error) {
			return b.parsing.await(r.Context(), memory.account, memory.laneOf(smallFields))
		}
	}
	return parse(f)
}

// received is a body that has been read to its end.
type received struct {
	io.ReadCloser
	bytes []byte
}

// receive charges memory as bytes arrive, so a Content-Length alone reserves nothing.
func (b *bodies) receive(w http.ResponseWriter, r *http.Request, memory *claim) ([]byte, error) {
	if body, ok := r.Body.(*received); ok {
		defer func() { body.bytes = nil }() // or the request would keep it for as long as its stream runs
		if len(body.bytes) > smallBody && !memory.grow(int64(len(body.bytes)-smallBody)) {
			return nil, errNoMemory
		}
		return body.bytes, nil
	}
	limit := b.limitOf(r)
	if r.ContentLength > int64(limit) {
		return nil, tooLarge(limit)
	}
	most := limit + 1 // the spare byte leaves room to find the end
	if r.ContentLength >= 0 {
		most = int(r.ContentLength) + 1
	}
	body := make([]byte, 0, min(most, smallBody))
	control, began := http.NewResponseController(w), time.Now()
	for {
		if len(body) == cap(body) {
			size := min(most, 2*cap(body))
			if !memory.grow(int64(size - cap(body))) {
				return nil, errNoMemory
			}
			body = append(make([]byte, 0, size), body...)
		}
		// net/http clears this deadline when the body ends.
		_ = control.SetReadDeadline(time.Now().Add(min(bodyIdleTimeout, bodyTimeout-time.Since(began))))
		n, err := r.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		switch {
		case len(body) > limit:
			return nil, tooLarge(limit)
		case errors.Is(err, io.EOF):
			return body, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, newError(http.StatusRequestTimeout, "request_timeout",
				"the request body must come within %v, with no pause of %v", bodyTimeout, bodyIdleTimeout)
		case err != nil:
			return nil, newError(http.StatusBadRequest, "invalid_request", "reading the request body: %v", err)
		}
	}
}

func isGzipped(w http.ResponseWriter, r *http.Request) (bool, error) {
	encoding := strings.ToLower(strings.Join(r.Header.Values("Content-Encoding"), ", "))
	switch encoding {
	case "", "identity":
		return false, nil
	case "gzip", "x-gzip":
		return true, nil
	}
	w.Header().Set("Accept-Encoding", "gzip")
	return false, newError(http.StatusUnsupportedMediaType, "unsupported_encoding",
		"Content-Encoding %.40q is not supported; send the body plain or with gzip", encoding)
}

// unzip needs a turn at parsing, which bounds the memory that it takes.
func unzip(zipped []byte, limit int) (body []byte, err error) {
	reader, err := gzip.NewReader(bytes.NewReader(zipped))
	if err == nil {
		body, err = io.ReadAll(io.LimitReader(reader, int64(limit)+1))
	}
	switch {
	case err != nil:
		return nil, newError(http.StatusBadRequest, "invalid_request", "the request body is not valid gzip: %v", err)
	case len(body) > limit:
		return nil, tooLarge(limit)
	}
	return body, nil
}

func tooLarge(limit int) error {
	return newError(http.StatusRequestEntityTooLarge, "request_too_large", "the request body is over the limit of %d bytes", limit)
}
