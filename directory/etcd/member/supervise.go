package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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
	// lastWitnessTime is how long it waits for the only members that could know that, before it resumes
	// all the same. Streams outlast this and the quiet time that follows.
	lastWitnessTime = 10 * time.Second
	// electionTime is how long it waits for a quorum that runs to elect a leader. That allows for one split vote.
	electionTime = 5 * electionTimeout
	// listeningTime is how long a member that lists no other waits before it founds a directory. The
	// members of one that counts it in call within that time.
	listeningTime = witnessInterval + surveyTimeout + 100*time.Millisecond
	// joinTimeout is how long a member may take to catch up before it starts over.
	joinTimeout = 30 * time.Second
)

// errDisk marks the failures that trying again would not cure.
var errDisk = errors.New("the directory's data folder")

// errGiveUp marks the ends of a run after which the disk must not be used again.
var errGiveUp = errors.New("it gives up its data")

// search is a time in which etcd does not run.
type search struct {
	began     time.Time
	unvouched time.Time // since when only a witness has been lacking, or zero
	expecting time.Time // since when the others could have elected a leader, or zero
	namesake  namesake
}

// lasts keeps the time since which something has been true, and returns for how long.
func lasts(since *time.Time, holds bool) time.Duration {
	if !holds {
		*since = time.Time{}
		return 0
	} else if since.IsZero() {
		*since = time.Now()
	}
	return time.Since(*since)
}

// supervise keeps etcd running until ctx ends or the disk fails.
func (m *Member) supervise(ctx context.Context) error {
	for current := (search{began: time.Now()}); ; {
		server, err := m.tryStart(ctx, &current)
		if err == nil {
			err = m.run(ctx, server)
			current = search{began: time.Now()}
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
	m.disk.noteLostSeat("")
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

// tryStart asks the others how they stand, and starts etcd if that is safe.
func (m *Member) tryStart(ctx context.Context, search *search) (*server, error) {
	if err := m.disk.checkRoom(roomToStart); err != nil {
		return nil, err
	}
	others, silent := m.survey(ctx)
	m.confirmLeaders(ctx, others)
	if ctx.Err() != nil {
		return nil, ctx.Err() // the others were given no time, so their silence means nothing
	}
	if was := m.disk.standing(); was.movedFrom != "" && !m.mayMoveWithData(ctx, others) {
		m.log.Warn("the data folder was written at another address, so this member will start empty", "address", was.movedFrom)
		m.disk.setStanding(standing{Voters: was.Voters})
	}
	if forgot(m.standing(), others) {
		m.log.Warn("the data folder is an old copy, so this member will not vote until it has caught up")
		m.disk.noteSuccessor(others)
		if err := m.disk.wipe(); err != nil {
			return nil, err
		}
	}
	self := m.standing()
	course, leader := decide(self, others)
	if lasts(&search.expecting, course == expect) >= electionTime {
		course = self.withNoLeader(others)
	}
	unvouched := lasts(&search.unvouched, course == risk)
	if err := m.staysOut(ctx, &search.namesake, course, leader, others); err != nil {
		return nil, err
	}
	switch waited := time.Since(search.began); {
	case course == join:
		return m.join(ctx, leader)
	case course == resume && (leader.Leading || len(silent) == 0 || waited >= lateWitnessTime):
		return m.resume(leader, others)
	case course == found && len(self.Listed) == 1 && waited < listeningTime:
		return nil, errors.New("it is listening for a directory that it may belong to")
	case course == found:
		return m.found()
	case course == expect:
		return nil, errors.New("it is waiting for the others to elect a leader")
	case course == risk && unvouched < lastWitnessTime:
		return nil, fmt.Errorf("it is waiting for %v, who can tell whether its data folder is an old copy", self.witnesses())
	case course == risk:
		server, err := m.resume(leader, others)
		if err == nil && !self.original {
			server.unvouched = &self
		}
		return server, err
	default:
		return nil, whyNoQuorum(self, others, silent)
	}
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

// found starts a new cluster. Members that start together may both get here.
// Neither serves alone, and one soon joins the other.
func (m *Member) found() (*server, error) {
	m.log.Info("founding a new directory, which serves once most members have joined it")
	if err := m.disk.wipe(); err != nil {
		return nil, err
	}
	return m.startServer(true, 0)
}

// join starts with an empty disk and a new id, behind a confirmed leader.
func (m *Member) join(ctx context.Context, leader standing) (*server, error) {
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
	if err := m.disk.beginLog(leader.Cluster, admitted.ID); err != nil {
		return nil, err
	}
	server, err := m.startServer(false, 0)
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
			return m.whyStopped(ctx)
		case <-time.After(interval):
		}

		if err := m.review(ctx, server); err != nil {
			return err
		}
	}
}

// whyStopped ends a run that etcd has ended itself.
func (m *Member) whyStopped(ctx context.Context) error {
	if others, _ := m.survey(ctx); ctx.Err() == nil && m.disk.standing().feignsQuorum(others) {
		return fmt.Errorf("it has been removed, and most voters have lost their data, so %w", errGiveUp)
	}
	return errors.New("etcd stopped, as it does when the others have removed it")
}

// whyLate ends a run that has not come to serve. If most members serve, and nothing else holds this one up,
// the fault lies in its data, which would be no better the next time.
func (m *Member) whyLate(ctx context.Context, server *server) error {
	others, _ := m.survey(ctx)
	self := m.standing()
	if count(self.voterNames(), others, self.isServedNearBy) <= len(self.Voters)/2 {
		return errors.New("it did not catch up in time")
	}
	blamed := self.shouldHaveCaughtUp(others, m.disk.timeFlush())
	if blamed && server.lateBefore { // the first time, they may only just have come back
		return fmt.Errorf("it cannot catch up with members that serve, so %w", errGiveUp)
	}
	server.lateBefore = blamed
	return nil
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
	if self.isTakenForLeftBehind(others) {
		return errors.New("the others have resumed without it while it was moving")
	}
	if self.movedFrom != "" {
		m.followMoves(server, self, others)
	}
	if self.blocksFounding(others) {
		return fmt.Errorf("most members have lost their data or have another history, so %w", errGiveUp)
	}
	if m.isSuperseded(ctx, server, self, others) {
		return fmt.Errorf("its data has a history that the directory has lost, so %w", errGiveUp)
	}
	if _, learning := server.learning(); learning && self.Voter && time.Since(server.began) > lastWitnessTime &&
		!mayHaveQuorum(slices.Collect(maps.Keys(server.voters())), others) {
		return fmt.Errorf("most voters lost their data before it got its vote, so %w", errGiveUp)
	}
	if rival, ok := m.findRival(ctx, self, others); ok {
		m.disk.noteVoters(rival.Voters)
		return fmt.Errorf("%s leads a larger directory, so %w", rival.Name, errGiveUp)
	}
	if self.Voter && server.etcd.Leader() != 0 {
		if self.Serving {
			m.condition.report(m.log, nil)
			m.condition.compareLists(m.log, self, others)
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

	m.confirmLeaders(ctx, others)
	course, leader := decide(self, others)
	if course == join && leader.Cluster != self.Cluster {
		return fmt.Errorf("%s leads a newer directory", leader.Name)
	}
	if course == join && self.Voter && leader.Name != self.Name {
		return errors.New("the others have removed it")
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

// findRival returns the confirmed leader of a directory that this member should leave its own for.
func (m *Member) findRival(ctx context.Context, self standing, others []standing) (standing, bool) {
	rivals := slices.DeleteFunc(slices.Clone(others), func(other standing) bool { return !other.outranks(self, m.cfg.Peers[m.cfg.Name]) })
	m.confirmLeaders(ctx, rivals)
	if i := slices.IndexFunc(rivals, func(rival standing) bool { return rival.Leading }); i >= 0 {
		return rivals[i], true
	}
	return standing{}, false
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
		server.settleRevival(ctx)
		return nil
	}
	if !server.caughtUp(ctx) {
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
	if !server.promotion.isStored(server.etcd.CommittedIndex(), append([]standing{m.standing()}, m.heard.all()...)) {
		return nil
	}
	if m.disk.standing().movedFrom != "" {
		if moved, err := m.finishMove(ctx, server); !moved {
			return err
		}
	}
	if !m.wipeIfUnvouched(ctx, server) || !server.settleRevival(ctx) {
		return nil
	}
	if sound, err := m.verify(ctx, server); err != nil {
		return fmt.Errorf("%w, so %w", err, errGiveUp)
	} else if !sound {
		return nil
	}
	m.disk.forgetBeyond(m.standing().position())
	m.disk.takeNotes(m.heard.all(), server.seal(ctx))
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
		self.Serving = server.serving.Load() && !server.left.Load() && server.etcd.Leader() != 0
		self.Revival, self.Term = revivalOf(server.etcd.Term()), max(self.Term, server.screen.term.Load())
		self.Index = min(server.etcd.AppliedIndex(), server.store.stored.Load()) // etcd applies while it writes
		if delays := m.delays.Load(); delays != nil {
			self.Delays = *delays
		}
		self.Astray = server.screen.isAstray()
		self.Running, self.beside, self.unsure = true, nil, false
		if self.Leading {
			self.sightings = self.addSightings(server.acknowledged())
			self.Strays = server.screen.strays()
		}
	}
	return self
}
