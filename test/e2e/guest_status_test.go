package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// No watch has ever told the gateway of itself, or of the stage that restarts with it.
func TestStatusAsksAGatewayThatStartedWithNoDirectory(t *testing.T) {
	begin(t)
	f := newFleet(t)
	stage, stageRow := f.node("stage", "--stage=0")
	f.node("stage", "--stage=1")
	flags := slices.Concat(calm, []string{"--history", t.TempDir()})
	gateway, row := f.node("gateway", append([]string{"--http=127.0.0.1:0"}, flags...)...)
	other, _ := f.node("gateway", "--http=127.0.0.1:0")
	f.awaitJuries()
	time.Sleep(3 * time.Second) // it saves its view every two
	f.member.signal(syscall.SIGKILL)
	other.signal(syscall.SIGKILL)
	gateway.signal(syscall.SIGKILL)
	stage.signal(syscall.SIGKILL)
	gateway.awaitExit(-1)
	stage.awaitExit(-1)
	background(t, slices.Concat([]string{"stage", "--stages=2", "--stage=0", "--listen", stageRow.Address}, f.flags, modelFlags)...)
	again := []string{"gateway", "--stages=2", "--listen", row.Address, "--http", strings.TrimPrefix(row.URL, "http://")}
	background(t, slices.Concat(again, flags, f.flags, modelFlags)...)
	awaitReady(t, row.URL)

	ask := func(flags ...string) string {
		asker := background(t, slices.Concat([]string{"status", "--gateway", row.Address}, flags, f.flags)...)
		asker.awaitExit(1)
		return asker.output()
	}
	text := ask()
	wantIn(t, text, `2/2 stages, 1/2 gateways.*\nwarning: the directory does not answer gateway/0/guest-\w+, which has served without it for \d+s and may for 5h5`)
	wantIn(t, text, `warning: gateway/1 .*is unreachable`)
	wantIn(t, text, `\nfake/r0/s0/guest-\w+ +serving`)
	wantIn(t, ask("--json"), `"no_directory":\{"gateway":"gateway/0/guest-\w+","seconds":\d+,"seconds_left":21\d{3}\}`)
}

func TestLivePageShowsGuests(t *testing.T) {
	r, page := watchedRig(t, shape{directories: 1, gateways: 3, gatewayFlags: calm})
	r.awaitJuries()
	time.Sleep(3 * time.Second) // a gateway saves its view every two
	r.outage(func() {
		r.kill("directory/0", stageName(0, 1), "gateway/0")
		r.start("gateway/0", stageName(0, 1))
		page.awaitVerdict(`Degraded: the directory does not answer gateway/0/guest-\w+, which has served without it for [^;]*$`)
		page.await(`$$(".cell.serving").length === 8`)
		r.start("directory/0")
		page.awaitVerdict("Healthy")
	})
}
