package member_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/internal/conformance"
)

func TestAMemberWaitsOutAFullDisk(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	folder := members[0].DataDir
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", folder).CombinedOutput(); err != nil {
		t.Skipf("this test needs permission to mount: %s", output)
	}
	t.Cleanup(func() { must(exec.Command("umount", "--lazy", folder).Output()) })
	running, dir := start(t, members[0]), open(t, endpoints, nil)
	held := conformance.Claim(t, dir, directory.Record{Name: "a"})
	if err := running.Ready(); err != nil {
		t.Fatal(err)
	}

	filler := filepath.Join(folder, "filler")
	if err := os.WriteFile(filler, make([]byte, running.Stats().DiskFreeBytes-4<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	conformance.Eventually(t, "clients are told the cause", func() bool {
		_, err := dir.Members(t.Context())
		return err != nil && strings.Contains(err.Error(), "is full")
	})
	if stats := running.Stats(); stats.Serving {
		t.Errorf("with a full disk, the figures are %+v", stats)
	}

	if err := os.Remove(filler); err != nil {
		t.Fatal(err)
	}
	conformance.Eventually(t, "the member is ready", func() bool { return running.Ready() == nil })
	conformance.Watch(t, dir, "").Await(held)
}
