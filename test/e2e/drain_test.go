package e2e

import (
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/status"
)

// A peer knows nothing of a frozen gateway's generations, so it would not wait for them in its own drain.
func TestAStageOutlastsTheDrainOfItsPeerForAFrozenGateway(t *testing.T) {
	r := newRig(t, shape{gatewayFlags: calm})
	stream := open(t, newClient(t, r.cluster.URLs(), expectations{}), "outlasts a freeze", endless)
	defer stream.Close()
	holder := r.busy(1)
	peer := r.awaitRow("its peer", func(p status.Process) bool { return p.Name == stageName(1-holder.Replica, 1) })
	wake := r.freeze("gateway/0")
	must(t, syscall.Kill(holder.PID, syscall.SIGTERM))
	time.Sleep(12 * time.Second) // it has judged the gateway by now
	must(t, syscall.Kill(peer.PID, syscall.SIGTERM))
	for end := time.Now().Add(5 * time.Second); isRunning(peer.PID) && time.Now().Before(end); { // it rightly stays if it has a standby
		time.Sleep(50 * time.Millisecond)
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
