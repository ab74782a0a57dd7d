package jury

import (
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// Extensible is a [directory.Lease] that a jury can extend.
type Extensible interface {
	Account() *Tenure
	// StandIn gets guests' names while the lease has lapsed, and a directory in doubt cannot say whether it has survived.
	StandIn() <-chan string
}

// Tenure is a holder's own account of how long it has its name: rules 2 and 4. It is safe for concurrent use,
// since renewals must not wait for the lock under which vouchers arrive.
type Tenure struct {
	length time.Duration

	mu        sync.Mutex
	end       clock.Time
	ended     bool
	renewedAt clock.Time // when the last renewal that the directory took was sent
	// panels has the jury of the last heartbeat that is known to be written and, during a change, that of the next.
	panels []panel
	wanted []uint64
	onWant func() // may be nil
}

// panel is a jury, with the time of the latest ask that each juror has vouched for.
type panel struct {
	Jury
	vouched []clock.Time
}

// NewTenure returns the tenure of a claim that was sent at some time. Its jury is empty.
func NewTenure(length time.Duration, sent clock.Time) *Tenure {
	return &Tenure{length: length, end: sent + clock.Shorten(length), renewedAt: sent, panels: []panel{{}}}
}

// Until returns the time until which the name is certain to get no other holder.
func (t *Tenure) Until() clock.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.end
}

// Renewed takes a renewal. It counts from the sending, so no delay makes the holder believe in more than it was given.
func (t *Tenure) Renewed(sent clock.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.ended {
		t.renewedAt, t.end = max(t.renewedAt, sent), max(t.end, sent+clock.Shorten(t.length))
	}
}

// End ends the tenure for good.
func (t *Tenure) End() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended, t.end = true, 0
}

// OnJury returns how long ago the directory last renewed the lease, and how much longer the jury may extend it.
// Both are 0 unless the lease runs, and only by the jury's word.
func (t *Tenure) OnJury(now clock.Time) (since, left time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now < t.renewedAt+clock.Shorten(t.length) || now >= t.end {
		return 0, 0
	}
	return now - t.renewedAt, t.rideEnd() - now
}

func (t *Tenure) rideEnd() clock.Time { return t.renewedAt + clock.Shorten(RideOut) }

func (t *Tenure) renewedUntil() clock.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.renewedAt + clock.Shorten(t.length)
}

// lateAt is when the holder turns to its jury. A renewal is due after a fifth of the lease.
func (t *Tenure) lateAt() clock.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.renewedAt + t.length*7/20
}

// slowness is how much longer the next renewal may take if the last one has only now arrived. A directory that answers
// slowly is likely short of CPU, and then the jury is too.
func (t *Tenure) slowness(now clock.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(2*(now-t.renewedAt), t.length/4)
}

// WantsChange reports whether the holder has chosen another jury than it has.
func (t *Tenure) WantsChange() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !slices.Equal(t.wanted, t.panels[0].Jurors)
}

// BeginChange returns the jury for a heartbeat with a new key, or false if the lease has lapsed.
// The caller must send no renewal until it has called FinishChange.
func (t *Tenure) BeginChange(key uint64, now clock.Time) (Jury, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if lapsed := now >= t.end; lapsed {
		return Jury{}, false
	}
	next := Jury{Key: key, Jurors: t.wanted}
	t.panels = append(t.panels, panel{next, make([]clock.Time, len(next.Jurors))})
	return next, true
}

// FinishChange takes the news that the directory has written the new heartbeat.
func (t *Tenure) FinishChange() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.panels = t.panels[len(t.panels)-1:]
}

func (t *Tenure) want(jurors []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wanted = slices.Sorted(slices.Values(jurors))
	if t.onWant != nil && !slices.Equal(t.wanted, t.panels[0].Jurors) {
		t.onWant()
	}
}

// OnWant sets what is called when the holder has chosen another jury. It must not block, or call the tenure.
func (t *Tenure) OnWant(wake func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.onWant = wake
}

func (t *Tenure) juries() (juries []Jury) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.panels {
		juries = append(juries, p.Jury)
	}
	return juries
}

// jurors returns those that have a seat, or are about to.
func (t *Tenure) jurors() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := t.wanted
	for _, p := range t.panels {
		all = union(all, p.Jurors)
	}
	return all
}

// takeVoucher reports whether a juror's answer to an ask has extended the lease.
func (t *Tenure) takeVoucher(juror, key uint64, askedAt, now clock.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	end := t.rideEnd()
	for _, p := range t.panels {
		if seat := slices.Index(p.Jurors, juror); seat >= 0 && p.Key == key {
			p.vouched[seat] = max(p.vouched[seat], askedAt)
		}
		end = min(end, p.extendsTo(t.length))
	}
	if t.ended || end <= max(t.end, now) {
		return false
	}
	t.end = end
	return true
}

// extendsTo returns the time until which most of the jury has vouched, or 0.
func (p *panel) extendsTo(length time.Duration) clock.Time {
	given := slices.DeleteFunc(slices.Sorted(slices.Values(p.vouched)), func(at clock.Time) bool { return at == 0 })
	needed := majority(p.Jurors)
	if len(given) < needed {
		return 0
	}
	return given[len(given)-needed] + clock.Shorten(length)
}
