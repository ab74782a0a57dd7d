package e2e

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/model/tiny"
)

func stageName(replica, stage int) string { return roster.StageName("fake", replica, stage) }

func wantFailovers(t *testing.T, r *rig, least int) {
	t.Helper()
	if report := r.stop(); report.Failovers < least {
		t.Errorf("the faults caused %d failovers, want at least %d:\n%v", report.Failovers, least, report)
	}
}

func TestStreamFailsDefinitelyWithoutAStage(t *testing.T) {
	r := newRig(t, shape{})
	c := newClient(t, r.cluster.URLs(), expectations{})
	stream := open(t, c, "doomed", endless)
	r.kill(stageName(0, 2), stageName(1, 2))
	killed := time.Now()
	awaitRefusal(t, c, "no_live_stage")

	if _, definite := errors.AsType[*client.Failure](rest(stream)); !definite {
		t.Fatalf("the stream ended with %v, want an error event", stream.Err())
	}
	if waited := time.Since(killed); waited > 30*time.Second+promisedWait {
		t.Errorf("the error took %v", waited)
	}
	must(t, checkTokens(fakeModel, plain("doomed", len(stream.Seen())), stream.Seen()))
	r.awaitIdle()
}

func TestStreamWaitsForItsOnlyStageToReturn(t *testing.T) {
	r := newRig(t, shape{replicas: 1})
	c := newClient(t, r.cluster.URLs(), expectations{})
	stream := open(t, c, "patient", 200)
	r.kill(stageName(0, 1))
	awaitRefusal(t, c, "no_live_stage")
	r.start(stageName(0, 1))
	completes(t, stream, "patient", 200)
	completes(t, open(t, c, "next", 5), "next", 5)
}

func TestFailureFreeRun(t *testing.T) {
	r := newRig(t, shape{gateways: 2, gatewayFlags: calm})
	traffic := r.traffic()
	traffic.round()
	traffic.finish()
	hangsUp := open(t, traffic.client, "never mind", endless)
	r.busy(3)
	hangsUp.Close()
	r.awaitIdle()
	if report := r.stop(); report.Completed < streams || report.Cancelled != 1 || report.Failovers+report.RedoneSteps+report.Failed > 0 {
		t.Errorf("want completions, one cancellation and nothing else:\n%v", report)
	}
}

func TestKillAtEachStage(t *testing.T) {
	for name, s := range map[string]shape{
		"rebuild": {gatewayFlags: []string{"--standby=never"}},
		"standby": {gatewayFlags: []string{"--standby=always"}},
		"unix":    {nodeFlags: []string{"--transport=unix"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, s)
			traffic := r.traffic()
			for stage := range stages {
				victim := r.busy(stage)
				r.kill(victim.Name)
				traffic.round()
				r.start(victim.Name)
				r.awaitSuccessor(victim)
			}
			traffic.finish()
			r.awaitIdle()
			wantFailovers(t, r, stages)
		})
	}
}

func TestTransformerChatSurvivesAKill(t *testing.T) {
	transformer, err := tiny.New(stages)
	must(t, err)
	r := newRig(t, shape{model: transformer})
	traffic := startTraffic(t, transformer, r.cluster.URLs(), expectations{chat: true})
	r.kill(r.busy(2).Name)
	traffic.round()
	traffic.finish()
	wantFailovers(t, r, 1)
}

func TestFreezeAtEachStage(t *testing.T) {
	r := newRig(t, shape{})
	traffic := r.traffic()
	for stage := range stages {
		victim := r.busy(stage)
		r.pause(victim.Name)
		traffic.round()
		r.awaitRow(victim.Name+" back by itself", func(p status.Process) bool { return p.PID == victim.PID && p.State == status.Serving })
	}
	traffic.finish()
	r.awaitIdle()
	wantFailovers(t, r, stages)
}

func TestNeighboursFailTogether(t *testing.T) {
	r := newRig(t, shape{})
	traffic := r.traffic()
	replica := r.busy(1).Replica
	r.kill(stageName(replica, 1), stageName(replica, 2))
	traffic.round()
	r.start(stageName(replica, 1), stageName(replica, 2))

	replica = r.busy(2).Replica
	r.pause(stageName(replica, 2), stageName(replica, 3))
	traffic.round()
	traffic.finish()
	r.awaitIdle()
	wantFailovers(t, r, 2)
}

func TestWholeReplicaDiesAndThenItsHeir(t *testing.T) {
	r := newRig(t, shape{replicas: 3})
	traffic := r.traffic()
	for range 2 {
		replica := r.busy(0).Replica
		r.kill(stageName(replica, 0), stageName(replica, 1), stageName(replica, 2), stageName(replica, 3))
	}
	traffic.round()
	traffic.finish()
	r.awaitIdle()
	wantFailovers(t, r, stages)
}

func TestBrokenReplicasLendTheirStages(t *testing.T) {
	r := newRig(t, shape{})
	r.kill(stageName(0, 1), stageName(1, 2))
	traffic := r.traffic()
	traffic.round()
	if second, third := r.busy(1), r.busy(2); second.Replica != 1 || third.Replica != 0 {
		t.Errorf("the route goes through %s and %s", second.Name, third.Name)
	}
	traffic.finish()
}
