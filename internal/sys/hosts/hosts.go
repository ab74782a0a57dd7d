// Package hosts dials host names so that a name server's trouble stops nothing whose address has not changed.
//
// Each dial looks its name up. The look-up goes on after the dial has given up, so even a very slow answer serves
// the next one. If it fails or is slow, the dial goes to the addresses that the name last had. The caller must
// therefore check whom it has reached, as it must with any cache of names.
package hosts

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// LookUpTimeout outlasts a dead first name server, which costs 5 s for each search domain.
	LookUpTimeout = 30 * time.Second
	// patience is how long a look-up may hold up a dial that has addresses to go to.
	patience = 50 * time.Millisecond
	// headStart is how long one address of a name is tried before the next is too.
	headStart = 250 * time.Millisecond
	// maxNames bounds the names that are remembered. The one that has gone unused for longest makes way.
	maxNames = 16384
)

var process = book{lookUp: net.DefaultResolver.LookupHost}

// Dialer is a [net.Dialer] whose Timeout is for each address of a host, and not for the look-up.
type Dialer struct{ net.Dialer }

// DialContext connects to an address. It looks up names only for the network "tcp".
func (d Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if network != "tcp" {
		return d.Dialer.DialContext(ctx, network, address)
	}
	return process.dial(ctx, &d.Dialer, address)
}

// Learn starts to look up the host of an address that may be needed when no name server answers.
func Learn(address string) {
	if host, _, named := split(address); named {
		process.refresh(host)
	}
}

func split(address string) (host, port string, named bool) {
	host, port, _ = net.SplitHostPort(address) // the dialer reports a bad one
	_, err := netip.ParseAddr(host)
	return host, port, host != "" && err != nil
}

// book has what is known of each name.
type book struct {
	lookUp func(ctx context.Context, host string) ([]string, error)

	mu     sync.Mutex
	latest map[string]*query
}

// query is one look-up, which all who dial its name meanwhile share.
type query struct {
	began time.Time
	known []string // the name's addresses before it
	done  chan struct{}

	// These are set before done is closed.
	found []string // or else the known ones
	err   error
}

// refresh returns a name's look-up, which it starts unless one is under way.
func (b *book) refresh(host string) *query {
	b.mu.Lock()
	defer b.mu.Unlock()
	q := &query{began: time.Now(), done: make(chan struct{})}
	if last := b.latest[host]; last != nil {
		select {
		case <-last.done:
			q.known = last.found
		default:
			return last
		}
	} else {
		b.makeRoom()
	}
	b.latest[host] = q
	go func() {
		defer close(q.done)
		ctx, cancel := context.WithTimeout(context.Background(), LookUpTimeout)
		defer cancel()
		if q.found, q.err = b.lookUp(ctx, host); q.err != nil {
			q.found = q.known
		}
	}()
	return q
}

func (b *book) makeRoom() {
	if b.latest == nil {
		b.latest = map[string]*query{}
	}
	if len(b.latest) >= maxNames {
		delete(b.latest, slices.MinFunc(slices.Collect(maps.Keys(b.latest)), func(one, other string) int {
			return b.latest[one].began.Compare(b.latest[other].began)
		}))
	}
}

func (b *book) addresses(ctx context.Context, host string) ([]string, error) {
	q := b.refresh(host)
	var slow <-chan time.Time
	if len(q.known) > 0 {
		slow = time.After(patience - time.Since(q.began))
	}
	select {
	case <-q.done:
		if len(q.found) == 0 {
			return nil, q.err
		}
		return q.found, nil
	case <-slow:
		return q.known, nil
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no name server has answered yet", UnwrapErr: ctx.Err(), IsTimeout: true}
	}
}

func (b *book) dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	host, port, named := split(address)
	if !named {
		return connect(ctx, dialer, address)
	}
	ips, err := b.addresses(ctx, host)
	if err != nil {
		return nil, err
	}
	return race(ctx, dialer, ips, port)
}

// race dials the first address, and the rest as well once that has failed or had its head start.
func race(ctx context.Context, dialer *net.Dialer, ips []string, port string) (net.Conn, error) {
	if len(ips) == 1 {
		return connect(ctx, dialer, net.JoinHostPort(ips[0], port))
	}
	ctx, won := context.WithCancel(ctx)
	defer won()
	var first net.Conn
	var firstErr error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if first, firstErr = race(ctx, dialer, ips[:1], port); firstErr == nil {
			won()
		}
	}()
	select {
	case <-ended:
		if firstErr == nil {
			return first, nil
		}
	case <-time.After(headStart):
	}
	other, err := race(ctx, dialer, ips[1:], port)
	if err != nil {
		<-ended
		return first, firstErr
	}
	won()
	if <-ended; firstErr == nil {
		_ = first.Close() // nothing has been sent on it
	}
	return other, nil
}
