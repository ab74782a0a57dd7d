package mux

import "time"

// This file lets the side that opened a stream know for certain that its request came to nothing.
//
// An answer that never arrives may still have been sent. So a server that will keep a request waiting holds its stream,
// and acts on the request only once the other side has confirmed the release. If a stream ends while that side takes
// it for held, it has confirmed nothing, and never will.

// HoldHeader says, in the request for a session, that its sender knows these frames. An earlier release does not.
const HoldHeader = "Baton-Holds"

// AllowHolds is for a session that was asked for with [HoldHeader]. In any other, Hold does nothing.
func (s *Session) AllowHolds() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holds = true
}

// Hold promises that the stream's request has no lasting effect unless [Stream.Release] returns true.
func (s *Stream) Hold() {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	if s.err == nil && s.session.holds {
		s.held = true
		s.session.control(frame{s.id, kindHold, 0})
	}
}

// Release reports whether the other side no longer relies on a hold. It waits for that side's word, for some time at most.
func (s *Stream) Release(patience time.Duration) bool {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	if !s.held {
		return true
	}
	s.session.control(frame{s.id, kindRelease, 0})
	defer func(deadline time.Time) { s.writing.deadline = deadline }(s.writing.deadline)
	for s.writing.deadline = time.Now().Add(patience); s.held && s.writeError() == nil; {
		s.writing.wait()
	}
	return !s.held
}

// EndedHeld reports whether the stream has ended under a hold, to the side that opened it.
func (s *Stream) EndedHeld() bool {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	return s.held && s.err != nil
}

// takeHold reports whether the peer may send a frame of that kind.
func (s *Stream) takeHold(k kind) (allowed bool) {
	if serves := s.session.listener != nil; serves != (k == kindReleased) {
		return false
	}
	if s.held = k == kindHold; k == kindRelease {
		s.session.control(frame{s.id, kindReleased, 0})
	}
	s.writing.Broadcast()
	return true
}
