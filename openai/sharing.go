package openai

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"fernhollow.example/baton/internal/http/mux"
	"fernhollow.example/baton/internal/sys/rawio"
)

// This file lets a proxy send its requests over a few shared connections. Each stream of one is served,
// limited and counted as a connection of its own.

// maxSharedTrip allows for the zones of a region. On a longer path, a few losses would slow one connection
// to less than its streams need.
const maxSharedTrip = 5 * time.Millisecond

var (
	errNoSharing = overloaded("the gateway has no room for another shared connection of this API key")
	errTooFar    = newError(http.StatusConflict, "too_far", "a connection is shared only if its round trip is under %v", maxSharedTrip)
)

type sharing struct {
	streams  *mux.Listener
	sessions *pool

	// In a shutdown, the sessions are first retired, and at its deadline cut.
	retired, cut      context.Context
	retireAll, cutAll context.CancelFunc
}

func newSharing() *sharing {
	s := &sharing{streams: mux.NewListener(), sessions: newPool(0)}
	s.retired, s.retireAll = context.WithCancel(context.Background())
	s.cut, s.cutAll = context.WithCancel(context.Background())
	return s
}

// offerSharing names the address at which a request came, if that is this gateway's alone.
func offerSharing(w http.ResponseWriter, r *http.Request, ownURL string) {
	at, err := netip.ParseAddrPort(connectionOf(r.Context()).LocalAddr().String())
	if err == nil && isOwnAddress(at.Addr(), r.Host, ownURL) {
		w.Header().Set(mux.AddressHeader, at.String())
	}
}

// isOwnAddress is false behind a load balancer that passes packets on unchanged, where all gateways answer at one address.
func isOwnAddress(at netip.Addr, host, ownURL string) bool {
	own, err := url.Parse(ownURL)
	if err != nil {
		return false
	}
	return at.IsLoopback() || own.Hostname() == at.String() || own.Host == host
}

// serve makes a request's connection a shared one, and returns when that ends.
func (s *sharing) serve(w http.ResponseWriter, r *http.Request, account *account) error {
	conn := connectionOf(r.Context())
	socket, isTCP := conn.Conn.Conn.(*net.TCPConn)
	if r.Header.Get("Upgrade") != mux.Protocol || !isTCP {
		return unknownPath(r.URL.Path)
	}
	var trip time.Duration
	if _ = conn.socket.Control(func(fd uintptr) { trip = rawio.RoundTrip(fd) }); trip > maxSharedTrip {
		return errTooFar
	}
	if !s.sessions.take(account, 1) {
		return errNoSharing
	}
	defer s.sessions.give(account, 1)
	conn.Pin()
	if _, _, err := http.NewResponseController(w).Hijack(); err != nil {
		return err
	}
	defer conn.Close()
	_, _ = io.WriteString(socket, mux.Agreement) // a failure ends the session
	session := s.streams.Serve(socket)
	if r.Header.Get(mux.HoldHeader) != "" {
		session.AllowHolds()
	}
	defer context.AfterFunc(account.listed, session.Dismiss)()
	defer context.AfterFunc(s.retired, session.Retire)()
	defer context.AfterFunc(s.cut, session.Close)()
	<-session.Done()
	return nil
}

// shutdown waits until the proxies have all that was written, or ctx ends.
func (s *sharing) shutdown(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	defer s.cutAll()
	for s.retireAll(); s.anyOpen() && ctx.Err() == nil; {
		time.Sleep(shutdownPoll)
	}
}

func (s *sharing) anyOpen() bool {
	open, _ := s.sessions.Usage()
	return open > 0
}
