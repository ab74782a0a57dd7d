// Package wallclocks keeps track of what the wall clocks of a cluster's gateways show.
//
// A gateway dates its cursors by its own wall clock, and the gateway that takes one must tell how old it
// is. The two clocks may be minutes or years apart, and the first gateway is often dead by then. So
// processes tell each other of the clocks that they know, and a date is recent if any of those says so.
//
// Agreeing on one time would be the alternative. But some process would then have to jump to it, and
// the cursors that it had just issued would expire.
package wallclocks

import (
	"cmp"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Topic is the question by which processes trade what they know. Its argument and its answer are both from [Set.Encode].
const Topic = "clocks"

const (
	// alike is how close two clocks are if they count as one. It is more than a trade may take.
	alike = 5 * time.Second
	// memory is how long a clock is known after its gateway last read it. It outlasts any cursor.
	memory = wire.BatchPatience + 3*time.Minute
	// maxClocks bounds a set. Past it, the clock that was read longest ago is forgotten.
	maxClocks = 64
)

// Set is the clocks that one process knows. Its zero value is ready, and it is safe for concurrent use.
type Set struct {
	mu     sync.Mutex
	clocks []wallClock
}

// wallClock runs on from a reading, at the rate of the local clock.
type wallClock struct {
	zero   time.Time // what it showed when the local clock read 0
	readAt clock.Time
}

func (c wallClock) shows(now clock.Time) time.Time { return c.zero.Add(now) }

// reading is a clock on its way to another process.
type reading struct {
	Shows time.Time     `json:"shows"`
	Age   time.Duration `json:"age"` // since its own gateway read it
}

// Note records what this gateway's clock shows. If that clock is then set, its old time is still known for a while.
func (s *Set) Note(shows time.Time, now clock.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(reading{Shows: shows}, now)
}

// add reports whether the clock is new.
func (s *Set) add(r reading, now clock.Time) bool {
	s.clocks = slices.DeleteFunc(s.clocks, func(c wallClock) bool { return now-c.readAt > memory })
	if r.Age < 0 || r.Age > memory {
		return false
	}
	if i := s.find(r.Shows, alike, now); i >= 0 {
		s.clocks[i].readAt = max(s.clocks[i].readAt, now-r.Age)
		return false
	}
	s.clocks = append(s.clocks, wallClock{r.Shows.Round(0).Add(-now), now - r.Age})
	slices.SortFunc(s.clocks, func(a, b wallClock) int { return cmp.Compare(b.readAt, a.readAt) })
	s.clocks = s.clocks[:min(len(s.clocks), maxClocks)]
	return true
}

func (s *Set) find(date time.Time, within time.Duration, now clock.Time) int {
	return slices.IndexFunc(s.clocks, func(c wallClock) bool {
		return now-c.readAt <= memory && c.shows(now).Sub(date).Abs() <= within
	})
}

// Near reports whether some clock of the set is within a span of a date.
func (s *Set) Near(date time.Time, within time.Duration, now clock.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(date, within, now) >= 0
}

// Encode returns the set for another process to [Set.Merge].
func (s *Set) Encode(now clock.Time) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	readings := make([]reading, len(s.clocks))
	for i, c := range s.clocks {
		readings[i] = reading{c.shows(now).UTC(), now - c.readAt}
	}
	encoded, _ := json.Marshal(readings) // no system's clock shows a year past 9999
	return encoded
}

// Merge adds the clocks that another process knows, and returns what the new ones show.
func (s *Set) Merge(encoded []byte, now clock.Time) (news []time.Time, err error) {
	var readings []reading
	if err := json.Unmarshal(encoded, &readings); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range readings {
		if s.add(r, now) {
			news = append(news, r.Shows)
		}
	}
	return news, nil
}

// Answer is the other side of a trade. It returns the set as it was, so the asker sees whether it brought news.
func (s *Set) Answer(theirs string, now clock.Time) (ours []byte, news []time.Time, err error) {
	ours = s.Encode(now)
	news, err = s.Merge([]byte(theirs), now)
	return ours, news, err
}

// HasOnlyOthers reports whether an encoded set has clocks, and none that shows a time.
func HasOnlyOthers(encoded []byte, shows time.Time) bool {
	var theirs Set
	_, _ = theirs.Merge(encoded, 0) // a malformed set knows none
	return len(theirs.clocks) > 0 && !theirs.Near(shows, alike, 0)
}
