package resume

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/internal/http/mux"
	"fernhollow.example/baton/internal/sys/hosts"
)

// declinedTime is how long requests get sockets of their own, after a gateway would not share one.
const declinedTime = 10 * time.Second

// leastPackets keeps one lost packet among few from passing for a lossy network.
const leastPackets = 100

// carrier sends a gateway's requests over a few shared connections, where that gateway offers it.
// Elsewhere, as at a load balancer, each has a socket of its own. So does the pulse, which must wait behind nothing.
type carrier struct {
	base    string
	address netip.AddrPort // the gateway's, if we dial it ourselves and may share
	sockets *http.Client
	logger  *slog.Logger

	mu            sync.Mutex
	offered       bool
	declinedUntil time.Time
	sessions      []*mux.Session
	dialling      *dialling // nil unless a session is being made
	loss          packetLoss
}

// packetLoss has fading counts of the packets that have come, and of those among them that had overtaken a lost one.
type packetLoss struct{ packets, early float64 }

// share takes many packets to become large.
func (l packetLoss) share() float64 { return l.early / max(l.packets, leastPackets) }

// lossShare is called at every tick. It is 0 without shared connections, whose kernel counts are the only ones that we can read.
func (c *carrier) lossShare() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := &c.loss
	l.packets, l.early = l.packets-l.packets/lagInertia, l.early-l.early/lagInertia
	for _, session := range c.sessions {
		packets, early := session.Arrivals()
		l.packets, l.early = l.packets+float64(packets), l.early+float64(early)
	}
	return l.share()
}

type dialling struct {
	done   <-chan struct{}
	cancel context.CancelFunc
	failed bool
}

type streamKey struct{}

// overStream speaks HTTP over the stream in a request's context.
var overStream = &http.Transport{
	DisableKeepAlives: true, DisableCompression: true,
	DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return ctx.Value(streamKey{}).(net.Conn), nil
	},
}

// do sends a request over what open has returned for it.
func (c *carrier) do(r *http.Request, stream *mux.Stream) (*http.Response, error) {
	if stream == nil {
		return c.sockets.Do(r)
	}
	return overStream.RoundTrip(r.WithContext(context.WithValue(r.Context(), streamKey{}, stream)))
}

// open returns nil if a request gets no stream.
func (c *carrier) open(r *http.Request) *mux.Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.offered && time.Now().After(c.declinedUntil) && r.Context().Err() == nil {
		for _, session := range c.sessions { // the first that has room, so that batches are large
			if stream := session.Open(); stream != nil {
				return stream
			}
		}
		if c.dialling == nil {
			c.startDialling(r.Header.Get("Authorization"))
		}
		pending := c.dialling
		c.mu.Unlock()
		select {
		case <-pending.done:
		case <-r.Context().Done():
		}
		c.mu.Lock()
		if pending.failed {
			break
		}
	}
	return nil
}

// startDialling makes a session with a request's API key, since the gateway gives none to strangers. It needs the lock.
func (c *carrier) startDialling(authorization string) {
	wanted, cancel := context.WithCancel(context.Background())
	pending := &dialling{done: wanted.Done(), cancel: cancel}
	c.dialling = pending
	go func() {
		session, status := c.dial(wanted, authorization)
		c.mu.Lock()
		defer c.mu.Unlock()
		defer cancel()
		if c.dialling != pending { // it was given up
			if session != nil {
				session.Close()
			}
			return
		}
		c.dialling, pending.failed = nil, session == nil
		if session != nil {
			c.sessions = append(slices.DeleteFunc(c.sessions, hasEnded), session)
		} else if status != http.StatusUnauthorized { // which speaks only of that key
			c.declinedUntil = time.Now().Add(declinedTime)
		}
	}()
}

// dial returns a session, or else the status of any answer. A request that then dials for itself learns of other failures.
func (c *carrier) dial(ctx context.Context, authorization string) (session *mux.Session, status int) {
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	dialled, err := hosts.Dialer{}.DialContext(ctx, "tcp", c.address.String())
	if err != nil {
		return nil, 0
	}
	conn := dialled.(*net.TCPConn)
	if status, err = mux.Upgrade(ctx, conn, c.base, authorization); err != nil || status != http.StatusSwitchingProtocols {
		c.logger.Debug("a gateway did not share a connection", "address", c.address, "status", status, "error", err)
		_ = conn.Close()
		return nil, status
	}
	_ = conn.SetLinger(0) // or the kernel would go on delivering abandoned requests, minutes into a cut
	c.logger.Debug("opened a shared connection", "address", c.address)
	return mux.Client(conn), status
}

func hasEnded(session *mux.Session) bool {
	select {
	case <-session.Done():
		return true
	default:
		return false
	}
}

// noteOffer takes the [mux.AddressHeader] of a new pulse, or "" once that has ended.
func (c *carrier) noteOffer(address string) {
	offered, err := netip.ParseAddrPort(address)
	c.mu.Lock()
	c.offered, c.declinedUntil = err == nil && offered == c.address, time.Time{}
	c.mu.Unlock()
	c.retire()
}

// retire has later requests dial afresh. A connection that has been silent may be dead, or wait long before it resends.
func (c *carrier) retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, session := range c.sessions {
		session.Retire()
	}
	if c.dialling != nil {
		c.dialling.cancel()
	}
	c.sessions, c.dialling = nil, nil
}
