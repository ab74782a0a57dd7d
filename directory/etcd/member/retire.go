package member

import (
	"context"
	"errors"
	"slices"
	"time"
)

// A voter loses its place when it is gone and some other voter's list of peers leaves it out. One
// that runs is never removed, so a wrong list costs nothing, and lists can change in any order.

// mayRetire reports whether a voter that is gone, or about to go, should lose its place: another
// voter's list leaves it out, and the rest are a quorum without it.
func mayRetire(name string, self standing, others []standing) bool {
	present, rest := append([]standing{self}, others...), self.Voters.without(name)
	objects := func(one standing) bool { return self.isServedBy(one) && one.leavesOut(name) }
	return rest.count(present, objects) > 0 && rest.mostly(present, self.isServedBy)
}

// retireAbsent has the leader remove the voters that are unwanted and did not answer a survey.
func (m *Member) retireAbsent(ctx context.Context, server *server, self standing, others []standing, silent silence) {
	self.Voters = server.voters()
	for _, name := range self.Voters.names() {
		if silent[peer{name, self.Voters[name]}] == nil || !mayRetire(name, self, others) {
			continue
		}
		if err := server.remove(ctx, name); err != nil {
			m.log.Debug("cannot remove a member yet", "name", name, "error", err)
			return
		}
		m.log.Info("removed a member that is gone, and that a list of peers leaves out", "name", name)
		self.Voters = server.voters()
	}
}

// leave gives up this member's place before it stops, if it is unwanted. The leader would do that
// a moment later, but only if the rest are a quorum that counts this member.
func (m *Member) leave(ctx context.Context, server *server) {
	asking, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if m.askToLeave(asking, server) && asking.Err() == nil {
		server.left.Store(true) // so that another that leaves does not wait for this one
		m.awaitForgotten(ctx)
	}
}

// askToLeave reports whether this member was unwanted, and so asked for its own removal.
func (m *Member) askToLeave(ctx context.Context, server *server) (asked bool) {
	for ctx.Err() == nil && m.standing().Serving {
		others, _ := m.survey(ctx)
		self := m.standing()
		self.Voters = server.voters()
		if self.Voters[self.Name] == "" || !mayRetire(self.Name, self, others) {
			return asked
		}
		asked = true
		m.log.Info("leaving the directory, since a list of peers leaves this member out")
		server.stepDown()
		server.dismiss()
		server.workers.Wait()
		// Raft drops a change while another is under way, so each try is short.
		try, stop := context.WithTimeout(ctx, quorumTimeout)
		_ = server.remove(try, self.Name) // a member does not always hear of its own removal
		stop()
		select {
		case <-server.etcd.StoppingNotify():
			return true
		case <-time.After(searchInterval):
		}
	}
	return asked
}

// awaitForgotten waits until the serving members have stored the voters without this one. After a loss of power
// they go by what they stored, and would wait for a larger quorum than Raft needs.
func (m *Member) awaitForgotten(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, announceTime)
	defer cancel()
	self := m.disk.standing()
	remembers := func(other standing) bool {
		return self.isServedBy(other) && other.Voters[self.Name] != ""
	}
	for ctx.Err() == nil {
		if others, _ := m.survey(ctx); !slices.ContainsFunc(others, remembers) {
			return
		}
		time.Sleep(searchInterval)
	}
}

func (s *server) remove(ctx context.Context, name string) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for _, member := range s.etcd.Cluster().Members() {
		if member.Name == name && !member.IsLearner {
			_, err := s.etcd.RemoveMember(ctx, uint64(member.ID))
			return err
		}
	}
	return errors.New("it is no voter")
}
