package holder

import (
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file orders the streams of one completion by when their gateways accepted them. An older one may bind
// last, if its orders were held up or its gateway was frozen. It would then cut the stream that the
// client reads, or compute the same steps beside it.
//
// Clocks cannot order streams that came within a round trip, and holders may see those in different orders.
// So each resume has a rank, as a ballot in Paxos. It asks all holders until none has seen a higher one, and
// they then refuse the lower ones. A rank alone would not do, since an older stream could raise its own.

// maxResumes bounds each half of a resumeLog, to about 9 MB.
const maxResumes = 1 << 16

// stream has when a stream was accepted: by its owner's clock, which tells it from others, and by ours.
type stream struct{ acceptedAt, at clock.Time }

// follows reports whether it is another stream than a Bind's, and came after a time.
func (s stream) follows(m *wire.Bind, at clock.Time) bool {
	return s.acceptedAt != m.AcceptedAt && at < s.at
}

// streams has a completion's newest stream. When a stream was accepted is known here only within a round trip, so it has two:
// the newest by the earliest possible times, and by the latest.
type streams struct {
	surely, likely stream
	// The likely one's generation, and the one that it names. A cursor orders two streams better than any clock.
	generation, earlier uint64
	rank                uint64 // the highest
}

// resumeLog has the newest stream of each completion that was lately resumed here. It remembers for
// ownerPatience, after which an older stream has ended.
type resumeLog struct {
	current, previous map[wire.Tag]streams
	turnedAt          clock.Time
	// bindings has what a resume could take over, of every completion.
	bindings completions
}

// superseded reports whether a binding's stream must give way to another.
func (h *Holder) superseded(o *owner, m *wire.Bind, now clock.Time) bool {
	rank, older := h.noteStream(o, m, false, now)
	return older || m.Rank != 0 && m.Rank < rank
}

// noteStream returns the highest rank of a stream's completion, and whether a later stream has surely been here.
//
// A search also gives way to one that is only likely to be later, since each would otherwise cut the other.
// That cannot happen to a stream that was accepted after the other had come here.
func (h *Holder) noteStream(o *owner, m *wire.Bind, searches bool, now clock.Time) (rank uint64, older bool) {
	l := &h.resumes
	if now-l.turnedAt > ownerPatience || len(l.current) >= maxResumes || l.current == nil {
		l.previous, l.current, l.turnedAt = l.current, map[wire.Tag]streams{}, now
	}
	earliest, latest := o.link.Bounds(m.AcceptedAt)
	s, resumed := l.current[m.Tag]
	if !resumed {
		s, resumed = l.previous[m.Tag]
	}
	namesLikely := m.Earlier == s.generation
	seemsOlder := m.Generation == s.earlier || !namesLikely && s.likely.follows(m, latest)
	if resumed && (!m.Resumes || s.surely.follows(m, latest) || searches && seemsOlder) {
		return s.rank, true
	}
	if m.Newest && m.Resumes {
		if !resumed || earliest > s.surely.at {
			s.surely = stream{m.AcceptedAt, earliest}
		}
		if !resumed || !seemsOlder {
			s.likely, s.generation, s.earlier = stream{m.AcceptedAt, latest}, m.Generation, m.Earlier
		}
		s.rank = max(s.rank, m.Rank)
		l.current[m.Tag] = s
	}
	return s.rank, false
}
