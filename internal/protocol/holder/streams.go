package holder

import (
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file orders the streams of one completion by when their gateways accepted them. An older one may bind
// last, if its orders were held up or its gateway was frozen. It would then cut the stream that the
// client reads, or compute the same steps beside it.

// maxResumes bounds each half of a resumeLog, to about 4 MB.
const maxResumes = 1 << 16

// stream has when a stream was accepted: by its owner's clock, which tells it from others, and by ours at the earliest.
type stream struct{ acceptedAt, earliest clock.Time }

// resumeLog has the newest stream of each completion that was lately resumed here. It remembers for
// ownerPatience, after which an older stream has ended.
type resumeLog struct {
	current, previous map[wire.Tag]stream
	turnedAt          clock.Time
}

// superseded notes a binding's stream, and reports whether a later one has surely been here.
func (h *Holder) superseded(o *owner, m *wire.Bind, now clock.Time) bool {
	l := &h.resumes
	if now-l.turnedAt > ownerPatience || len(l.current) >= maxResumes || l.current == nil {
		l.previous, l.current, l.turnedAt = l.current, map[wire.Tag]stream{}, now
	}
	earliest, latest := o.link.Bounds(m.AcceptedAt)
	newest, resumed := l.current[m.Tag]
	if !resumed {
		newest, resumed = l.previous[m.Tag]
	}
	if resumed && (!m.Resumes || m.AcceptedAt != newest.acceptedAt && latest < newest.earliest) {
		return true
	}
	if m.Newest && m.Resumes && (!resumed || earliest > newest.earliest) {
		l.current[m.Tag] = stream{m.AcceptedAt, earliest}
	}
	return false
}
