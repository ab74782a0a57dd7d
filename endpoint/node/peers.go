package node

import (
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// LinkedJurors returns the nodes that serve on juries and have a connection with this one. Their records have no Meta.
// The quiet ones have not proved their leases lately, and are now asked to.
func (n *Node) LinkedJurors() (proven, quiet []directory.Record) {
	n.Do(func(now clock.Time) {
		n.links.Each(func(s *link.Session) {
			peer := s.Peer()
			switch record := (directory.Record{Name: peer.Name, Epoch: peer.Epoch, Address: peer.Address, Instance: peer.Instance}); {
			case s.Juror().ID == 0 || !s.Connected():
			case s.Proven(now):
				proven = append(proven, record)
			default:
				quiet = append(quiet, record)
			}
		})
	})
	return proven, quiet
}
