// Package etcd is the directory on etcd: members embedded with package member, or an operator's own.
//
// It does not use etcd's leases, which a leader that wakes from a pause revokes early. A holder
// renews by rewriting a heartbeat key, if that key still exists. A reaper deletes a heartbeat whose
// revision it has seen stand for a whole lease, if the revision is still the same. The holder counts
// from before its write and the reaper from after, so no delay of either can end a lease early.
// If the heartbeat names a jury, the reaper only marks it: see package internal/jury.
package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/internal/sys/spool"
)

// DefaultPrefix starts every key, unless [Config] says otherwise.
const DefaultPrefix = "baton/"

const (
	minLease = 200 * time.Millisecond
	maxLease = time.Hour
)

// ErrNoQuorum means that no member that can reach a majority of the others answered in time.
var ErrNoQuorum = errors.New("the directory has no quorum, or cannot be reached")

// Config says how to reach a directory. Only Endpoints is required.
type Config struct {
	// Endpoints are the members' client addresses, each host:port or a URL.
	Endpoints []string
	// Lease is how long this client's names outlive its last renewal. The default is
	// [directory.DefaultLease]. Below that, an election may interrupt [directory.Lease.Remaining].
	Lease time.Duration
	// Prefix starts every key, so that several clusters can share one etcd.
	Prefix string
	// TLS, if set, is used for every connection.
	TLS *tls.Config
	// CAFile, if set, has the authorities of an etcd of your own, in place of those in TLS. It is read
	// for each connection, so that it can change.
	CAFile string
	Logger *slog.Logger
	// Observer is for an operator's tool. Embedded members do not make it wait behind a crowd of nodes.
	Observer bool
}

// Directory implements [directory.Directory].
type Directory struct {
	lease    time.Duration
	keys     keys
	keeper   []byte // the value of the keys that keep names for this client
	observer bool
	log      *slog.Logger
	flushLog func()
	pool     *pool
	era      atomic.Pointer[era]    // nil until the first claim or pulse
	folder   atomic.Pointer[folder] // nil until Recall
	closed   context.Context
	close    context.CancelFunc

	reaping chan struct{} // full while a call of RunReaper has its turn
	onDuty  atomic.Bool
	acks    acknowledgements

	mu      sync.Mutex
	waiting map[string]*sighting // by name: the holders that have stood in Claim's way
	jurors  jurorLeases
	past    []progress // of each incarnation that it has seen, the present one last
}

// Open checks the configuration. It connects only when first used, so the members may be down.
func Open(cfg Config) (*Directory, error) {
	lease := cmp.Or(cfg.Lease, directory.DefaultLease)
	if lease < minLease || lease > maxLease {
		return nil, fmt.Errorf("a lease of %v is not between %v and %v", lease, minLease, maxLease)
	}
	prefix := strings.TrimSuffix(cmp.Or(cfg.Prefix, DefaultPrefix), "/") + "/"
	if len(prefix) > maxPrefixBytes {
		return nil, fmt.Errorf("the directory's prefix has %d bytes, and the limit is %d", len(prefix), maxPrefixBytes)
	}
	log, flushLog := spool.Logger(cmp.Or(cfg.Logger, slog.Default())) // a log that blocks must stop no renewal
	if cfg.Observer && cfg.TLS != nil {
		cfg.TLS = cfg.TLS.Clone()
		cfg.TLS.NextProtos = append(slices.Clone(cfg.TLS.NextProtos), dial.Observer)
	}
	secure, err := newSecurity(cfg.TLS, cfg.CAFile)
	if err != nil {
		return nil, err
	}
	pool, err := newPool(cfg.Endpoints, secure, log)
	if err != nil {
		return nil, err
	}
	d := &Directory{
		lease: lease, keys: keys(prefix), observer: cfg.Observer, log: log, flushLog: flushLog, pool: pool,
		reaping: make(chan struct{}, 1), waiting: map[string]*sighting{}, jurors: jurorLeases{},
		acks:   acknowledgements{sending: make(chan struct{}, 1), unsent: map[string]directory.Acknowledgement{}},
		keeper: heartbeat{lease: lease, load: rand.Int()}.encode(),
	}
	d.closed, d.close = context.WithCancel(context.Background())
	go pool.followNames(d.closed)
	return d, nil
}

// Close abandons the leases that are still held, and ends every call.
func (d *Directory) Close() error {
	d.close()
	d.flushLog()
	return d.pool.close()
}

// whileOpen returns a context that also ends at Close.
func (d *Directory) whileOpen(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(d.closed, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// sleep reports whether the whole time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
		return true
	}
}
