package e2e

import (
	"syscall"
	"testing"
	"time"
)

// A peer knows nothing of a frozen gateway's generations, so it would not wait for them in its own drain.
func TestAStageOutlastsTheDrainOfItsPeerForAFrozenGateway(t *testing.T) {
	r := newRig(t, shape{gatewayFlags: calm})
	stream := open(t, newClient(t, r.cluster.URLs(), expectations{}), "outlasts a freeze", endless)
	defer stream.Close()
	holder := r.busy(1)
	wake := r.freeze("gateway/0")
	must(t, syscall.Kill(holder.PID, syscall.SIGTERM))
	time.Sleep(12 * time.Second) // it has judged the gateway by now
	for replica := range 2 {
		if name := stageName(replica, 1); name != holder.Name {
			r.run("drain", name)
		}
	}
	if !isRunning(holder.PID) {
		t.Fatal("the last holder of a stage has left")
	}
	wake()
	for range 200 {
		stream.Next()
	}
	must(t, checkTokens(fakeModel, plain("outlasts a freeze", 201), stream.Seen()))
}
