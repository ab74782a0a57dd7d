package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"fernhollow.example/baton/internal/operate/status"
)

// wantNothingRedone ends a test in which every change was planned.
func wantNothingRedone(t *testing.T, r *rig, traffic *traffic) {
	t.Helper()
	traffic.round()
	traffic.finish()
	r.awaitIdle()
	if report := r.stop(); report.RedoneSteps > 0 || report.Failed > 0 {
		t.Errorf("a planned change redid a step or failed a generation:\n%v", report)
	}
}

func wantExited(t *testing.T, p status.Process) {
	t.Helper()
	if isRunning(p.PID) {
		t.Errorf("%s is still running as pid %d", p.Name, p.PID)
	}
}

func TestDrainAtEachStage(t *testing.T) {
	r := newRig(t, shape{gatewayFlags: calm})
	traffic := r.traffic()
	long := open(t, traffic.client, "outlasts every drain", endless)
	for stage := range stages {
		victim := r.busy(stage)
		r.run("drain", victim.Name)
		wantExited(t, victim)
		r.awaitState(victim.Name, status.Gone)
		r.fails("has no process", "drain", victim.Name)
		traffic.round()
	}
	for range 200 {
		long.Next()
	}
	must(t, checkTokens(fakeModel, plain("outlasts every drain", 201), long.Seen()))
	long.Close()
	wantNothingRedone(t, r, traffic)
}

func TestLastHolderFinishesItsWorkInADrain(t *testing.T) {
	r := newRig(t, shape{replicas: 1, gatewayFlags: calm})
	c := newClient(t, r.cluster.URLs(), expectations{})
	stream := open(t, c, "to the end", 150)
	r.run("drain", stageName(0, 2))
	completes(t, stream, "to the end", 150)
	awaitRefusal(t, c, "no_live_stage")
}

func TestMoveAtEachStage(t *testing.T) {
	r := newRig(t, shape{replicas: 1, gatewayFlags: calm})
	traffic := r.traffic()
	for stage := range stages {
		old := r.busy(stage)
		r.run("move", old.Name)
		wantExited(t, old)
		if now := r.status().Endpoints; len(now) != stages || now[stage].State != status.Serving || now[stage].Epoch <= old.Epoch {
			t.Fatalf("after the move of %+v, the stages are %+v", old, now)
		}
	}
	wantNothingRedone(t, r, traffic)
}

func TestMovesOfOneNameTakeTurns(t *testing.T) {
	r := newRig(t, shape{gatewayFlags: calm})
	traffic := r.traffic()
	old := r.busy(1)
	var moves sync.WaitGroup
	for range 3 {
		moves.Go(func() {
			if _, err := attempt("move", old.Name, "--dir", r.dir); err != nil {
				t.Error(err)
			}
		})
	}
	moves.Wait()
	if now := r.status().Endpoints; len(now) != 2*stages {
		t.Errorf("a process is left over: %+v", now)
	}
	wantNothingRedone(t, r, traffic)
}

func TestMoveOfAFrozenHolder(t *testing.T) {
	r := newRig(t, shape{})
	traffic := r.traffic()
	old := r.busy(2)
	wake := r.freeze(old.Name)
	r.run("move", old.Name)
	heir := r.awaitSuccessor(old)
	wake()
	eventually(t, func() error {
		if isRunning(old.PID) {
			return fmt.Errorf("the old holder of %s has not left", old.Name)
		}
		return nil
	})
	traffic.round()
	traffic.finish()
	if now := r.awaitState(old.Name, status.Serving); now.Epoch != heir.Epoch {
		t.Errorf("the zombie disturbed its heir: %+v, then %+v", heir, now)
	}
}

func TestScaleUpAndDown(t *testing.T) {
	r := newRig(t, shape{gatewayFlags: calm})
	traffic := r.traffic()
	wantServing := func(want ...string) {
		t.Helper()
		var got []string
		for _, p := range r.status().Endpoints {
			if p.Stage == 0 && p.State == status.Serving {
				got = append(got, p.Name)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("stage 0 is served by %v, want %v", got, want)
		}
	}
	r.run("drain", stageName(1, 0))
	r.run("scale", "3")
	wantServing(stageName(0, 0), stageName(2, 0))

	// The new replica must take work, for the old one to have something to get back.
	r.run("drain", stageName(0, 3))
	r.run("drain", stageName(1, 3))
	traffic.round()
	r.start(stageName(0, 3))
	r.run("scale", "1")
	wantServing(stageName(0, 0))
	if left := r.status().Endpoints; len(left) != stages {
		t.Errorf("after scaling to one replica, status has %+v", left)
	}
	r.fails("has no name", "start", stageName(2, 0))
	r.run("scale", "2")
	wantServing(stageName(0, 0), stageName(1, 0))
	wantNothingRedone(t, r, traffic)
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	r := newRig(t, shape{gateways: 2, directories: 3, gatewayFlags: calm})
	traffic := startTraffic(t, r.model, r.cluster.URLs(), expectations{handOffs: true})
	before := r.status()
	for _, p := range slices.Concat(before.Directories, before.Endpoints, before.Gateways) {
		r.run("drain", p.Name)
		r.start(p.Name)
		r.awaitState(p.Name, status.Serving)
		awaitReady(t, r.cluster.URLs()...)
	}
	wantNothingRedone(t, r, traffic)
}
