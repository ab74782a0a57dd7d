package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/format"
	"fernhollow.example/baton/directory/etcd/internal/quiet"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// Members found a directory by themselves at a first start, and when so many have lost their data that
// the last one can never have a quorum.

// listeningTime is how long a member that lists no other waits before it founds a directory. The
// members of one that counts it in call within that time.
const listeningTime = witnessInterval + surveyTimeout + 100*time.Millisecond

const tooFew = "too few members with their data are up to make a quorum"

// planFounding is for a member that has no leader and completes no quorum. It takes part in a new directory
// only if no other can serve, and every record of one that the listed members have is of those same members.
func planFounding(self standing, present []standing) plan {
	listed := slices.DeleteFunc(slices.Clone(present), func(one standing) bool { return !self.Peers.hold(one) })
	slices.SortFunc(listed, func(a, b standing) int { return strings.Compare(a.Name, b.Name) })
	for _, one := range listed {
		if !one.Voters.areAmong(self.Peers) {
			return plan{why: fmt.Sprintf("%s, and %s has recorded other members than this list of peers: %v", tooFew, one.Name, one.Voters)}
		}
		if self.listDiffers(one) { // majorities of different lists need not overlap
			return plan{why: fmt.Sprintf("%s, and the peers are %v here but %v at %s", tooFew, self.Listed, one.Listed, one.Name)}
		}
	}
	knowsOfOne := func(one standing) bool { return one.Serving || one.Voters.mayHaveQuorum(present) }
	if self.Peers.mayHaveQuorum(present) || slices.ContainsFunc(present, knowsOfOne) {
		return plan{why: tooFew}
	}
	switch founder := slices.IndexFunc(listed, func(one standing) bool { return one.Leading }); {
	case founder >= 0:
		return plan{course: join, leader: listed[founder]}
	case listed[0].Name != self.Name:
		return plan{why: listed[0].Name + " has yet to found a directory"}
	case len(self.Peers) == 1:
		return plan{course: found, after: listeningTime, why: "it is listening for a directory that it may belong to"}
	default:
		return plan{course: found}
	}
}

// found starts a new cluster. Members that start together may both get here.
// Neither serves alone, and one soon joins the other.
func (m *Member) found(others []standing) (*server, error) {
	m.log.Info("founding a new directory, which serves once most members have joined it")
	if err := m.disk.wipe(); err != nil {
		return nil, err
	}
	server, err := m.startServer(true, 0)
	if err == nil {
		server.forgetful.Store(slices.ContainsFunc(append(others, m.standing()), func(one standing) bool { return one.Served }))
	}
	return server, err
}

// closeIfForgetful closes a new directory that follows another, whose holders may live on their juries.
// The founder does that before it admits a member, or serves.
func (s *server) closeIfForgetful(ctx context.Context) error {
	if !s.forgetful.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if _, err := s.commit(ctx, txn.If(txn.Missing(format.Key(etcd.DefaultPrefix))).Then(quiet.Close(etcd.DefaultPrefix))); err != nil {
		return err
	}
	s.forgetful.Store(false)
	return nil
}

func (d *disk) noteServed() error {
	if d.has(servedFile) {
		return nil
	}
	if err := errors.Join(os.WriteFile(d.path(servedFile), nil, 0o600), flush(d.root)); err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	return nil
}

// votersToServe is the fewest voters whose quorum is a majority of all members. Since a new cluster
// takes no clients with fewer, two clusters never serve at once.
func votersToServe(size int) int { return size / 2 * 2 }

// Three kinds of member have a voter's folder and can be in no quorum. Each gives up its data if that
// is all that keeps the others from founding a directory.

// isStrandedLearner reports whether most voters lost their data before this member got its vote.
func (s *server) isStrandedLearner(self standing, others []standing) bool {
	if _, learning := s.learning(); !learning || !self.Voter {
		return false
	}
	return time.Since(s.began) > lastWitnessTime && !s.voters().mayHaveQuorum(others)
}

// isStrandedByStrays reports whether this member is a stray or the leader of one, and too few others
// have data ever to remove that.
func (s standing) isStrandedByStrays(others []standing) bool {
	all := append([]standing{s}, others...)
	return slices.ContainsFunc(all, func(leader standing) bool {
		present := slices.Clone(all)
		for i, one := range present {
			present[i].Voter = one.Voter && !leader.takesForStray(one)
		}
		involved := leader.takesForStray(s) || leader.Name == s.Name && slices.ContainsFunc(others, s.takesForStray)
		return involved && !leader.Voters.mayHaveQuorum(present)
	})
}

// takesForStray reports whether this member leads, and lacks the history of another.
func (s standing) takesForStray(other standing) bool {
	return s.Leading && other.Cluster == s.Cluster && slices.Contains(s.Strays, other.Name)
}

// feignsQuorum reports whether this member, which has been removed, is all that makes a quorum seem possible.
// All must be present. An absent one may serve with fewer voters, and empty members would found a second directory.
func (s standing) feignsQuorum(others []standing) bool {
	present := append([]standing{s}, others...)
	missesSome := func(one standing) bool { return one.Peers.absent(present)+one.Voters.absent(present) > 0 }
	lacksQuorum := func(one standing) bool { return len(one.Voters) > 0 && !one.Voters.mostly(others, s.sharesDataWith) }
	return s.Voter && !slices.ContainsFunc(present, missesSome) && slices.ContainsFunc(present, lacksQuorum)
}
