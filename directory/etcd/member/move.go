package member

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// A folder that was written at another address may be a copy of one that is still in use. So its member joins
// like a new one if the others can do without it. If they cannot, it resumes, and then changes its address in Raft.

// announceTime is the longest that a member waits for the running voters to store its new address or its vote.
const announceTime = 5 * time.Second

// mayMoveWithData reports whether a member whose address has changed should keep its folder.
func (m *Member) mayMoveWithData(ctx context.Context, others []standing) bool {
	self := m.standing()
	inTheWay := func(name string) bool { return name != self.Name && self.Voters[name] == self.Peers[self.Name] }
	keepsMost := len(slices.DeleteFunc(self.voterNames(), self.leavesOut)) > len(self.Voters)/2
	return keepsMost && !slices.ContainsFunc(others, func(other standing) bool { return other.Leading && other.Voter }) &&
		!slices.ContainsFunc(self.voterNames(), inTheWay) && !m.answers(ctx, peer{self.Name, self.movedFrom})
}

// followMoves points Raft at the voters that have moved too. Of two members, only one has to know where the other is.
func (m *Member) followMoves(s *server, self standing, others []standing) {
	for _, member := range s.etcd.Cluster().Members() {
		for _, other := range others {
			url := m.cfg.url(other.Peers[other.Name])
			if other.Name == member.Name && other.Running && other.Cluster == self.Cluster && url != member.PeerURLs[0] {
				s.screen.UpdatePeer(member.ID, []string{url})
			}
		}
	}
}

// finishMove tells the others and the folder of this member's address, and reports whether it could.
func (m *Member) finishMove(ctx context.Context, s *server) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout) // Raft drops a change while another is under way
	defer cancel()
	url := m.cfg.url(m.cfg.Peers[m.cfg.Name])
	if seat := s.etcd.Cluster().Member(s.etcd.MemberID()); seat == nil || seat.PeerURLs[0] != url {
		_, err := s.etcd.UpdateMember(ctx, membership.Member{ID: s.etcd.MemberID(), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{url}}})
		m.log.Debug("asked for a change of address", "error", err)
		return false, nil
	}
	m.noteVoters(s)
	// A voter that has yet to store the address would take an empty process at the old one for a lost disk.
	unaware := func(other standing) bool {
		return other.Running && other.Voter && other.Cluster == uint64(s.etcd.Cluster().ID()) && other.Voters[m.cfg.Name] != m.cfg.Peers[m.cfg.Name]
	}
	untold := slices.ContainsFunc(m.heard.all(), unaware)
	if waited := lasts(&s.announcing, untold); untold && waited < announceTime {
		return false, nil
	}
	if err := m.disk.replace(voterFile, m.disk.mark); err != nil {
		return false, fmt.Errorf("%w: %w", errDisk, err)
	}
	self := m.disk.standing()
	m.log.Info("the directory member has moved", "from", self.movedFrom)
	self.movedFrom = ""
	m.disk.setStanding(self)
	return true, nil
}

// isLeftBehind reports whether a request is Raft's, from a process whose member has moved on without it. The two have
// one id. Each move begins a revival, so another address than the known one passes only with a term as late as ours.
func (m *Member) isLeftBehind(s *server, r *http.Request) bool {
	id, _ := types.IDFromString(r.Header.Get("X-Server-From"))
	seat, from := s.etcd.Cluster().Member(id), r.Header.Get("X-PeerURLs")
	return seat != nil && from != "" && from != seat.PeerURLs[0] && !slices.ContainsFunc(m.heard.all(), func(other standing) bool {
		return m.cfg.url(other.Peers[other.Name]) == from && revivalOf(other.Term) >= revivalOf(s.etcd.Term())
	})
}

// isTakenForLeftBehind reports whether a voter refuses this member, which is moving, by the rule above: the others have
// resumed after it, and without it. It would never learn their term, since they call its old address.
func (s standing) isTakenForLeftBehind(others []standing) bool {
	return s.movedFrom != "" && slices.ContainsFunc(others, func(other standing) bool {
		return other.Running && other.Voter && other.Cluster == s.Cluster && other.Voters[s.Name] == s.movedFrom && other.Revival > revivalOf(s.Term)
	})
}
