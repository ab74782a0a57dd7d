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
	// reportInterval is the least time between two complaints that the member cannot start.
	reportInterval = 5 * time.Second
)

var (
	errWaiting = errors.New("too few members with their data are up to make a quorum")
	// errDisk marks the failures that trying again would not cure.
	errDisk = errors.New("the directory's data folder")
)

// supervise keeps etcd running until ctx ends or the disk fails.
func (m *Member) supervise(ctx context.Context) error {
	began, reported := time.Now(), time.Now()
	for {
		server, err := m.tryStart(ctx, time.Since(began) < lateWitnessTime)
		if err == nil {
			m.server.Store(server)
			err = m.tend(ctx, server)
			m.server.Store(nil)
			server.stop()
			m.disk.inspect()
			if ctx.Err() == nil {
				began, reported = time.Now(), time.Now()
				m.log.Warn("the directory member is starting over", "cause", err)
			}
		}
		if errors.Is(err, errDisk) {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(searchInterval):
		}
		if time.Since(reported) > reportInterval {
			reported = time.Now()
			m.log.Warn("the directory member is not serving yet", "cause", err)
		}
	}
}

// tryStart asks the others how they stand, and starts etcd if that is safe.
func (m *Member) tryStart(ctx context.Context, wantAll bool) (*server, error) {
	others, silence := m.survey(ctx)
	if forgot(m.standing(), others) {
		m.log.Warn("the data folder is an old copy, so this member will not vote until it has caught up")
		if err := m.disk.wipe(); err != nil {
			return nil, err
		}
	}
	switch course, leader := decide(m.standing(), others, len(m.cfg.Peers)); {
	case course == join:
		return m.join(ctx, leader.Name)
	case course == found:
		// Members that start together may both get here. Neither serves alone, and one soon joins the other.
		m.log.Info("founding a new directory, which serves once most members have joined it")
		if err := m.disk.wipe(); err != nil {
			return nil, err
		}
		return m.startServer(admission{Peers: map[string]string{m.cfg.Name: m.cfg.peerURLs()[m.cfg.Name]}})
	case course == resume && (silence == nil || !wantAll):
		m.log.Info("resuming from the data folder")
		return m.startServer(admission{})
	default:
		return nil, errors.Join(errWaiting, silence)
	}
}

// join gives up the member's disk and id, once the others have shown that they can do without them.
func (m *Member) join(ctx context.Context, leader string) (*server, error) {
	if err := m.call(ctx, leader, quorumPath, struct{}{}, &struct{}{}); err != nil {
		return nil, err
	}
	if err := m.disk.wipe(); err != nil {
		return nil, err
	}
	var admitted admission
	self := applicant{Name: m.cfg.Name, PeerURL: m.cfg.peerURLs()[m.cfg.Name], ClientURL: m.cfg.url(m.clientAddress())}
	if err := m.call(ctx, leader, admitPath, self, &admitted); err != nil {
		return nil, err
	}
	m.log.Info("catching up as a learner", "leader", leader)
	return m.startServer(admitted)
}

// tend sees a running server through to serving, and returns when it has to stop.
func (m *Member) tend(ctx context.Context, server *server) error {
	for began := time.Now(); ; {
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
			return nil
		case <-server.etcd.StopNotify():
			return errors.New("etcd stopped, as it does when the others have removed it")
		case <-time.After(interval):
		}

		others, _ := m.survey(ctx)
		self := m.standing()
		if server.serving.Load() {
			m.disk.witness(others)
		}
		if self.Voter && server.etcd.Leader() != 0 {
			if name, ok := successor(m.standing(), others); ok {
				m.log.Warn("the disk is slow, so this member is handing over leadership", "to", name)
				server.handOver(ctx, name)
			}
			continue
		}
		course, leader := decide(self, others, len(m.cfg.Peers))
		if course == join && leader.Cluster != self.Cluster {
			return fmt.Errorf("%s leads a newer directory", leader.Name)
		}
		// A founder that has yet to elect itself is told to found, too.
		if course == found && (self.Voter || len(server.etcd.Cluster().Members()) != 1) {
			return errors.New("most members have lost their data")
		}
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
		if server.voters() < votersToServe(len(m.cfg.Peers)) {
			return nil
		}
		if err := m.disk.markVoter(uint64(server.etcd.Cluster().ID())); err != nil {
			return err
		}
	}
	if server.resumed && !server.beginQuiet(ctx) {
		return nil
	}
	m.log.Info("the directory member is serving", "address", m.clientAddress())
	return m.serve(server)
}

// standing returns how this member stands now.
func (m *Member) standing() standing {
	self := m.disk.standing()
	if server := m.server.Load(); server != nil {
		self.Cluster = uint64(server.etcd.Cluster().ID())
		self.Leading = server.etcd.Leader() == server.etcd.MemberID()
		self.Index = server.etcd.AppliedIndex() // etcd applies only what its own disk has
	}
	return self
}
