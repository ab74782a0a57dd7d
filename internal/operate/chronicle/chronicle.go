// Package chronicle is a cluster's recent past: what happened, what it cost, and which processes
// have gone missing.
//
// Each gateway keeps a copy. It adds what it sees itself, and merges in what other gateways and its
// own files tell it. Merging in any order gives the same result, so no copy is the master.
//
// Incidents outlast a reset of the directory, unless its addresses change while all gateways restart.
package chronicle

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
)

// The limits of a chronicle. Past them the oldest entries go. Together they keep an excerpt within one frame.
const (
	Retention = 7 * 24 * time.Hour
	// These count the events of each gateway, since one incident may have some from all.
	maxUnplanned, maxPlanned = 200, 100
	// These count the subjects of all events, and eventWeight more for each event.
	maxUnplannedSize, maxPlannedSize, eventWeight = 12_000, 2_000, 10

	maxDepartures = 5_000
)

// Excerpt is part or all of a chronicle, as it is sent and stored.
type Excerpt struct {
	Events  []Event  `json:"events,omitempty"`
	Tenants []Tenant `json:"tenants,omitempty"`
	// Revision is the argument of Since that gives what came after this.
	Revision uint64 `json:"revision"`
	// Location is the directory's. Only files have it, and not those of earlier releases.
	Location string `json:"location,omitempty"`
}

// revised is a value with the chronicle's revision at its last change.
type revised[T any] struct {
	value    T
	revision uint64
}

// Chronicle is safe for concurrent use.
type Chronicle struct {
	changed chan struct{}
	drains  map[string]directory.Epoch // see RecallDrains
	// location is that of the directory. See SetLocation.
	location string

	mu          sync.Mutex
	revision    uint64
	incarnation uint64
	events      map[eventKey]revised[Event]
	tenants     map[string]revised[Tenant]
	// newcomers has when each present holder arrived, if it took nobody's place. The time is zero if that is unknown.
	newcomers map[string]time.Time
	// saved has the holders of the saved past. Some may have been dead at foundAt, when the directory's first listing came.
	saved   map[directory.Epoch]bool
	foundAt time.Time
}

// New returns an empty chronicle.
func New() *Chronicle {
	return &Chronicle{
		changed: make(chan struct{}, 1), events: map[eventKey]revised[Event]{}, tenants: map[string]revised[Tenant]{},
		newcomers: map[string]time.Time{}, saved: map[directory.Epoch]bool{},
	}
}

func (c *Chronicle) nextRevision() uint64 {
	c.revision++
	select {
	case c.changed <- struct{}{}:
	default:
	}
	return c.revision
}

// Since returns the events and the departures that have changed after a revision.
func (c *Chronicle) Since(revision uint64) Excerpt {
	return c.excerpt(revision, Tenant.departed)
}

// SeenBy is Since, with only the events that one gateway saw itself.
func (c *Chronicle) SeenBy(gateway string, revision uint64) Excerpt {
	excerpt := c.excerpt(revision, func(Tenant) bool { return false })
	excerpt.Events = slices.DeleteFunc(excerpt.Events, func(e Event) bool { return e.Gateway != gateway })
	return excerpt
}

func (c *Chronicle) allEvents() []Event {
	return c.excerpt(0, func(Tenant) bool { return false }).Events
}

func (c *Chronicle) excerpt(after uint64, wanted func(Tenant) bool) Excerpt {
	c.mu.Lock()
	defer c.mu.Unlock()
	excerpt := Excerpt{Revision: c.revision}
	for _, event := range c.events {
		if event.revision > after {
			excerpt.Events = append(excerpt.Events, event.value)
		}
	}
	for _, tenant := range c.tenants {
		if tenant.revision > after && wanted(tenant.value) {
			excerpt.Tenants = append(excerpt.Tenants, tenant.value)
		}
	}
	return excerpt
}

// Merge takes in whatever an excerpt knows better.
func (c *Chronicle) Merge(excerpt Excerpt, now time.Time) {
	if len(excerpt.Events)+len(excerpt.Tenants) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, event := range excerpt.Events {
		if known, found := c.events[event.key()]; !found || event.Version > known.value.Version {
			c.events[event.key()] = revised[Event]{event, c.nextRevision()}
		}
	}
	for _, tenant := range excerpt.Tenants {
		known, found := c.tenants[tenant.Name]
		if tenant.departed() && tenant.Epoch.Incarnation == c.incarnation && (!found || tenant.supersedes(known.value)) {
			c.put(tenant)
		}
	}
	c.trim(now)
}

// Expire drops what is too old, which Merge does only when there is news.
func (c *Chronicle) Expire(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trim(now)
}

func (c *Chronicle) trim(now time.Time) {
	oldest := now.Add(-Retention).UnixMilli()
	c.trimEvents(oldest)
	c.trimDepartures(oldest)
}

// trimEvents counts planned events apart, so that rebalancing cannot push a failure out.
func (c *Chronicle) trimEvents(oldest int64) {
	newestFirst := slices.SortedFunc(maps.Values(c.events), func(a, b revised[Event]) int { return cmp.Compare(b.value.Ended, a.value.Ended) })
	counts := map[bool]map[string]int{false: {}, true: {}}
	most, room := map[bool]int{false: maxUnplanned, true: maxPlanned}, map[bool]int{false: maxUnplannedSize, true: maxPlannedSize}
	for _, entry := range newestFirst {
		event, planned := entry.value, entry.value.Kind.planned()
		counts[planned][event.Gateway]++
		room[planned] -= eventWeight + len(event.Subjects)
		if event.Ended < oldest || counts[planned][event.Gateway] > most[planned] || room[planned] < 0 {
			delete(c.events, event.key())
		}
	}
}

func (c *Chronicle) trimDepartures(oldest int64) {
	departures := c.selectTenants(Tenant.departed)
	slices.SortFunc(departures, func(a, b Tenant) int { return cmp.Compare(b.GoneAt, a.GoneAt) })
	for i, tenant := range departures {
		if tenant.GoneAt < oldest || i >= maxDepartures {
			delete(c.tenants, tenant.Name)
		}
	}
}
