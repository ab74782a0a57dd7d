package link

import "fernhollow.example/baton/internal/sys/clock"

// This file tells a peer that has sent nothing from one whose frames this process is late to read.

// Backlog says whether frames have arrived on a connection that the table has yet to be given.
type Backlog uint8

// The answers.
const (
	UnknownBacklog Backlog = iota
	NoBacklog
	SomeBacklog
)

// BacklogIf returns the answer of a network that can tell.
func BacklogIf(unread bool) Backlog {
	if unread {
		return SomeBacklog
	}
	return NoBacklog
}

// Peeker is a [Network] that can look at a connection without reading it.
type Peeker interface {
	Peek(conn ConnID) Backlog
}

// Backlog may cost a system call.
func (s *Session) Backlog() Backlog {
	if peeker, ok := s.table.network.(Peeker); ok && s.up {
		return peeker.Peek(s.conn)
	}
	return UnknownBacklog
}

// HeardAt is when the latest frame was read.
func (s *Session) HeardAt() clock.Time { return s.heardAt }

// SentAt is the earliest that the peer can have sent that frame, by our clock.
func (s *Session) SentAt() clock.Time { return s.offset.at + s.offset.least }
