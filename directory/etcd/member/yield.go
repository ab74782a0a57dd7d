package member

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// A leader gives way if its disk is slow or it is far from the others.

const (
	// slowFlush is the flush time from which a leader holds up every renewal noticeably. Raft deposes
	// a leader only if its flushes take a whole election timeout.
	slowFlush = 80 * time.Millisecond
	// farTime is the round trip to a quorum from which a leader holds up renewals noticeably. Raft
	// does not depose it, since its heartbeats still come, only late.
	farTime = 150 * time.Millisecond
	// farProbes in a row must take that long, so that a hiccup moves nothing.
	farProbes = 3
	// silentTime is long enough for the others to elect one of themselves.
	silentTime = 3 * electionTimeout
)

// successor returns a member with a much faster disk, if this one leads with a slow one.
func successor(self standing, others []standing) (name string, ok bool) {
	own := slices.Min(self.Flushes[:])
	if !self.Leading || own < slowFlush {
		return "", false
	}
	for _, other := range others {
		measured := slices.Min(other.Flushes[:]) > 0
		if self.sharesDataWith(other) && measured && slices.Max(other.Flushes[:]) < own/4 {
			return other.Name, true
		}
	}
	return "", false
}

// lastHeard has the answers to the last survey that got any. A leader that is far enough gets none.
type lastHeard struct{ answers atomic.Pointer[[]standing] }

func (h *lastHeard) note(others []standing) {
	if len(others) > 0 {
		others = slices.Clone(others)
		h.answers.Store(&others)
	}
}

func (h *lastHeard) all() []standing {
	if others := h.answers.Load(); others != nil {
		return *others
	}
	return nil
}

// yieldIfFar runs while the member leads, and gives that up if it is far from a quorum and another is not.
func (m *Member) yieldIfFar(term context.Context, s *server) {
	for misses := 0; term.Err() == nil; {
		if m.reachesQuorum(term, s.voters()) {
			misses = 0
		} else if misses++; misses < farProbes {
			continue
		} else if name, ok := nearer(m.cfg.Name, s.voters(), m.heard.all()); ok && term.Err() == nil {
			m.log.Warn("the other members answer slowly, so this member is giving up leadership", "to", name)
			s.abdicate(term, name)
		}
		select {
		case <-term.Done():
		case <-time.After(witnessInterval):
		}
	}
}

// reachesQuorum reports whether most voters answer within farTime.
func (m *Member) reachesQuorum(ctx context.Context, voters seats) bool {
	answers, late := make(chan struct{}, len(voters)), time.After(farTime)
	for name, address := range voters.without(m.cfg.Name) {
		go func() { // it is not cut short, since that would cost the connection
			if _, err := m.ask(ctx, peer{name, address}, greeting{Name: m.cfg.Name}); err == nil {
				answers <- struct{}{}
			}
		}()
	}
	for range len(voters) / 2 {
		select {
		case <-answers:
		case <-late:
			return false
		}
	}
	return true
}

// nearer returns a voter that is much nearer than farTime to a quorum without the leader.
func nearer(leader string, voters map[string]string, heard []standing) (string, bool) {
	for _, one := range heard {
		near := 1
		for other, delay := range one.Delays {
			if other != leader && voters[other] != "" && delay < farTime/4 {
				near++
			}
		}
		if one.Serving && voters[one.Name] != "" && near > len(voters)/2 {
			return one.Name, true
		}
	}
	return "", false
}

// abdicate hands over leadership. Raft gives that up after an election timeout, so over a slow link
// the leader has to fall silent instead.
func (s *server) abdicate(term context.Context, name string) {
	quickly, cancel := context.WithTimeout(term, farTime/2)
	defer cancel()
	if s.handOver(quickly, name); term.Err() != nil {
		return
	}
	s.etcd.PauseSending()
	defer s.etcd.ResumeSending()
	select {
	case <-s.running.Done():
	case <-time.After(silentTime):
	}
}
