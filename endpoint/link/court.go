package link

import (
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/sys/clock"
)

// Court extends the table's lease while the directory is away. Its messages need no proof, since proofs rest on them.
type Court interface {
	// Take gets what the peer gave to [Session.SendToCourt].
	Take(s *Session, message []byte, now clock.Time)
	// Met reports that a session with a juror has got a connection, and Parted that it has lost one.
	Met(s *Session, now clock.Time)
	Parted(s *Session, goodbye bool)
	// Renamed reports that a peer has greeted under another name than the one it was known by.
	Renamed(was, is Peer)
	DirectoryIsLate(now clock.Time) bool
}

// SetCourt also says how the process is to introduce itself, if it is a juror.
func (t *Table) SetCourt(court Court, juror directory.Juror, address string) {
	t.court, t.juror, t.address = court, juror, address
}

// DirectoryIsLate reports whether a renewal is overdue, so that nothing should wait for the directory.
func (t *Table) DirectoryIsLate(now clock.Time) bool {
	return t.court != nil && t.court.DirectoryIsLate(now)
}

// Juror describes the peer. Its ID is 0 if the peer is none.
func (s *Session) Juror() directory.Juror { return s.juror }

// PeerRetired reports whether the peer's goodbye was to the whole cluster.
func (s *Session) PeerRetired() bool { return s.retired }

// SendToCourt sends a message at once, ahead of those that are queued. It is lost if there is no connection.
func (s *Session) SendToCourt(message []byte) {
	if !s.up || s.closed {
		return
	}
	s.table.Stats.ToCourts++
	s.table.network.Send(s.conn, [][]byte{append([]byte{frameCourt}, message...)})
	if s.User == s.table.court { // nothing else uses the session, or would find it stalled
		s.usedAt = s.table.now
		s.probe()
	}
}

func (s *Session) reachesJuror() bool { return s.table.court != nil && s.juror.ID != 0 }

func (s *Session) notePart(goodbye bool) {
	if s.up && s.reachesJuror() {
		s.table.court.Parted(s, goodbye)
	}
}

// voidEarlierProofs keeps a drain from waiting for the proofs that the peer's process got as an earlier instance.
func (s *Session) voidEarlierProofs() {
	present := s.peer.Epoch
	for _, old := range s.table.sessions {
		earlier := old.peer.Epoch.Incarnation == present.Incarnation && old.peer.Epoch.Number < present.Number
		if earlier && old.juror.ID == s.juror.ID && old.peer.Instance != s.peer.Instance {
			old.promised = 0
		}
	}
}
