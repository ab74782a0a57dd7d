package link

import (
	"testing"
	"time"
)

func TestANodeLimitsItsBridges(t *testing.T) {
	carrier := newSide("carrier", 1)
	for range 2 * maxBridges {
		carrier.Received(carrier.Accepted(began), []byte{frameBridge, 'a'}, began)
	}
	carrier.Connected(carrier.conn, began)
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, maxBridges}, {2 * connectTimeout, 1}, {2 * idleAfter, 0}} {
		if carrier.Tick(began + step.after); len(carrier.bridges) != 2*step.want {
			t.Errorf("after %v it has %d, want %d", step.after, len(carrier.bridges)/2, step.want)
		}
	}
}
