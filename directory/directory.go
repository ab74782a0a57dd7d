// Package directory defines the store of names, leases and epochs.
//
// One process at a time holds a name, under a lease. Each claim of a name has a higher epoch than
// the last, or one of a new incarnation. docs/guarantees.md says what that rests on.
// The one rule that fencing rests on: a name gets its next holder only after [Lease.Remaining] has
// reached zero for the last holder, or that holder has released it.
//
// To replace etcd, implement [Directory]. Cordons and shares also need [ControlStore], and lasting books of answers
// [BookStore]. A large fleet wants [DealStore], so that gateways agree on cells, and [Usher], so that new nodes do not
// all try for one name.
package directory

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// DefaultLease is how long a name stays with a holder that has stopped renewing it.
const DefaultLease = 2 * time.Second

var (
	// ErrHeld means that another process holds the name.
	ErrHeld = errors.New("the name is held by another process")
	// ErrNotFound means that no process holds the name.
	ErrNotFound = errors.New("no process holds the name")
	// ErrLost means that a lease has ended, so its name may have a new holder.
	ErrLost = errors.New("the lease has ended")
)

// Epoch numbers one claim of a name. No epoch of a name is granted twice, unless an etcd of your own is
// restored from a backup while nodes run: see docs/guarantees.md.
type Epoch struct {
	// Incarnation changes only when the whole directory is wiped.
	Incarnation uint64 `json:"incarnation"`
	// Number rises with each claim within an incarnation, at times by a great deal. It stays below 2^53.
	Number uint64 `json:"number"`
}

func (e Epoch) String() string { return fmt.Sprintf("%x.%d", e.Incarnation, e.Number) }

// Record says who holds a name.
type Record struct {
	Name string
	// Epoch is set by the directory.
	Epoch Epoch
	// Address is where the holder listens.
	Address string
	// Instance is a random number that the holder picks. It is the same under every name that the
	// holder has at one time, and changes when the holder starts again with no state.
	Instance uint64
	// Meta is the holder's own description of itself, of at most 4 KiB.
	Meta []byte
	// Juror describes the holder as one.
	Juror Juror
	// Extensible is for Claim. It lets a jury extend the lease, and has the lease go on under a new epoch
	// if the directory forgets it. All who claim a name must agree on this.
	Extensible bool
	// Nominate is for such a Claim too, and may be nil. It returns the lease's first jurors, just before they are written.
	Nominate func() []uint64 `json:"-"`
}

// Entry is a record with the load that its holder last reported.
type Entry struct {
	Record
	Load int
}

// Change says that a name has a new record or, if Gone, none.
type Change struct {
	Record
	Gone bool
	// With either of these, the holder that is gone may live on its jury. Another change follows a Mark,
	// when the holder has returned or the name is free.
	Mark      *Mark
	Forgotten bool
}

// Directory is a client of the store. It is safe for concurrent use.
type Directory interface {
	// Claim takes a free name and keeps renewing its lease. It returns ErrHeld if the name has a
	// holder, and retries through outages until ctx ends.
	Claim(ctx context.Context, record Record) (Lease, error)
	// Lookup returns the present record of a name, or ErrNotFound.
	Lookup(ctx context.Context, name string) (Record, error)
	// List returns the present holders of all names with a prefix, sorted by name.
	List(ctx context.Context, prefix string) ([]Entry, error)
	// Watch calls apply with all records under a prefix, even if there are none, and then with
	// each change, until ctx ends. It rides out outages, and the view never goes backwards.
	Watch(ctx context.Context, prefix string, apply func([]Change))
}

// Lease is one claim of a name. It is safe for concurrent use.
type Lease interface {
	// Record returns the record as last claimed, with its epoch.
	Record() Record
	// Remaining is how long the name is certain to get no newer epoch. It is zero during an
	// outage of the directory, and rises again if the lease turns out to have survived.
	// What a node's jury adds in an outage is not counted here.
	Remaining() time.Duration
	// Renewed gets a value after Remaining has risen. It is for one receiver.
	Renewed() <-chan struct{}
	// Lost is closed once the lease is known to have ended for good.
	Lost() <-chan struct{}
	// ReportLoad sets the function that each renewal calls for the figure that List shows.
	ReportLoad(load func() int)
	// SetMeta replaces the record's Meta under the same epoch, or returns ErrLost.
	SetMeta(ctx context.Context, meta []byte) error
	// Release stops renewing and frees the name at once. The holder must first make sure that
	// nobody relies on the lease any more.
	Release(ctx context.Context) error
	// Abandon stops renewing and lets the lease run out, as a crash would.
	Abandon()
}
