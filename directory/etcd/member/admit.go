package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

const (
	// quorumTimeout outlasts a leader that has lost its followers and does not know it yet.
	quorumTimeout = 2 * electionTimeout
	// changeTimeout bounds a change of membership, which Raft may drop without a word.
	changeTimeout = 3 * time.Second
	// learnerTurn is how long a learner has to catch up before the next applicant may displace it.
	learnerTurn = 10 * time.Second
)

// applicant is a member that wants to join.
type applicant struct {
	Name      string `json:"name"`
	PeerURL   string `json:"peer_url"`
	ClientURL string `json:"client_url"`
	// Listed has the names in its list of peers.
	Listed []string `json:"listed"`
	// Moves means that the operator has given it the order [Move].
	Moves bool `json:"moves,omitempty"`
}

// admission is what a member needs to start with an empty disk.
type admission struct {
	ID uint64 `json:"id"`
}

func (s *server) confirmQuorum(ctx context.Context, _ struct{}) (struct{}, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	return struct{}{}, s.etcd.LinearizableReadNotify(ctx)
}

// caughtUp reports whether this member has applied all that was committed before the call.
func (s *server) caughtUp(ctx context.Context) bool {
	if s.etcd.Leader() == 0 {
		return false
	}
	_, err := s.confirmQuorum(ctx, struct{}{})
	return err == nil
}

// admit lets an applicant in. If it comes in place of a voter that is gone, that one goes first, since
// a quorum of both would have no member to spare.
func (m *Member) admit(ctx context.Context, who applicant) (admission, error) {
	server := m.server.Load()
	if server == nil {
		return admission{}, errNotRunning
	}
	self := m.standing()
	self.Listed = who.Listed
	if slices.ContainsFunc(self.Voters.names(), self.leavesOut) {
		others, silent := m.survey(ctx)
		m.retireAbsent(ctx, server, self, others, silent)
	}
	if err := m.makeWay(ctx, server, who); err != nil {
		return admission{}, err
	}
	if err := server.closeIfForgetful(ctx); err != nil {
		return admission{}, err
	}
	return server.admit(ctx, who)
}

// makeWay fails while a running voter has the applicant's name, unless that is to move and the rest can do without it.
func (m *Member) makeWay(ctx context.Context, server *server, who applicant) error {
	voters := server.voters()
	seat := peer{who.Name, voters[who.Name]}
	if seat.address == "" {
		return nil
	}
	if seat.name != m.cfg.Name {
		if sitting, _ := m.ask(ctx, seat, greeting{Name: m.cfg.Name}); !sitting.Running || sitting.Name != seat.name {
			return nil
		}
	}
	if !who.Moves {
		return fmt.Errorf("%s is running at %s: stop one of the two", seat.name, seat.address)
	}
	others, _ := m.survey(ctx)
	if self := m.standing(); !voters.without(seat.name).mostly(append(others, self), self.isServedBy) {
		return fmt.Errorf("the directory would have no quorum while %s moves: start another member first", seat.name)
	}
	if seat.name == m.cfg.Name {
		server.stepDown()
		return errors.New("the member that moves is handing over leadership")
	}
	return nil
}

// admit removes an applicant's former self, and adds it as a learner under a new id.
// Learners take turns, since each is sent the whole database.
func (s *server) admit(ctx context.Context, who applicant) (admission, error) {
	peerURLs, err := types.NewURLs([]string{who.PeerURL})
	if err != nil {
		return admission{}, err
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	var displaced []types.ID
	for _, member := range s.etcd.Cluster().Members() {
		here := slices.Contains(member.PeerURLs, who.PeerURL)
		former := here || member.Name == who.Name
		switch {
		case former && !here && !who.Moves:
			return admission{}, fmt.Errorf("the directory has %s at %s", who.Name, addressOf(member.PeerURLs[0]))
		case former && member.ID == s.etcd.MemberID():
			return admission{}, errors.New("the leader has the same name or address")
		case !here && member.IsLearner && time.Since(s.lastAdmitted) < learnerTurn:
			return admission{}, errors.New("another member is joining")
		case former || member.IsLearner:
			displaced = append(displaced, member.ID)
		}
	}
	for _, id := range displaced {
		if _, err := s.etcd.RemoveMember(ctx, uint64(id)); err != nil {
			return admission{}, err
		}
	}
	learner := membership.Member{
		ID:             types.ID(rand.Uint64()),
		RaftAttributes: membership.RaftAttributes{PeerURLs: peerURLs.StringSlice(), IsLearner: true},
		Attributes:     membership.Attributes{Name: who.Name, ClientURLs: []string{who.ClientURL}},
	}
	if _, err := s.etcd.AddMember(ctx, learner); err != nil {
		return admission{}, err
	}
	s.lastAdmitted = time.Now()
	return admission{ID: uint64(learner.ID)}, nil
}

func (s *server) promote(ctx context.Context, id uint64) (struct{}, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err := s.etcd.PromoteMember(ctx, id)
	return struct{}{}, err
}

// learning reports whether this member has no vote yet, and the leader's peer address.
func (s *server) learning() (leader string, learning bool) {
	if member := s.etcd.Cluster().Member(s.etcd.Leader()); member != nil {
		leader = addressOf(member.PeerURLs[0])
	}
	self := s.etcd.Cluster().Member(s.etcd.MemberID())
	return leader, self == nil || self.IsLearner
}

// voters returns the peer address of each voter, by name.
func (s *server) voters() seats {
	voters := seats{}
	for _, member := range s.etcd.Cluster().Members() {
		if !member.IsLearner {
			voters[member.Name] = addressOf(member.PeerURLs[0])
		}
	}
	return voters
}
