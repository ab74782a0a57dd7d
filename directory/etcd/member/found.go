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

// Members found a directory only if none of them remembers one: at a first start, or after a [Reset].

// listeningTime is how long a member that lists no other waits before it founds a directory. The
// members of one that counts it in call within that time.
const listeningTime = witnessInterval + surveyTimeout + 100*time.Millisecond

const tooFew = "too few members with their data are up to make a quorum"

// planFounding is for a member that has no leader and completes no quorum.
func planFounding(self standing, present []standing) plan {
	present = slices.SortedFunc(slices.Values(present), func(a, b standing) int { return strings.Compare(a.Name, b.Name) })
	for _, one := range present {
		if !one.Voters.areAmong(one.Peers) {
			return plan{why: fmt.Sprintf("%s, and %s has recorded other members than its list of peers: %v", tooFew, one.Name, one.Voters)}
		}
		if one.Served && len(one.Voters) > 0 { // a founding that was interrupted before that starts again
			return plan{why: tooFew}
		}
	}
	listed := slices.DeleteFunc(slices.Clone(present), func(one standing) bool { return !self.Peers.hold(one) })
	if i := slices.IndexFunc(listed, self.listDiffers); i >= 0 { // majorities of different lists need not overlap
		return plan{why: fmt.Sprintf("%s, and the peers are %v here but %v at %s", tooFew, self.Listed, listed[i].Listed, listed[i].Name)}
	}
	if self.Peers.mayHaveQuorum(present) {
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
		served := slices.ContainsFunc(append(others, m.standing()), func(one standing) bool { return one.Served })
		server.forgetful.Store(served || !m.cfg.NewCluster)
	}
	return server, err
}

// closeIfForgetful closes a new directory that may follow another, whose holders may live on their juries.
// The founder does that before it admits a member, or serves.
func (s *server) closeIfForgetful(ctx context.Context) error {
	if !s.forgetful.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	unused := txn.If(txn.Missing(format.Key(etcd.DefaultPrefix)))
	if _, err := s.commit(ctx, unused.Then(quiet.Close(etcd.DefaultPrefix), quiet.CloseAll(etcd.DefaultPrefix))); err != nil {
		return err
	}
	s.forgetful.Store(false)
	return nil
}

// hasServed goes by the notes for a folder of release 4184008, which has no servedFile.
func (d *disk) hasServed() bool { return d.has(servedFile) || d.has(notesFile) }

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
