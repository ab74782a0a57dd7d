package member_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/conformance"
)

func mountDisk(t *testing.T, folder, size string) {
	t.Helper()
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size="+size, "tmpfs", folder).CombinedOutput(); err != nil {
		t.Skipf("this test needs permission to mount: %s", output)
	}
	t.Cleanup(func() { must(exec.Command("umount", "--lazy", folder).Output()) })
}

func TestAMemberWaitsOutAFullDisk(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	folder := members[0].DataDir
	mountDisk(t, folder, "64m")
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

func TestAMemberResumesWithNoRoomForACopyOfItsDatabase(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	mountDisk(t, members[0].DataDir, "160m")
	running, dir := start(t, members[0]), open(t, endpoints, nil)
	held := conformance.Claim(t, dir, directory.Record{Name: "a"})
	conn := must(grpc.NewClient(endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	for range 32 {
		must(pb.NewKVClient(conn).Txn(t.Context(), txn.If().Then(txn.Put("history", make([]byte, 1<<20)))))
	}
	if err := running.Close(); err != nil {
		t.Fatal(err)
	}
	// Unlike a disk, tmpfs would fill the database's holes when etcd maps it.
	database := filepath.Join(members[0].DataDir, "baton-etcd/member/snap/db")
	if err := os.WriteFile(database, must(os.ReadFile(database)), 0o600); err != nil {
		t.Fatal(err)
	}
	filler := make([]byte, running.Stats().DiskFreeBytes-24<<20)
	if err := os.WriteFile(filepath.Join(members[0].DataDir, "filler"), filler, 0o600); err != nil {
		t.Fatal(err)
	}
	running = start(t, members[0])
	conformance.Eventually(t, "the member is ready", func() bool { return running.Ready() == nil })
	conformance.Watch(t, dir, "").Await(held)
}
