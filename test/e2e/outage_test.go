package e2e

import (
	"syscall"
	"testing"
)

func TestTraceAsksTheGatewaysWhenNoMemberAnswers(t *testing.T) {
	begin(t)
	f := newFleet(t)
	url, _ := f.machine("alpha", "east")
	address := f.status().Gateways[0].Address
	stream := open(t, newClient(t, []string{url}, expectations{}), "trace me", 100_000)
	f.awaitJuries()
	f.member.signal(syscall.SIGKILL)

	// The first remembers the gateway. The second has never seen this directory.
	for _, flags := range [][]string{f.flags, {"--directory", f.flags[1] + "," + f.flags[1], "--gateway", address}} {
		wantIn(t, succeeds(t, append([]string{"trace", stream.ID()}, flags...)...), "still running")
	}
}
