package etcd_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"fernhollow.example/baton/directory/etcd/internal/testbed"
)

// A file's name survives a loss of power only once its folder has been flushed.
func TestAVoterHasFlushedEveryFolderOnTheWayToItsData(t *testing.T) {
	t.Parallel()
	t.Run("on a quick disk", func(t *testing.T) { expectFlushedFolders(t) })
	t.Run("on a slow one", func(t *testing.T) { expectFlushedFolders(t, "-e", "inject=fdatasync:delay_enter=100ms") })
}

func expectFlushedFolders(t *testing.T, options ...string) {
	t.Helper()
	t.Parallel()
	b := newBed(t, 1)
	member, trace := b.members[0], filepath.Join(t.TempDir(), "trace")
	b.members.Kill()
	b.wipe(member)
	b.must(b.members.Start()) // it listens for 1.6 s before it writes
	b.members.Signal(syscall.SIGSTOP)
	b.trace(member, trace, append(options, "-y", "-e", "trace=fsync,fdatasync,rename,renameat,renameat2")...)
	b.members.Signal(syscall.SIGCONT)
	b.await(b.members)
	b.must(b.members.Stop())
	data, err := os.ReadFile(trace)
	b.must(err)

	before, after, _ := strings.Cut(string(data), "voter.json.new")
	for _, folder := range []string{"..", ".", "baton-etcd", "baton-etcd/member", "baton-etcd/member/snap"} {
		if !strings.Contains(before, "<"+filepath.Join(member.DataDir, folder)+">") {
			t.Errorf("the member became a voter before it flushed %q", folder)
		}
	}
	if last := strings.LastIndex(after, `notes.json"`); last < 0 || !strings.Contains(after[last:], "<"+member.DataDir+">") {
		t.Error("the member did not flush the name of its last notes")
	}
	if _, after, _ = strings.Cut(after, `voter.json"`); !strings.Contains(after, "<"+member.DataDir+">") {
		t.Error("the member did not flush the name of its mark")
	}
}

// storedChange returns the index of the last change of members in a stopped member's log, and how far the log says that it is committed.
func (b bed) storedChange(member *testbed.Member) (change, committed uint64) {
	b.Helper()
	log, err := wal.OpenForRead(zap.NewNop(), filepath.Join(member.DataDir, "baton-etcd/member/wal"), &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))})
	b.must(err)
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	b.must(err)
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			change = entry.GetIndex()
		}
	}
	return change, state.GetCommit()
}

// Nothing else is written, so no later entry takes the commit to the disks.
func TestAVoteCountsAfterACrashOnceItsMemberServes(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]string{"quick disks": "0", "the other follower has a slow one": "200ms"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 3)
			followers := b.await(b.members)[1:]
			followers[:1].Kill()
			b.wipe(followers[0])
			b.trace(followers[1], os.DevNull, "-e", "trace=write", "-e", "inject=write:delay_enter="+delay,
				"-P", filepath.Join(followers[1].DataDir, "baton-etcd/member/wal/0000000000000000-0000000000000000.wal"))
			b.must(followers[:1].Start())
			b.await(b.members)
			b.members.Kill()
			for _, member := range b.members {
				if change, committed := b.storedChange(member); committed < change {
					t.Fatalf("%s has stored the promotion at %d, and the commit up to %d", member.Name, change, committed)
				}
			}
			b.must(followers.Start())
			b.await(followers)
		})
	}
}
