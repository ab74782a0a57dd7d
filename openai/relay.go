package openai

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/http/connlimit"
)

// This file passes a resume on to the version of the model that began its answer. In an upgrade, a load
// balancer gives resumes to the emptiest gateway, which is the one that has just been upgraded.

const (
	// relayedHeader keeps a resume from being passed on twice.
	relayedHeader = "Baton-Relayed"
	// relayTries gateways may each take relayPulseTime to show that they run. Together that is less
	// than the silence that a load balancer or a proxy allows.
	relayTries     = 3
	relayPulseTime = 700 * time.Millisecond
)

var errNotTaken = errors.New("it did not take the resume")

// relay reports whether another gateway has answered the request. If none has, the request can still be read.
func (s *Server) relay(w http.ResponseWriter, r *http.Request, account *account) (answered bool, err error) {
	cursor := r.Header.Get(cursorHeader)
	if cursor == "" || r.Header.Get(relayedHeader) != "" || !r.ProtoAtLeast(1, 1) {
		return false, nil
	}
	others := s.gateway.GatewaysFor(cursor, account.client)
	if len(others) == 0 {
		return false, nil
	}
	defer s.gateway.ExpectResume()()
	if s.connections.replies.closing.Load() {
		return false, baton.ErrDraining
	}
	// This version cannot check every cursor of another, so the gateway that gets it judges its claim to the reserve.
	slot := &claim{resource: s.connections.requests, account: account, resume: true}
	defer slot.release()
	if !slot.grow(2) {
		return false, errNoConnection
	}
	conn := connectionOf(r.Context())
	conn.Pin()
	memory, arrived := &claim{resource: s.bodies.memory, account: account, resume: true}, s.arrivals.add(r)
	var body []byte
	letGo := func() {
		if memory != nil {
			memory.release()
			arrived()
			memory, body = nil, nil
		}
	}
	defer letGo()
	if body, err = s.bodies.receive(w, r, memory); err != nil {
		return false, err
	}
	connlimit.KeepAlive(w, r)
	for _, other := range others[:min(len(others), relayTries)] {
		err := s.targets.watch(r.Context(), other, func(ctx context.Context, c *call) error {
			return passOn(w, r.WithContext(ctx), body, other, func(reply *http.Response) {
				c.answered.Store(true)
				c.ReadCloser, reply.Body = reply.Body, c
				letGo()
				s.connections.replies.add(conn, nil)
			})
		})
		switch {
		case err == nil:
			return true, nil
		case r.Context().Err() != nil:
			return false, r.Context().Err()
		case !errors.Is(err, errNotTaken):
			s.relayWarning.Do(func() {
				s.logger.Warn("cannot pass a resume on to a gateway of its own version", "url", other.URL, "error", err)
			})
		}
	}
	r.Body = &received{r.Body, body}
	return false, nil
}

// passOn sends a request to a gateway and, if that takes it, calls taken and copies the reply, cut and all.
// It returns an error only if it has sent the client nothing.
func passOn(w http.ResponseWriter, r *http.Request, body []byte, to baton.OtherGateway, taken func(*http.Response)) error {
	target, err := url.Parse(to.URL)
	if err != nil {
		return err
	}
	content := bytes.NewReader(body)
	proxy := httputil.ReverseProxy{
		Transport: to, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(target)
			p.Out.Body, p.Out.ContentLength, p.Out.TransferEncoding = io.NopCloser(&forgetful{content}), content.Size(), nil
			p.Out.Header.Set(relayedHeader, "1")
			p.Out.Header.Del("Expect")
		},
		ModifyResponse: func(reply *http.Response) error {
			switch reply.StatusCode {
			case http.StatusOK, http.StatusUnprocessableEntity, http.StatusInternalServerError:
				w.Header().Del(requestIDHeader) // the reply has it too
				taken(reply)
				return nil
			}
			return errNotTaken
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, cause error) { err = cause },
	}
	proxy.ServeHTTP(w, r)
	return err
}

// forgetful drops a body once it has been read, so that a long stream does not hold it.
type forgetful struct{ rest *bytes.Reader }

func (f *forgetful) Read(p []byte) (int, error) {
	n, err := f.rest.Read(p)
	if f.rest.Len() == 0 {
		f.rest.Reset(nil)
	}
	return n, err
}
