package e2e

import (
	"syscall"
	"testing"
	"time"
)

func TestAFrozenGatewayHoldsUpOnlyTheDrainOfAStageWithNoPeer(t *testing.T) {
	r := newRig(t, shape{gatewayFlags: calm})
	stream := open(t, newClient(t, r.cluster.URLs(), expectations{}), "outlasts a freeze", endless)
	defer stream.Close()
	withPeer, last := r.busy(1), r.busy(2)
	wake := r.freeze("gateway/0")
	for replica := range 2 {
		_, err := r.cluster.Signal(stageName(replica, 2), syscall.SIGTERM)
		must(t, err)
	}
	began := time.Now()
	r.run("drain", withPeer.Name)
	if took := time.Since(began); took > 25*time.Second {
		t.Errorf("a stage with a peer took %v to drain", took)
	}
	time.Sleep(time.Second) // both have judged the gateway by now
	if !isRunning(last.PID) {
		t.Error("the last holder of a stage has left")
	}
	wake()
	for range 200 {
		stream.Next()
	}
	must(t, checkTokens(fakeModel, plain("outlasts a freeze", 201), stream.Seen()))
}
