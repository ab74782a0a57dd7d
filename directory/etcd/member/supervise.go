package member

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// searchInterval is the time between surveys while the member does not serve.
	searchInterval = 40 * time.Millisecond
	// witnessInterval is the time between surveys while it does. A disk that has lost less than
	// this cannot be told from a good one.
	witnessInterval = 500 * time.Millisecond
	// lateWitnessTime is how long a member waits for the rest before it resumes with a bare
	// quorum. One of them may know that its disk is old.
	lateWitnessTime = 400 * time.Millisecond
	// joinTimeout is how long a learner may take to catch up before it starts over.
	joinTimeout = 30 * time.Second
)

// errDisk marks the failures that trying again would not cure.
var errDisk = errors.New("the directory's data folder")

// supervise keeps etcd running until ctx ends or the disk fails.
func (m *Member) supervise(ctx context.Context) error {
	for began := time.Now(); ; {
		server, err := m.tryStart(ctx, time.Since(began) < lateWitnessTime)
		if err == nil {
			err = m.run(ctx, server)
			began = time.Now()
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
	m.disk.inspect()
	return err
}

// tryStart asks the others how they stand, and starts etcd if that is safe.
func (m *Member) tryStart(ctx context.Context, wantAll bool) (*server, error) {
	if err := m.disk.checkRoom(roomToStart); err != nil {
		return nil, err
	}
	others, silent := m.survey(ctx)
	if forgot(m.standing(), others) {
		m.log.Warn("the data folder is an old copy, so this member will not vote until it has caught up")
		if err := m.disk.wipe(); err != nil {
			return nil, err
		}
	}
	switch course, leader := decide(m.standing(), others); {
	case course == join:
		return m.join(ctx, leader)
	case course == found:
		// Members that start together may both get here. Neither serves alone, and one soon joins the other.
		m.log.Info("founding a new directory, which serves once most members have joined it")
		if err := m.disk.wipe(); err != nil {
			return nil, err
		}
		return m.startServer(admission{Peers: map[string]string{m.cfg.Name: m.cfg.peerURLs()[m.cfg.Name]}})
	case course == resume && (len(silent) == 0 || !wantAll):
		m.log.Info("resuming from the data folder")
		return m.startServer(admission{})
	default:
		return nil, whyNoQuorum(m.standing(), others, silent)
	}
}

// join gives up the member's disk and id, once the others have shown that they can do without them.
func (m *Member) join(ctx context.Context, leader standing) (*server, error) {
	if err := m.call(ctx, leader.address, quorumPath, struct{}{}, &struct{}{}); err != nil {
		return nil, err
	}
	if err := m.disk.wipe(); err != nil {
		return nil, err
	}
	var admitted admission
	self := applicant{
		Name: m.cfg.Name, PeerURL: m.cfg.peerURLs()[m.cfg.Name], ClientURL: m.cfg.url(m.clientAddress()), Listed: m.cfg.names(),
	}
	if err := m.call(ctx, leader.address, admitPath, self, &admitted); err != nil {
		return nil, err
	}
	m.log.Info("catching up as a learner", "leader", leader.Name)
	server, err := m.startServer(admitted)
	if err == nil {
		server.established = leader.Voter
	}
	return server, err
}

// tend sees a running server through to serving, and returns when it has to stop.
func (m *Member) tend(ctx context.Context, server *server) error {
	for began := time.Now(); ; {
		if err := m.disk.checkRoom(roomToRun); err != nil {
			return err
		}
		if err := m.advance(ctx, server); err != nil {
			return err
		}
		interval := witnessInterval
		if !server.serving.Load() {
			interval = searchInterval
			if server.etcd.Leader() != server.etcd.MemberID() && time.Since(began) > joinTimeout {
				return errors.New("it did not become a voter in time")
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-server.etcd.StopNotify():
			return errors.New("etcd stopped, as it does when the others have removed it")
		case <-time.After(interval):
		}

		if err := m.review(ctx, server); err != nil {
			return err
		}
	}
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
		m.disk.witness(others)
	}
	self := m.standing()
	if self.Voter && server.etcd.Leader() != 0 {
		if self.Serving {
			m.condition.report(m.log, nil)
			m.condition.compareLists(m.log, self, others)
		}
		if self.Leading {
			m.retireAbsent(ctx, server, self, others, silent)
		}
		if name, ok := successor(self, others); ok {
			m.log.Warn("the disk is slow, so this member is handing over leadership", "to", name)
			server.handOver(ctx, name)
		}
		return nil
	}

	course, leader := decide(self, others)
	if course == join && leader.Cluster != self.Cluster {
		return fmt.Errorf("%s leads a newer directory", leader.Name)
	}
	// A founder that has yet to elect itself is told to found, too.
	if course == found && (self.Voter || len(server.etcd.Cluster().Members()) != 1) {
		return errors.New("most members have lost their data")
	}
	if course == join && !self.Voter && !self.Leading {
		m.condition.report(m.log, fmt.Errorf("it is catching up with %s", leader.Name))
	} else {
		m.condition.report(m.log, whyNoQuorum(self, others, silent))
	}
	return nil
}

// noteVoters keeps the last set of voters that had this member in it. One that has been removed
// then still waits for the others, and does not found a directory beside theirs.
func (m *Member) noteVoters(server *server) {
	if voters := server.voters(); voters[m.cfg.Name] != "" {
		m.disk.noteVoters(voters)
	}
}

// advance takes the next step from learner to voter to serving.
func (m *Member) advance(ctx context.Context, server *server) error {
	if server.serving.Load() {
		return nil
	}
	if !m.disk.standing().Voter {
		if !server.caughtUp(ctx) {
			return nil
		}
		if leader, learning := server.learning(); learning {
			if err := m.call(ctx, leader, promotePath, uint64(server.etcd.MemberID()), &struct{}{}); err != nil {
				m.log.Debug("not promoted yet", "cause", err)
			}
			return nil
		}
		if !server.established && len(server.voters()) < votersToServe(len(m.cfg.Peers)) {
			return nil
		}
		m.noteVoters(server)
		if err := m.disk.markVoter(uint64(server.etcd.Cluster().ID())); err != nil {
			return err
		}
	}
	if server.resumed && !server.beginQuiet(ctx) {
		return nil
	}
	m.log.Info("the directory member is serving", "address", m.clientAddress())
	m.condition.note(nil)
	return m.serve(server)
}

// standing returns how this member stands now.
func (m *Member) standing() standing {
	self := m.disk.standing()
	if server := m.server.Load(); server != nil {
		self.Cluster = uint64(server.etcd.Cluster().ID())
		self.Leading = server.etcd.Leader() == server.etcd.MemberID()
		self.Serving = server.serving.Load() && server.etcd.Leader() != 0
		self.Index = server.etcd.AppliedIndex() // etcd applies only what its own disk has
	}
	return self
}
