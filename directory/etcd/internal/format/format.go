// Package format is the key that says what a directory holds, and how it numbers its epochs.
package format

import (
	"math/rand/v2"
	"time"
)

// Key marks a prefix as a directory's.
func Key(prefix string) string { return prefix + "format" }

// Stored is the key's value, as JSON.
type Stored struct {
	Version int `json:"version"`
	// Incarnation is that of the epochs whose number is a plain revision.
	Incarnation uint64 `json:"incarnation"`
	// Lifted is nil until the directory has first resumed from its disks.
	Lifted *Numbering `json:"lifted,omitempty"`
}

// Numbering makes an epoch of the revision that created a record.
type Numbering struct {
	Incarnation uint64 `json:"incarnation"`
	// Lift is added to the revision.
	Lift uint64 `json:"lift"`
}

// Numbering returns that of new claims.
func (s Stored) Numbering() Numbering {
	if s.Lifted != nil {
		return *s.Lifted
	}
	return Numbering{Incarnation: s.Incarnation}
}

// Lift returns the format for a directory that has resumed at a revision from disks that may be old.
// Its numbers go on from the time in microseconds. No store writes that often, so they are above all
// that the disks can have forgotten. Earlier versions know no lift, and get an incarnation of their own.
func (s Stored) Lift(revision int64, now time.Time) Stored {
	numbering := s.Numbering()
	numbering.Lift = max(numbering.Lift, uint64(max(0, now.UnixMicro()-revision)))
	return Stored{Version: s.Version, Incarnation: rand.Uint64(), Lifted: &numbering}
}
