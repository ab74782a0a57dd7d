package cursor

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// No load of new requests refuses a signed resume. These limits keep a client from turning
// one accepted request into endless work by replaying cursors. Past any of them a resume still
// works, but is admitted like a new request.
//
// Each new token takes one resume off both counts. So a client that keeps getting further is never
// refused for so long that its results are gone.
const (
	// Window is how long a cursor keeps the privilege: a stall, then a client's patience, twice over.
	Window = 2 * time.Minute
	// maxResumes bounds a chain of resumes, each of which brings fresh cursors.
	maxResumes = 32
	// maxResumesHere bounds the resumes of one completion at one gateway within a window.
	maxResumesHere = 4
	// maxResumedIDs bounds the memory for that count, to about 12 MB.
	maxResumedIDs = 1 << 17
)

// Ledger counts the privileged resumes of the last one or two windows.
type Ledger struct {
	current, previous map[ID]resumeCount
	turnedAt          clock.Time
}

// resumeCount has a completion's resumes, and the most tokens that any of them had seen.
type resumeCount struct{ resumes, tokens int32 }

// Privileged reports whether a resume counts as work that the cluster has already accepted.
func (l *Ledger) Privileged(place *Place, brought Receipt, now clock.Time) bool {
	if !brought.Signed || int(place.Resumes)-place.Tokens > maxResumes || time.Since(brought.Issued).Abs() > brought.window() {
		return false
	}
	if l.current == nil || now-l.turnedAt > Window {
		l.previous, l.current, l.turnedAt = l.current, map[ID]resumeCount{}, now
	}
	return l.countAt(place).resumes < maxResumesHere && len(l.current) < maxResumedIDs
}

func (l *Ledger) countAt(place *Place) resumeCount {
	count := cmp.Or(l.current[place.ID], l.previous[place.ID])
	gained := max(int32(place.Tokens)-count.tokens, 0)
	return resumeCount{resumes: max(count.resumes-gained, 0), tokens: count.tokens + gained}
}

// Add counts a privileged resume that was accepted.
func (l *Ledger) Add(place *Place) {
	count := l.countAt(place)
	count.resumes++
	l.current[place.ID] = count
}
