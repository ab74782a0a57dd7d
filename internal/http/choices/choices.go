// Package choices answers a request that has "n" by making one request for each choice, and joining the replies.
// Each choice is then a completion like any other, which is moved, resumed and billed by itself. But they are admitted
// together: the first asks for the room of all, and the others are sent only once it has been accepted.
package choices

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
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
	fetch := func(i int, send func(*http.Request) (*http.Response, error)) {
		sent.Go(func() {
			if err := replies[i].fetch(send, requests[i], q.stream, hold); err != nil {
				cancel(err)
			}
		})
	}
	admitted := make(chan string, 1)
	fetch(0, func(first *http.Request) (*http.Response, error) { return s.sendFirst(first, q.count-1, admitted) })
	select {
	case <-ctx.Done():
	case pass := <-admitted:
		for i := 1; i < q.count; i++ {
			requests[i].Header.Set(resume.PassHeader, pass)
			fetch(i, s.Send)
		}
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

// sendFirst reports the pass for the choice's siblings as soon as that is accepted. It is "" from an older gateway.
func (s Server) sendFirst(r *http.Request, siblings int, admitted chan<- string) (*http.Response, error) {
	admit := func(header http.Header) {
		select {
		case admitted <- header.Get(resume.PassHeader):
		default:
		}
	}
	r.Header.Set(resume.SiblingsHeader, strconv.Itoa(siblings))
	reply, err := s.Send(r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
			admit(http.Header(header))
			return nil
		},
	})))
	if err == nil && reply.StatusCode == http.StatusOK {
		admit(reply.Header)
	}
	return reply, err
}

// Admit tells the sender of a first choice that it has been accepted. Only a stream has its status at that time.
func Admit(w http.ResponseWriter, pass string, stream bool) {
	if w.Header().Set(resume.PassHeader, pass); !stream {
		w.WriteHeader(http.StatusEarlyHints)
	}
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
		for _, name := range []string{ticket.Header, resume.SiblingsHeader, resume.PassHeader, "Content-Encoding", "Accept-Encoding", "Expect", "Connection"} {
			request.Header.Del(name)
		}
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
	like.Header.Del(resume.PassHeader)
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
