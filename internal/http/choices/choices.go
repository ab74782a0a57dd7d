// Package choices answers a request that has "n" by making one request for each choice, and joining the replies.
// Each choice is then a completion like any other, which is admitted, moved, resumed and billed by itself.
package choices

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"fernhollow.example/baton/internal/base/ticket"
	"fernhollow.example/baton/internal/http/jsonobject"
	"fernhollow.example/baton/internal/http/resume"
)

// Most is the largest n.
const Most = 16

// Request asks for several choices.
type Request struct {
	count   int
	members map[string]json.RawMessage // without n
	stream  bool
}

// Of returns the request that a body's members make, and then keeps them. It returns nil unless
// they ask for 2 to Most choices. A cursor names one completion, so it also does for a client that resumes.
func Of(members map[string]json.RawMessage, header http.Header) *Request {
	if members["n"] == nil {
		return nil
	}
	count, _ := strconv.ParseFloat(string(members["n"]), 64) // anything else is for a gateway to refuse
	stream := string(members["stream"]) == "true"
	resumes := stream && string(members["resumable"]) == "true" || header.Get("Last-Event-ID") != ""
	if count < 2 || count > Most || count != float64(int(count)) || resumes {
		return nil
	}
	delete(members, "n")
	return &Request{int(count), members, stream}
}

// Streams reports whether the answer is a stream.
func (q *Request) Streams() bool { return q.stream }

// Server is what answers each choice.
type Server struct {
	// Send is as [http.RoundTripper].
	Send func(*http.Request) (*http.Response, error)
	// Hold is told of each further part of the bodies and replies that is kept, one call at a time. Its error ends the request.
	Hold func(bytes int) error
	// BeforeWrite, if set, is called before each write to the client.
	BeforeWrite func()
}

// ErrMalformed says that a choice's reply is not one of baton's.
var ErrMalformed = errors.New("a choice's reply is malformed")

// Serve answers r. If any choice is refused or fails, that is the answer, and the others are cancelled.
// It returns an error only if it has sent nothing.
func (s Server) Serve(w http.ResponseWriter, r *http.Request, q *Request) error {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	requests, err := q.split(ctx, r, s.Hold)
	if err != nil {
		return err
	}
	replies := make([]reply, len(requests))
	var sent sync.WaitGroup
	var holding sync.Mutex
	hold := func(bytes int) error {
		holding.Lock()
		defer holding.Unlock()
		return s.Hold(bytes)
	}
	for i, request := range requests {
		sent.Go(func() {
			if err := replies[i].fetch(s.Send, request, q.stream, hold); err != nil {
				cancel(err)
			}
		})
	}
	sent.Wait()
	for _, reply := range replies {
		if reply.Response != nil {
			defer reply.Body.Close()
		}
	}

	out := &writer{ResponseWriter: w, before: s.BeforeWrite}
	if refused, ok := errors.AsType[*reply](context.Cause(ctx)); ok {
		out.whole(refused, refused.body)
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if q.stream {
		joinStreams(out, replies, cancel)
		return nil
	}
	parts, err := joinWhole(replies)
	if err == nil {
		out.whole(&replies[0], parts...)
	}
	return err
}

// split gives choice i the seed plus i, so that the first is the answer that n=1 would get.
func (q *Request) split(ctx context.Context, r *http.Request, hold func(int) error) (requests []*http.Request, err error) {
	var seed *int64
	seeded := json.Unmarshal(q.members["seed"], &seed) == nil && seed != nil
	for i := range q.count {
		if seeded {
			q.members["seed"] = strconv.AppendInt(nil, *seed+int64(i), 10)
		}
		body := jsonobject.Append(nil, q.members)
		if err := hold(len(body)); err != nil {
			return nil, err
		}
		request := r.Clone(ctx)
		request.Body, request.ContentLength, request.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
		request.RequestURI, request.Close = "", false
		// A ticket would give all the choices one id.
		for _, name := range []string{ticket.Header, "Content-Encoding", "Accept-Encoding", "Expect", "Connection"} {
			request.Header.Del(name)
		}
		// While one waited for room the others would run, and be billed though it is then refused.
		request.Header.Set(resume.NoQueueHeader, "1")
		requests = append(requests, request)
	}
	q.members = nil
	return requests, nil
}

// reply is one choice's. As an error, it is one that refuses.
type reply struct {
	*http.Response
	body []byte // unless it is a stream
}

func (r *reply) Error() string { return r.Status }

func (r *reply) fetch(send func(*http.Request) (*http.Response, error), request *http.Request, stream bool, hold func(int) error) (err error) {
	if r.Response, err = send(request); err != nil || stream && r.StatusCode == http.StatusOK { //nolint:bodyclose // Serve does
		return err
	}
	for part := make([]byte, 4<<10); err == nil; {
		var n int
		n, err = r.Body.Read(part)
		if refusal := hold(n); refusal != nil {
			return refusal
		}
		r.body = append(r.body, part[:n]...)
	}
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case r.StatusCode != http.StatusOK:
		return r
	}
	return nil
}

// writer is the client's side.
type writer struct {
	http.ResponseWriter
	before func()
}

func (w *writer) begin(like *reply) {
	like.Header.Del("Content-Length")
	if like.StatusCode != http.StatusServiceUnavailable { // after which a client should dial again
		like.Header.Del("Connection")
	}
	maps.Copy(w.Header(), like.Header)
}

func (w *writer) write(parts ...[]byte) (err error) {
	for _, part := range slices.DeleteFunc(parts, func(part []byte) bool { return len(part) == 0 }) {
		if w.before != nil {
			w.before()
		}
		if _, err = w.Write(part); err != nil {
			break
		}
	}
	return err
}

func (w *writer) whole(like *reply, parts ...[]byte) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	w.begin(like)
	w.Header().Set("Content-Length", strconv.Itoa(length))
	w.WriteHeader(like.StatusCode)
	_ = w.write(parts...) // a client that has left needs no answer
}
