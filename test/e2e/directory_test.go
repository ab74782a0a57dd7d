package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/status"
)

var members = []string{"directory/0", "directory/1", "directory/2"}

func (r *rig) leader() string {
	r.t.Helper()
	return r.awaitRow("a leader", func(p status.Process) bool { return p.Leader }).Name
}

// awaitWhole waits until as many processes serve as before.
func (r *rig) awaitWhole(before status.Report) status.Report {
	r.t.Helper()
	return r.await("every process serving", func(now status.Report) bool {
		all := now.All()
		return len(all) == len(before.All()) && !slices.ContainsFunc(all, func(p status.Process) bool { return p.State != status.Serving })
	})
}

// wantUndisturbed ends a test in which only the directory failed.
func wantUndisturbed(t *testing.T, r *rig, traffic *traffic, before status.Report) {
	t.Helper()
	after := r.awaitWhole(before)
	traffic.round()
	traffic.finish()
	same := func(a, b status.Process) bool { return a.PID == b.PID && a.Epoch == b.Epoch }
	if !slices.EqualFunc(before.Endpoints, after.Endpoints, same) || !slices.EqualFunc(before.Gateways, after.Gateways, same) {
		t.Errorf("a healthy holder lost its name:\n%s\n%s", before.Text(status.Layout{}), after.Text(status.Layout{}))
	}
	if report := r.stop(); report.Failovers > 0 {
		t.Errorf("a healthy holder lost its work:\n%v", report)
	}
}

func TestDirectoryLeaderFails(t *testing.T) {
	r := newRig(t, shape{directories: 3, gatewayFlags: calm})
	before, traffic := r.status(), r.traffic()
	leader := r.leader()
	r.kill(leader)
	r.awaitState(leader, status.Gone)
	traffic.round()
	r.start(leader)
	r.awaitWhole(before)

	leader = r.leader()
	wake := r.freeze(leader)
	r.awaitState(leader, status.Unreachable)
	time.Sleep(3 * time.Second)
	wake()
	time.Sleep(15 * time.Second) // etcd's own leases would be revoked 6 to 7 s after the wake-up
	wantUndisturbed(t, r, traffic, before)
}

func TestQuorumLossOnlyPausesStreams(t *testing.T) {
	r := newRig(t, shape{directories: 3, gatewayFlags: calm})
	before, traffic := r.status(), startTraffic(t, r.model, r.cluster.URLs(), expectations{outage: true})
	r.awaitJuries()
	r.outage(func() {
		r.kill(members[:2]...)
		r.fails("no quorum", "status")
		time.Sleep(4 * time.Second)
		r.start(members[:2]...)
		r.leader()
	})
	wantUndisturbed(t, r, traffic, before)
}

func TestWholeDirectoryRestarts(t *testing.T) {
	r := newRig(t, shape{directories: 3, gatewayFlags: calm})
	before, traffic := r.status(), startTraffic(t, r.model, r.cluster.URLs(), expectations{outage: true})
	r.awaitJuries()
	r.outage(func() {
		r.kill(members...)
		r.start(members...)
		r.leader()
	})
	wantUndisturbed(t, r, traffic, before)
}

func TestMemberReturnsWithAnEmptyDisk(t *testing.T) {
	r := newRig(t, shape{directories: 3, gatewayFlags: calm})
	before, traffic := r.status(), r.traffic()
	wiped := r.leader()
	r.kill(wiped)
	must(t, os.RemoveAll(filepath.Join(r.dir, wiped)))
	r.start(wiped)
	r.awaitWhole(before)

	// It has caught up if it can stand in for another member.
	other := members[(slices.Index(members, wiped)+1)%len(members)]
	r.run("drain", other)
	traffic.round()
	r.start(other)
	wantUndisturbed(t, r, traffic, before)
}

func TestNodesRejoinAWipedDirectory(t *testing.T) {
	r := newRig(t, shape{directories: 3})
	before, traffic := r.status(), startTraffic(t, r.model, r.cluster.URLs(), expectations{outage: true})
	var after status.Report
	r.outage(func() {
		r.kill(members...)
		for _, member := range members {
			must(t, os.RemoveAll(filepath.Join(r.dir, member)))
		}
		r.start(members...)
		after = r.awaitWhole(before)
	})
	traffic.round()
	traffic.finish()
	r.awaitIdle()
	if !slices.EqualFunc(before.Endpoints, after.Endpoints, func(a, b status.Process) bool { return a.PID == b.PID }) {
		t.Errorf("a stage was replaced:\n%s", after.Text(status.Layout{}))
	}
}

// With one replica and one gateway, every request needs the guests.
func TestNodesRestartWithNoDirectory(t *testing.T) {
	r := newRig(t, shape{replicas: 1, gateways: 1, directories: 1, gatewayFlags: calm})
	before := r.status()
	r.awaitFile("jurors/view-*.json", "fake/r0/s1")
	r.awaitJuries()
	r.outage(func() {
		r.kill("directory/0", "fake/r0/s1", "gateway/0")
		r.fails("no quorum", "status")
		r.start("gateway/0", "fake/r0/s1")
	})
	traffic := r.traffic()
	traffic.round()
	r.start("directory/0")
	r.await("the real names", func(now status.Report) bool {
		return slices.EqualFunc(before.All(), now.All(), func(a, b status.Process) bool {
			keptItsName := a.PID == b.PID && a.Epoch == b.Epoch // since the new gateway vouched for it
			return a.Name == b.Name && b.State == status.Serving && (a.Epoch == 0 || b.Epoch > a.Epoch || keptItsName)
		})
	})
	traffic.round()
	traffic.finish()
	if report := r.stop(); report.Failovers > 0 {
		t.Errorf("a guest lost its work:\n%v", report)
	}
}

// As guests they could not deliver the results that the gateway's death has left with them.
func TestStagesKeepTheirEpochsThroughARestartOfTheirJuryWithNoDirectory(t *testing.T) {
	r := newRig(t, shape{replicas: 1, gateways: 1, directories: 1, gatewayFlags: calm})
	before := r.status()
	r.awaitFile("jurors/view-*.json", "fake/r0/s1")
	r.awaitJuries()
	stream := open(t, newClient(t, r.cluster.URLs(), expectations{resumes: true}), "outlasts its gateway", endless)
	r.outage(func() {
		r.kill("directory/0", "gateway/0")
		r.start("gateway/0")
	})
	for range 100 { // more than it can have had before
		if !stream.Next() {
			t.Fatalf("the stream ended with %v", stream.Err())
		}
	}
	stream.Close()
	r.start("directory/0")
	r.await("the same epochs", func(now status.Report) bool {
		return slices.EqualFunc(before.Endpoints, now.Endpoints, func(a, b status.Process) bool {
			return a.Name == b.Name && b.State == status.Serving && a.Epoch == b.Epoch
		})
	})
}
