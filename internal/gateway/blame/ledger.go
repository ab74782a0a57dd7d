package blame

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Memory is how long a record or a bar outlasts the latest news of it.
const Memory = 10 * time.Minute

// These bound each table of a ledger, and each record. The oldest entries go first.
const (
	maxEntries  = 1 << 14
	maxFailures = 64
)

// Ledger makes records outlast their generations, so that a resume or a retry goes on from them.
// The zero value is empty.
type Ledger struct {
	records table[wire.Subject, *Record]
	streams table[wire.Key, *Record] // the latest of each request
	bars    table[wire.Key, bar]
}

type bar struct {
	seed   uint64      // that was convicted
	makers wire.Makers // of its failures
}

// Find returns a subject's record, or nil if it is clean.
func (l *Ledger) Find(subject wire.Subject, now clock.Time) *Record {
	if r, _ := l.records.get(subject, now); !r.Clean() {
		return r
	}
	return nil
}

// Open returns a subject's record, to add to.
func (l *Ledger) Open(subject wire.Subject, now clock.Time) *Record {
	r, found := l.records.get(subject, now)
	if !found {
		r = &Record{Subject: subject}
	}
	l.records.put(subject, r, now)
	if subject.Sampled && !subject.Transfers {
		l.streams.put(subject.Request, r, now)
	}
	return r
}

// FindCopy returns the record of another stream of a request that has failed at the same tokens, or nil.
func (l *Ledger) FindCopy(request wire.Key, length int, tail uint32, now clock.Time) *Record {
	r, _ := l.streams.get(request, now)
	if len(r.where(func(f failure) bool { return f.Length == length && f.Tail == tail })) == 0 {
		return nil
	}
	return r
}

// Suspects reports whether a request is barred, or has failures that stand.
func (l *Ledger) Suspects(request wire.Key, now clock.Time) bool {
	_, barred := l.bars.get(request, now)
	stream, _ := l.streams.get(request, now)
	return barred || !stream.Clean() || l.Find(wire.Subject{Request: request}, now) != nil
}

// Bar notes a conviction.
func (l *Ledger) Bar(subject wire.Subject, makers wire.Makers, now clock.Time) {
	l.bars.put(subject.Request, bar{subject.Seed, makers}, now)
}

// Pardon voids the failures and bars that may be the doing of holders which compute wrongly.
func (l *Ledger) Pardon(convicted wire.Makers) {
	for _, e := range l.records.entries {
		e.value.failures = e.value.where(func(f failure) bool { return !convicted.HasAny(f.Makers...) })
	}
	for request, e := range l.bars.entries {
		if convicted.HasAny(e.value.makers...) {
			l.bars.entries[request] = entry[bar]{} // it has expired
		}
	}
}

// Barred reports whether a stream may not run. A new request answers for all with its prompt, since a
// retry has another seed. One that was accepted answers only for itself.
func (l *Ledger) Barred(subject wire.Subject, accepted bool, now clock.Time) bool {
	b, found := l.bars.get(subject.Request, now)
	return found && (!accepted || b.seed == subject.Seed)
}

// table is a bounded map whose entries expire.
type table[K comparable, V any] struct {
	entries map[K]entry[V]
	order   []K
}

type entry[V any] struct {
	value V
	until clock.Time
}

func (t *table[K, V]) get(key K, now clock.Time) (value V, found bool) {
	if e, ok := t.entries[key]; ok && now < e.until {
		return e.value, true
	}
	return value, false
}

func (t *table[K, V]) put(key K, value V, now clock.Time) {
	if t.entries == nil {
		t.entries = map[K]entry[V]{}
	}
	if _, ok := t.entries[key]; !ok {
		t.order = append(t.order, key)
	}
	t.entries[key] = entry[V]{value, now + Memory}
	for len(t.order) > maxEntries || t.entries[t.order[0]].until <= now {
		delete(t.entries, t.order[0])
		t.order = t.order[1:]
	}
}
