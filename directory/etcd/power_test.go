package etcd_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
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
