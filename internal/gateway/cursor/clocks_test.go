package cursor

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/wallclocks"
)

func TestACursorIsAsOldAsItsOwnGatewaysClockSays(t *testing.T) {
	for _, behind := range []time.Duration{10 * time.Minute, -10 * time.Minute, 30 * 365 * 24 * time.Hour} {
		g := gatewayWithSecret("ours")
		g.Clocks = new(wallclocks.Set)
		g.Clocks.Note(time.Now().Add(-behind), clock.Now())
		for age, want := range map[time.Duration]bool{0: true, time.Minute: true, 3 * time.Minute: false} {
			request := issue(g, behind+age)
			if got, _ := resume(t, g, request); got != want || g.Issued(request.Cursor, "") != want {
				t.Errorf("with a clock %v behind, a cursor that is %v old: privileged is %v", behind, age, got)
			}
		}
	}
}
