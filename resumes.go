package baton

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// No load of new requests refuses a signed resume. These limits keep a client from turning
// one accepted request into endless work by replaying cursors. Past any of them a resume still
// works, but is admitted like a new request.
const (
	// resumeWindow is how long a cursor keeps the privilege: a stall, then a client's patience, twice over.
	resumeWindow = 2 * time.Minute
	// maxResumes bounds a chain of resumes, each of which brings fresh cursors.
	maxResumes = 32
	// maxResumesHere bounds the resumes of one completion at one gateway within a window.
	maxResumesHere = 4
	// maxResumedIDs bounds the memory for that count, to about 4 MB.
	maxResumedIDs = 1 << 17
)

// resumeLedger counts the privileged resumes of the last one or two windows.
type resumeLedger struct {
	current, previous map[completionID]uint8
	turnedAt          clock.Time
}

// privileged reports whether a resume counts as work that the cluster has already accepted.
func (l *resumeLedger) privileged(place *cursor, brought receipt, now clock.Time) bool {
	if !brought.signed || place.resumes > maxResumes || time.Since(brought.issued).Abs() > resumeWindow {
		return false
	}
	if l.current == nil || now-l.turnedAt > resumeWindow {
		l.previous, l.current, l.turnedAt = l.current, map[completionID]uint8{}, now
	}
	return l.current[place.id]+l.previous[place.id] < maxResumesHere && len(l.current) < maxResumedIDs
}

// add counts a privileged resume that was accepted.
func (l *resumeLedger) add(id completionID) { l.current[id]++ }
