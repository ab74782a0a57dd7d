// Package tenure is what every directory's leases share: the holder's own account of how long it
// has its name, and the limits on a record.
package tenure

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	maxTextBytes = 256
	maxMetaBytes = 4 << 10

	// MaxInterval keeps the load that a renewal carries under 500 ms old.
	MaxInterval = 400 * time.Millisecond
)

// Check reports why a record cannot be stored.
func Check(record directory.Record) error {
	switch {
	case record.Name == "":
		return errors.New("the name is empty")
	case len(record.Name) > maxTextBytes:
		return fmt.Errorf("the name has %d bytes, and the limit is %d", len(record.Name), maxTextBytes)
	case len(record.Address) > maxTextBytes:
		return fmt.Errorf("the address has %d bytes, and the limit is %d", len(record.Address), maxTextBytes)
	case len(record.Meta) > maxMetaBytes:
		return fmt.Errorf("the meta has %d bytes, and the limit is %d", len(record.Meta), maxMetaBytes)
	}
	return nil
}

// Interval is the time between two renewals of a lease.
func Interval(lease time.Duration) time.Duration { return min(lease/5, MaxInterval) }

// Tenure implements the methods of [directory.Lease] that need no store.
type Tenure struct {
	account *jury.Tenure
	load    atomic.Pointer[func() int]
	renewed chan struct{}
	lost    chan struct{}
	standIn chan string
	end     sync.Once
}

// New returns the tenure of a claim that was sent at a given time.
func New(lease time.Duration, sent clock.Time) *Tenure {
	return &Tenure{account: jury.NewTenure(lease, sent), renewed: make(chan struct{}, 1), lost: make(chan struct{}), standIn: make(chan string)}
}

// Account implements [jury.Extensible].
func (t *Tenure) Account() *jury.Tenure { return t.account }

// StandIn implements [jury.Extensible].
func (t *Tenure) StandIn() <-chan string { return t.standIn }

// OfferStandIn passes a guest's name to a holder that is waiting for one.
func (t *Tenure) OfferStandIn(guest string) {
	select {
	case t.standIn <- guest:
	default:
	}
}

// Extend records a successful renewal that was sent at a given time.
func (t *Tenure) Extend(sent clock.Time) {
	t.account.Renewed(sent)
	select {
	case t.renewed <- struct{}{}:
	default:
	}
}

// End ends the tenure for good. It may be called more than once.
func (t *Tenure) End() {
	t.account.End()
	t.end.Do(func() { close(t.lost) })
}

// Load returns the holder's present load.
func (t *Tenure) Load() int {
	if load := t.load.Load(); load != nil && *load != nil {
		return (*load)()
	}
	return 0
}

// Remaining implements [directory.Lease].
func (t *Tenure) Remaining() time.Duration { return max(0, t.account.Until()-clock.Now()) }

// Renewed implements [directory.Lease].
func (t *Tenure) Renewed() <-chan struct{} { return t.renewed }

// Lost implements [directory.Lease].
func (t *Tenure) Lost() <-chan struct{} { return t.lost }

// ReportLoad implements [directory.Lease].
func (t *Tenure) ReportLoad(load func() int) { t.load.Store(&load) }
