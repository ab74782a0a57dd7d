// Package resume keeps requests alive across the loss of a gateway. The Go client and the proxy
// are both thin layers over it.
//
// A [Pool] listens to each gateway's pulse (gateway.go, addresses.go) and hangs up on those that
// fall silent (watch.go, knock.go). A request goes to the best gateway that takes it (choose.go, route.go).
// A [Stream] that loses its connection goes on at another, after its last token (stream.go).
package resume

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

// idleTime is how long connections and pulses are kept after the last request.
const idleTime = 30 * time.Second

// Config describes a [Pool]. Only URLs is required.
type Config struct {
	// URLs are gateways, or load balancers in front of some.
	URLs []string
	// HTTPClient, if given, makes every connection, and so a name counts as one gateway.
	HTTPClient *http.Client
	// ShareConnections sends many requests over each connection, to gateways that are reached directly.
	ShareConnections bool
	// Silence is how long one stream may say nothing. A request gets twice this to be answered,
	// and a whole gateway a seventh. The default is 2.5 s.
	Silence time.Duration
	// Patience is how long a request waits while no gateway can serve it. The default is 30 s.
	Patience time.Duration
	// Shares gives some versions their part, from 0 to 1, of their model's conversations.
	Shares map[string]float64
	// Logger hears of gateways that come and go.
	Logger *slog.Logger
	// LookUp returns a name's addresses. The default asks the system.
	LookUp func(ctx context.Context, host string) ([]string, error)

	knock func(ctx context.Context, address string, patience time.Duration) error // tests replace it
}

// Pool is a set of gateways. It contacts them only while it is in use, and is safe for concurrent use.
type Pool struct {
	config  Config
	targets []target

	// latest has, by [tried], the stream that was opened last.
	latest    sync.Map
	unsettled unsettled

	mu      sync.Mutex
	watch   *watch // nil while idle
	users   int
	idle    *time.Timer
	closing bool // stop as soon as there is no user
}

// NewPool checks the URLs.
func NewPool(config Config) (*Pool, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no gateway URL was given")
	}
	config.Silence = cmp.Or(config.Silence, 2500*time.Millisecond)
	config.Patience = cmp.Or(config.Patience, 30*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.LookUp == nil {
		config.LookUp = net.DefaultResolver.LookupHost
	}
	if config.knock == nil {
		config.knock = dialAndClose
	}
	p := &Pool{config: config}
	for _, address := range config.URLs {
		t, err := parseTarget(address)
		if err != nil {
			return nil, err
		}
		p.targets = append(p.targets, t)
	}
	return p, nil
}

// Hold keeps the pool listening to its gateways until release is called, once.
func (p *Pool) Hold() (release func()) {
	p.acquire()
	return p.release
}

// Ready reports whether some gateway's pulse says that it would accept a request.
func (p *Pool) Ready() bool {
	w := p.acquire()
	defer p.release()
	return w.ready()
}

// Close ends every connection, once no request is running. The pool can be used again.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closing = true
	p.mu.Unlock()
	p.stopIfIdle()
}

func (p *Pool) acquire() *watch {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watch == nil {
		p.watch, p.closing = startWatch(p.config, p.targets), false
		p.idle = time.AfterFunc(idleTime, p.stopIfIdle)
	}
	p.users++
	return p.watch
}

func (p *Pool) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.users--
	switch {
	case p.users > 0:
	case p.closing:
		p.idle.Reset(0)
	default:
		p.idle.Reset(idleTime)
	}
}

func (p *Pool) stopIfIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watch != nil && p.users == 0 {
		p.idle.Stop()
		p.watch.stop()
		p.watch = nil
	}
}
