package directory

import (
	"context"
	"time"
)

// This file is for a directory that can be away. Gateways then extend leases, as jurors, and the
// directory must not free a name while they can. One that ignores all this has no juries.

// Juror describes a process that serves on juries.
type Juror struct {
	// ID is random, and lasts as long as the process. It is 0 for one that is no juror.
	ID   uint64 `json:"id"`
	Host string `json:"host,omitempty"`
	Zone string `json:"zone,omitempty"`
}

// Mark says that a holder has stopped renewing, and that its jury may be extending its lease.
type Mark struct {
	// ID is the directory's own.
	ID string `json:"id"`
	// Key is what the jurors vouch for.
	Key    uint64        `json:"key"`
	Jurors []uint64      `json:"jurors"`
	Lease  time.Duration `json:"lease"`
	// Load is what the holder's last renewal reported.
	Load int `json:"load,omitempty"`
}

// Acknowledgement says that no voucher of some jurors for a mark's key runs, or ever will.
type Acknowledgement struct {
	Mark   Mark
	Jurors []uint64
}

// Report tells a new incarnation of the jurors from before it.
type Report struct {
	Incarnation uint64
	// Known are those that the sender knew. No voucher of those that are Done runs for an earlier incarnation, or ever will.
	Known, Done []uint64
	// Newcomer means that the sender has only been a guest, so there may be a fleet that it never knew.
	Newcomer bool
}

// Clerk is a Directory that works with juries. Its calls retry through outages until ctx ends.
type Clerk interface {
	// Acknowledge stores acknowledgements, and frees the names that no jury can extend any more.
	Acknowledge(ctx context.Context, all []Acknowledgement) error
	// Report closes the directory until all jurors that anyone knew are done.
	Report(ctx context.Context, report Report) error
	// LeaseLength is that of this client's leases.
	LeaseLength() time.Duration
	// Location is the same for clients that were given the same addresses and prefix.
	Location() string
}

// ReservedError is the [ErrHeld] of a name that nobody renews, but that a jury may be extending.
type ReservedError struct {
	// Guest is a name to serve under meanwhile.
	Guest string
}

func (*ReservedError) Error() string { return "the name is reserved for a holder that may be cut off" }

// Unwrap returns ErrHeld.
func (*ReservedError) Unwrap() error { return ErrHeld }
