package cli

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/transport/tcp"
)

func TestAListedPeerThatDoesNotAnswerIsNoReplica(t *testing.T) {
	names, place := memory.New(time.Minute), control.Place{Host: "a"}
	for i, host := range []string{"a", "b"} {
		info := roster.Info{Role: roster.Stage, Host: host, Replica: i, Protocol: wire.Protocol}
		record := directory.Record{Name: host, Address: "127.0.0.1:0", Instance: uint64(i + 1), Meta: info.Encode()}
		if _, err := names.Claim(t.Context(), record); err != nil {
			t.Fatal(err)
		}
	}
	entries, err := names.List(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	report := status.Of(nil, entries)
	if err := checkCordon(report, control.Census{}, place, control.Controls{}); err != nil {
		t.Fatal(err)
	}
	census, err := control.AskAll(t.Context(), names, tcp.New(tcp.Config{}), control.Question{Place: place})
	if err != nil {
		t.Fatal(err)
	}
	if checkCordon(report, census, place, control.Controls{}) == nil {
		t.Error("a dead peer lets the last replica be cordoned")
	}
}

func TestAHostThatHasVanishedIsNotCalledEmpty(t *testing.T) {
	census := control.Census{Vanished: []directory.Record{{Name: "gateway/0"}}}
	must(t, checkCordon(status.Report{}, census, control.Place{Host: "a"}, control.Controls{}))
}

// onLine is a command's output. It acts when a line with some text is written.
type onLine struct {
	text string
	act  func()
}

func (o onLine) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(o.text)) {
		o.act()
	}
	return len(line), nil
}

func TestAHostsDrainEndsNothingIfThePeerDiesDuringItsWait(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	last, peer := f.startStage(f.on("a")), f.startStage(f.on("b"))
	gateway := f.startGateway(f.on("c"))
	eventually(t, "the stages serve", func() bool { return gateway.Ready() == nil && last.Ready() == nil && peer.Ready() == nil })

	var complaint strings.Builder
	code := run(t.Context(), []string{"drain", "--host", "a", "--directory", f.address}, onLine{"has no work", peer.Close}, &complaint)
	if code != 1 || !strings.Contains(complaint.String(), "nothing there was ended: host a has the last replica") {
		t.Errorf("the command exits %d, and says %q", code, &complaint)
	}
	if _, err := f.client().Lookup(t.Context(), last.Name()); err != nil {
		t.Errorf("the last replica has gone: %v", err)
	}
}

// So does one that wakes from a pause: it answers as it was, and then becomes a new instance.
func TestAHostsDrainEndsAProcessThatHasStartedAnewDuringItsWait(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	first, peer := f.startStage(f.on("a")), f.startStage(f.on("b"))
	gateway := f.startGateway(f.on("c"))
	eventually(t, "the stages serve", func() bool { return gateway.Ready() == nil && first.Ready() == nil && peer.Ready() == nil })
	record, err := f.client().Lookup(t.Context(), first.Name())
	must(t, err)

	var second *baton.Stage
	startAnew := func() {
		first.Close()
		node := f.on("a")
		node.Listen = record.Address
		second = f.startStage(node)
	}
	var complaint strings.Builder
	if code := run(t.Context(), []string{"drain", "--host", "a", "--directory", f.address}, onLine{"has no work", startAnew}, &complaint); code != 0 {
		t.Fatalf("the command exits %d, and says %q", code, &complaint)
	}
	must(t, second.Wait())
}
