package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// search is a time in which etcd does not run.
type search struct {
	last  plan
	since time.Time // when the course or its wait last changed
}

// note takes the latest plan, and returns for how long it has stood.
func (s *search) note(next plan) time.Duration {
	if next.course != s.last.course || next.after != s.last.after {
		s.last, s.since = next, time.Now()
	}
	return time.Since(s.since)
}

// tryStart asks the others how they stand, and starts etcd if that is safe.
func (m *Member) tryStart(ctx context.Context, search *search) (*server, error) {
	if m.disk.hasOrder(Reset) {
		if err := m.disk.reset(); err != nil {
			return nil, err
		}
	}
	if err := m.disk.finishMove(); err != nil {
		return nil, err
	}
	if err := m.disk.checkRoom(roomToStart); err != nil {
		return nil, err
	}
	others, silent := m.survey(ctx)
	m.confirmLeaders(ctx, others)
	if ctx.Err() != nil {
		return nil, ctx.Err() // the others were given no time, so their silence means nothing
	}
	if forgot(m.standing(), others) {
		m.log.Warn("the data folder is an old copy, so this member will not vote until it has caught up")
		if err := m.disk.wipe(); err != nil {
			return nil, err
		}
	}
	switch next := decide(m.standing(), others); {
	case search.note(next) < next.after:
		return nil, errors.New(next.why)
	case next.course == resume:
		return m.resume(next.leader, others)
	case next.course == join:
		return m.join(ctx, next.leader)
	case next.course == found:
		return m.found(others)
	default:
		return nil, m.stayingOut(next.why, silent)
	}
}

// stayingOut adds to a reason who is missing, and what ends the wait.
func (m *Member) stayingOut(why string, silent silence) error {
	if len(silent) > 0 {
		why += fmt.Sprintf(" (%v)", silent)
	}
	return fmt.Errorf("%s; start the missing members or, if most or their data are gone for good, replace them and run %s for each member",
		why, m.disk.command(Reset))
}

// resume starts etcd from the disk, behind a leader or with none.
func (m *Member) resume(leader standing, others []standing) (*server, error) {
	m.log.Info("resuming from the data folder")
	if err := m.disk.rewriteIfRoom(); err != nil {
		m.disk.inspect() // it may have been damaged since it was read
		return nil, err
	}
	var term uint64
	if !leader.Leading {
		term = revivalTerm(append(others, m.standing()), time.Now())
	}
	server, err := m.startServer(false, term)
	if errors.Is(err, errDisk) && !isSystemError(err) {
		m.log.Warn("etcd cannot use the data folder, so this member will start empty", "cause", err)
		return nil, cmp.Or(m.disk.wipe(), errGiveUp)
	}
	return server, err
}

// join starts with an empty disk and a new id, behind a confirmed leader.
func (m *Member) join(ctx context.Context, leader standing) (*server, error) {
	self := applicant{
		Name: m.cfg.Name, PeerURL: m.cfg.peerURLs()[m.cfg.Name], ClientURL: m.cfg.url(m.clientAddress()),
		Listed: m.cfg.names(), Moves: m.disk.hasOrder(Move),
	}
	if seat := leader.members.elsewhere(m.disk.standing()); seat != "" && !self.Moves {
		m.disk.noteVoters(leader.members) // so that it also stays out while those are down
		return nil, fmt.Errorf("the directory has %s at %s: stop this process or, to move the member here, run %s",
			self.Name, seat, m.disk.command(Move))
	}
	var admitted admission
	if err := m.call(ctx, leader.address, admitPath, self, &admitted); err != nil {
		return nil, err
	}
	m.log.Info("catching up as a learner", "leader", leader.Name)
	if err := m.disk.wipe(); err != nil { // not before the leader has taken the folder's vote away
		return nil, err
	}
	if err := m.disk.beginLog(leader.Cluster, admitted.ID); err != nil {
		return nil, err
	}
	server, err := m.startServer(false, 0)
	if err == nil {
		server.established = leader.Voter
	}
	return server, err
}
