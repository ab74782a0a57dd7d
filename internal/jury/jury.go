// Package jury keeps leases running while the directory is away. A holder whose renewal is late asks a few
// gateways, its jurors, to extend its lease, and the directory frees a name only once they no longer can.
// It does no I/O and reads no clock.
//
// The rules, which internal/verify/jurymodel checks under the same numbers:
//
//  1. Each heartbeat has a key and names a jury. A juror is a process, and needs no lease.
//  2. Vouchers from most of the jury extend a lease by one lease from the asking, for up to [RideOut] after
//     the last renewal. A holder whose lease has lapsed keeps its state, and goes on asking unless it has paused.
//  3. The reaper marks a silent holder's name. A juror whose vouchers for that key have run out acknowledges
//     the mark, and never vouches for the key again. The name is free once no majority is left.
//  4. A holder whose lease runs takes a new key to change its jury, or to clear a mark. Until it knows the
//     outcome, it sends no renewal and needs most of both juries.
//  5. A gateway that has proof of another's exit acknowledges in its place, one lease later. If it alone has that
//     juror's seat, which is a durable record of all that it has told the directory, it also vouches in its place.
//  6. A process whose name is reserved, or that has no directory, serves under a guest's name meanwhile.
//     If its lease has lapsed it starts anew for that, unless it is a stage that has not paused.
//  7. If the directory has forgotten a holder whose lease runs, that holder claims its name again, and keeps its work.
//     If members that were told of a first start have given the name away, it claims a guest's.
//  8. A directory that may have forgotten all is closed to other claims, until every juror has reported
//     that its vouchers for the old incarnation have run out, and that it gives no more.
//     One of them must have held a real name, since a guest may have known only a directory that was closed too.
//
// The model has no old disks, so the tests of package etcd check this one:
//
//  9. A directory that has resumed from its disks is in doubt, until half of the jurors that it lists have seen nothing
//     newer or, if it lists none, until any juror has not. For one that has exited, a note on its disk says what it saw.
//     Meanwhile it is closed, and its renewals revive no lapsed lease. Whoever knows of more makes it forget all.
//
// journal/jury.md has the reasons, and the alternatives that lost.
package jury

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/directory"
)

const (
	// RideOut is how long after its last renewal a lease can be extended. So no name is held for ever.
	RideOut = 6 * time.Hour
	// RegainTime is how long the directory remembers whose lease of a name has run out, unless another takes it.
	// It outlasts the time for which results are kept and that for which a stream then waits, together.
	RegainTime = 90 * time.Second
	// MaxJurors is the size of a full jury.
	MaxJurors = 5
)

// Jury is one heartbeat's key, with the ids of its jurors.
type Jury struct {
	Key    uint64
	Jurors []uint64
}

func majority(jurors []uint64) int { return len(jurors)/2 + 1 }

// Frees reports whether so many jurors have acknowledged a mark that the rest are no majority.
func Frees(mark directory.Mark, acknowledged int) bool {
	return len(mark.Jurors)-acknowledged < majority(mark.Jurors)
}

// Roll is what a directory that has forgotten knows of the jurors from before.
type Roll struct {
	Awaited []uint64 `json:"awaited"`
	Done    []uint64 `json:"done"`
	// Partial means that only newcomers have said whom to await.
	Partial bool `json:"partial,omitempty"`
	// Waived means that an operator has answered for the rest.
	Waived bool `json:"waived,omitempty"`
}

// Add takes a juror's report.
func (r *Roll) Add(report directory.Report) {
	if len(report.Known) > 0 {
		r.Partial = report.Newcomer && (r.Partial || len(r.Awaited) == 0)
	}
	r.Awaited, r.Done = union(r.Awaited, report.Known), union(r.Done, report.Done)
}

// Complete reports whether the fleet has found the directory.
func (r *Roll) Complete() bool {
	return r.Waived || !r.Partial && len(r.Awaited) > 0 && len(union(r.Awaited, r.Done)) == len(r.Done)
}

func union(a, b []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

const guestInfix = "/guest-"

// GuestName returns the name that stands in for one that is reserved by a mark with a key or, if that is 0, by a closed directory.
func GuestName(name string, incarnation, key uint64) string {
	return fmt.Sprintf("%s%04x", guestPrefix(name, incarnation), uint16(key))
}

// IsGuestIn reports whether a name was made for a guest in an incarnation, so that no earlier one has granted it.
func IsGuestIn(name string, incarnation uint64) bool {
	return strings.HasPrefix(name, guestPrefix(name, incarnation))
}

func guestPrefix(name string, incarnation uint64) string {
	return fmt.Sprintf("%s%s%08x", RealName(name), guestInfix, uint32(incarnation))
}

// RealName returns the name that a guest waits for. It leaves any other as it is.
func RealName(name string) string {
	if i := strings.LastIndexByte(name, '/'); i >= 0 && strings.HasPrefix(name[i:], guestInfix) {
		return name[:i]
	}
	return name
}
