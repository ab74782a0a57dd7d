package proxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"fernhollow.example/baton/internal/http/choices"
)

// serveChoices relays each choice as a request of its own, so that each is resumed by itself.
func (s *Server) serveChoices(w http.ResponseWriter, r *http.Request, request *choices.Request, memory *tab) error {
	held := 0
	return choices.Server{
		Send: s.relayChoice,
		Hold: func(bytes int) error {
			if held += bytes; !memory.Reserve(held) {
				return errBodyBudget
			}
			return nil
		},
		BeforeWrite: func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stallLimit)) }, // a failure shows in the write
	}.Serve(w, r, request)
}

// relayChoice returns the reply that a client would get, once it has begun.
func (s *Server) relayChoice(r *http.Request) (*http.Response, error) {
	// The client's connection is among the context's values, and a choice must not write to that.
	ctx, cancel := context.WithCancelCause(context.Background())
	stop := context.AfterFunc(r.Context(), func() { cancel(context.Cause(r.Context())) })
	body, pipe := io.Pipe()
	w := &pipedReply{header: http.Header{}, PipeWriter: pipe, begun: make(chan *http.Response, 1), trace: httptrace.ContextClientTrace(r.Context())}
	go func() {
		defer cancel(nil)
		defer stop()
		defer func() {
			if cause := recover(); cause != nil { // as net/http does
				pipe.CloseWithError(fmt.Errorf("a choice was cut: %v", cause))
			}
			w.Flush()
			pipe.Close()
		}()
		if err := s.runChoice(w, r.WithContext(ctx)); err != nil {
			writeReply(w, s.speakForAll(explain(ctx, err)))
		}
	}()
	reply := <-w.begun
	reply.Body = body
	return reply, nil
}

func (s *Server) runChoice(w http.ResponseWriter, r *http.Request) error {
	leave, err := s.admit(r)
	if err != nil {
		return err
	}
	defer leave()
	memory := s.bodies.Open(holderOf(r.Header), smallBody)
	defer memory.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	return s.relay(w, r, body, &memory)
}

// pipedReply is an [http.ResponseWriter] whose client is in this process.
type pipedReply struct {
	*io.PipeWriter
	header http.Header // nil once it is sent
	begun  chan *http.Response
	trace  *httptrace.ClientTrace // may be nil
}

func (p *pipedReply) Header() http.Header { return p.header }

func (p *pipedReply) WriteHeader(status int) {
	switch {
	case status < http.StatusOK:
		if p.trace != nil && p.trace.Got1xxResponse != nil {
			_ = p.trace.Got1xxResponse(status, textproto.MIMEHeader(p.header)) // which refuses none
		}
	case p.header != nil:
		p.begun <- &http.Response{StatusCode: status, Header: p.header}
		p.header = nil
	}
}

func (p *pipedReply) Flush() { p.WriteHeader(http.StatusOK) }

func (p *pipedReply) Write(data []byte) (int, error) {
	if p.Flush(); len(data) == 0 {
		return 0, nil
	}
	return p.PipeWriter.Write(data)
}
