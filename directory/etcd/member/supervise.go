package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// searchInterval is the time between surveys while the member does not serve.
	searchInterval = 40 * time.Millisecond
	// witnessInterval is the time between surveys while it does. A disk that has lost less than
	// this cannot be told from a good one.
	witnessInterval = 500 * time.Millisecond
	// joinTimeout is how long a member may take to catch up before it starts over.
	joinTimeout = 30 * time.Second
)

// errDisk marks the failures that trying again would not cure.
var errDisk = errors.New("the directory's data folder")

// errGiveUp marks the ends of a run after which the disk must not be used again.
var errGiveUp = errors.New("it gives up its data")

// supervise keeps etcd running until ctx ends or the disk fails.
func (m *Member) supervise(ctx context.Context) error {
	for current := (search{}); ; {
		server, err := m.tryStart(ctx, &current)
		if err == nil {
			err = m.run(ctx, server)
			current = search{}
		}
		if errors.Is(err, errDisk) {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(searchInterval):
			m.condition.report(m.log, err)
		}
	}
}

// run looks after one run of etcd, and returns why it ended.
func (m *Member) run(ctx context.Context, server *server) error {
	m.server.Store(server)
	err := m.tend(ctx, server)
	if ctx.Err() != nil {
		m.condition.note(errors.New("it is stopping"))
		m.leave(context.WithoutCancel(ctx), server)
	} else {
		m.condition.note(err)
		m.log.Warn("the directory member is starting over", "cause", err)
	}
	m.server.Store(nil)
	m.refuseClients()
	server.stop()
	if errors.Is(err, errGiveUp) {
		err = errors.Join(err, m.disk.wipe())
	}
	if ctx.Err() == nil {
		m.disk.inspect()
	}
	return err
}

// tend sees a running server through to serving, and returns when it has to stop.
func (m *Member) tend(ctx context.Context, server *server) error {
	for began := time.Now(); ; {
		if err := m.disk.checkRoom(roomToRun); err != nil {
			return err
		}
		if err := m.heedReset(ctx, server); err != nil {
			return err
		}
		if err := m.advance(ctx, server); err != nil {
			return err
		}
		if err := m.disk.finishMove(); err != nil {
			return err
		}
		interval := witnessInterval
		if !server.serving.Load() {
			interval = searchInterval
			if server.etcd.Leader() != server.etcd.MemberID() && time.Since(began) > joinTimeout {
				if err := m.whyLate(ctx, server); err != nil {
					return err
				}
				began = time.Now().Add(callTimeout - joinTimeout)
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-server.etcd.StopNotify():
			return m.stayingOut("etcd stopped, as it does when the others have removed it", nil)
		case <-time.After(interval):
		}

		if err := m.review(ctx, server); err != nil {
			return err
		}
	}
}

// whyLate ends a run that has not come to serve. If most members serve, and nothing else holds this one up,
// the fault lies in its data, which would be no better the next time.
func (m *Member) whyLate(ctx context.Context, server *server) error {
	others, _ := m.survey(ctx)
	self := m.standing()
	if !self.Voters.mostly(others, self.isServedNearBy) {
		return errors.New("it did not catch up in time")
	}
	blamed := self.shouldHaveCaughtUp(others, m.disk.timeFlush())
	if blamed && server.lateBefore { // the first time, they may only just have come back
		return fmt.Errorf("it cannot catch up with members that serve, so %w", errGiveUp)
	}
	server.lateBefore = blamed
	return nil
}

func (s standing) isServedNearBy(other standing) bool {
	return s.isServedBy(other) && other.delay < farTime
}

// shouldHaveCaughtUp reports whether a member reaches its leader, and its disk flushes quickly.
func (s standing) shouldHaveCaughtUp(others []standing, flush time.Duration) bool {
	return flush < slowFlush && slices.ContainsFunc(others, func(other standing) bool { return other.Leading && s.isServedNearBy(other) })
}

// review asks the others how they stand, and acts on it. It returns an error if the server has to stop.
func (m *Member) review(ctx context.Context, server *server) error {
	others, silent := m.survey(ctx)
	if ctx.Err() != nil {
		return ctx.Err() // the others were given no time, so their silence means nothing
	}
	if m.disk.standing().Voter {
		m.noteVoters(server)
	}
	if server.serving.Load() {
		m.disk.takeNotes(others, server.seal(ctx))
	}
	self := m.standing()
	if server.outdated.Load() {
		return errMissedRevival
	}
	if rival, ok := m.findRival(ctx, self, others); ok {
		m.disk.noteVoters(rival.Voters)
		return fmt.Errorf("%s leads a larger or newer directory, so %w", rival.Name, errGiveUp)
	}
	if !self.Voter || server.etcd.Leader() == 0 {
		return m.reconsider(ctx, server, self, others, silent)
	}
	if self.Serving && (len(server.screen.strays()) == 0 || server.caughtUp(ctx)) {
		m.condition.report(m.log, nil)
		m.condition.compareLists(m.log, self, others)
	} else {
		m.condition.report(m.log, m.stayingOut("no quorum has agreed with its data yet", silent))
	}
	if self.Leading {
		m.removeStrays(ctx, server)
		m.retireAbsent(ctx, server, self, others, silent)
	}
	if name, ok := successor(self, others); ok {
		m.log.Warn("the disk is slow, so this member is handing over leadership", "to", name)
		server.handOver(ctx, name)
	}
	return nil
}

// reconsider ends a run with no vote or no leader, if a member that started now would take another course.
func (m *Member) reconsider(ctx context.Context, server *server, self standing, others []standing, silent silence) error {
	m.confirmLeaders(ctx, others)
	founder := !self.Voter && len(server.etcd.Cluster().Members()) == 1 // it is told to found until it has elected itself
	switch next := decide(self, others); {
	case next.course == found && !founder:
		return errors.New("the founding of the directory was interrupted")
	case next.course == stayOut:
		m.condition.report(m.log, m.stayingOut(next.why, silent))
	case next.course == join && next.leader.Cluster != self.Cluster:
		return fmt.Errorf("%s leads a newer directory", next.leader.Name)
	case next.course != join || self.Leading:
		m.condition.report(m.log, m.stayingOut(tooFew, silent))
	case self.Voter:
		return errors.New("the others have removed it")
	default:
		m.condition.report(m.log, fmt.Errorf("it is catching up with %s", next.leader.Name))
	}
	return nil
}

// findRival returns the confirmed leader of a directory that this member should leave its own for.
func (m *Member) findRival(ctx context.Context, self standing, others []standing) (standing, bool) {
	rivals := slices.DeleteFunc(slices.Clone(others), func(other standing) bool { return !other.supersedes(self, others) })
	m.confirmLeaders(ctx, rivals)
	if i := slices.IndexFunc(rivals, func(rival standing) bool { return rival.Leading }); i >= 0 {
		return rivals[i], true
	}
	return standing{}, false
}

// noteVoters keeps the last set of voters that had this member in it. One that has been removed
// then still waits for the others, and does not found a directory beside theirs.
func (m *Member) noteVoters(server *server) {
	if voters := server.voters(); voters.hold(m.disk.standing()) {
		m.disk.noteVoters(voters)
	}
}

// advance takes the next step from learner to voter to serving.
func (m *Member) advance(ctx context.Context, server *server) error {
	if server.serving.Load() {
		server.settleRevival(ctx)
		return nil
	}
	if ready := server.caughtUp(ctx) && server.closeIfForgetful(ctx) == nil; !ready {
		return nil
	}
	leader, learning := server.learning()
	// The mark comes before the vote. A crash in between would otherwise lose a disk that a quorum counts on.
	large := server.established || !learning && len(server.voters()) >= votersToServe(len(m.cfg.Peers))
	if large && !m.disk.standing().Voter {
		voters := server.voters()
		voters[m.cfg.Name] = m.cfg.Peers[m.cfg.Name]
		m.disk.noteVoters(voters)
		if err := m.disk.markVoter(uint64(server.etcd.Cluster().ID()), uint64(server.etcd.MemberID())); err != nil {
			return err
		}
	}
	if learning {
		server.promotion.due = true
		if err := m.call(ctx, leader, promotePath, uint64(server.etcd.MemberID()), &struct{}{}); err != nil {
			m.log.Debug("not promoted yet", "cause", err)
		}
	}
	if learning || !m.disk.standing().Voter {
		return nil
	}
	self := m.standing()
	present := append([]standing{self}, m.heard.all()...)
	// At a founding, a crash would otherwise leave a member that has served with nobody who shares its data.
	if !self.completesQuorum(present) || !server.promotion.isStored(server.etcd.CommittedIndex(), present) {
		return nil
	}
	if !server.settleRevival(ctx) {
		return nil
	}
	if sound, err := m.verify(ctx, server); err != nil {
		return fmt.Errorf("%w, so %w", err, errGiveUp)
	} else if !sound {
		return nil
	}
	if err := m.disk.noteServed(); err != nil {
		return err
	}
	m.disk.forgetBeyond(m.standing().position())
	m.disk.takeNotes(m.heard.all(), server.seal(ctx))
	m.log.Info("the directory member is serving", "address", m.clientAddress())
	m.condition.note(nil)
	return m.serve(server)
}
