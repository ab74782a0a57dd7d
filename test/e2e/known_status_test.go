package e2e

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// The gateway serves from its saved view, but its report has only what its own watch has seen.
func TestKnownStatusMissesAGatewayThatStartedWithNoDirectory(t *testing.T) {
	begin(t)
	f := newFleet(t)
	f.node("stage", "--stage=0")
	f.node("stage", "--stage=1")
	flags := slices.Concat(calm, []string{"--history", t.TempDir()})
	gateway, row := f.node("gateway", append([]string{"--http=127.0.0.1:0"}, flags...)...)
	f.awaitJuries()
	time.Sleep(3 * time.Second) // it saves its view every two
	f.member.signal(syscall.SIGKILL)
	gateway.signal(syscall.SIGKILL)
	gateway.awaitExit(-1)
	again := []string{"gateway", "--stages=2", "--listen", row.Address, "--http", strings.TrimPrefix(row.URL, "http://")}
	background(t, slices.Concat(again, flags, f.flags, modelFlags)...)
	awaitReady(t, row.URL)

	asker := background(t, append([]string{"status", "--gateway", row.Address}, f.flags...)...)
	asker.awaitExit(1)
	var verdict error
	if !strings.Contains(asker.output(), "has served without it") {
		verdict = fmt.Errorf("it says only %q", asker.output())
	}
	known.Fails(t, "status-misses-guest-gateway", verdict)
}
