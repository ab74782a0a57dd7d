package readiness

import (
	"errors"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

func TestAMoveWaitsForEveryGatewayThatMayUseTheHolder(t *testing.T) {
	stage, _ := startGuest(t, roster.Incoming("fake/r0/s0"), nil)
	_, near := startGuest(t, "gateway/0", nil)
	_, foreign := startGuest(t, "gateway/1", errors.New("it is still trying the stage"))
	stopped, unreachable := startGuest(t, "gateway/2", nil)
	stopped.Node.Stop(nil)
	var probe Probe
	probe.decide(nil)
	for _, gateway := range []directory.Record{near, foreign, unreachable} {
		gateway.Meta = roster.Info{Role: roster.Gateway}.Encode()
		if _, err := stage.Config.Directory.Claim(t.Context(), gateway); err != nil {
			t.Fatal(err)
		}
		if err := probe.CheckForMove(stage, directory.Record{Name: "fake/r0/s0"}); (err != nil) != (gateway.Name == unreachable.Name) {
			t.Errorf("with %s, the check gives %v", gateway.Name, err)
		}
	}
}
