package cli

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/transport"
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

// lapsing is a directory that still has word of a holder whose lease has run out.
type lapsing struct {
	directory.Directory
	holder directory.Record
}

func (l lapsing) Lapsed(context.Context) ([]directory.Entry, error) {
	return []directory.Entry{{Record: l.holder}}, nil
}

// cutOff is a network in which one address cannot be reached.
type cutOff struct {
	transport.Transport
	address string
}

const nowhere = "nowhere:1"

func (c cutOff) Dial(ctx context.Context, address string) (transport.Conn, error) {
	if address == c.address {
		return nil, &net.OpError{Op: "dial", Err: syscall.EHOSTUNREACH}
	}
	return c.Transport.Dial(ctx, address)
}

func TestALapsedStageCountsAtItsHostUnlessItHasEnded(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer paused.Close()
	place, stage := control.Place{Host: "a"}, roster.Info{Role: roster.Stage, Host: "a"}
	for address, want := range map[string]string{paused.Addr().String(): "has the last", nowhere: "has the last", "127.0.0.1:0": "nothing runs"} {
		names := lapsing{memory.New(time.Minute), directory.Record{Name: "m/r0/s0", Address: address, Instance: 1, Meta: stage.Encode()}}
		census, err := control.AskAll(t.Context(), names, cutOff{tcp.New(tcp.Config{}), nowhere}, control.Question{Place: place})
		must(t, err)
		if err := checkCordon(status.Report{}, census, place, control.Controls{}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("at %s, with no peer: %v", address, err)
		}
		withPeer := status.Report{Endpoints: []status.Process{{State: status.Serving, Host: "b"}}}
		if err := checkCordon(withPeer, census, place, control.Controls{}); (err == nil) != (want == "has the last") {
			t.Errorf("at %s, with a peer: %v", address, err)
		}
		if err := checkReached(census); (err != nil) != (address == nowhere) {
			t.Errorf("at %s, a drain ends with %v", address, err)
		}
	}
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

func TestAPeerThatNoGatewayHasAdmittedIsNoReplica(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	port, err := ports.Choose(1)
	must(t, err)
	peer, front := f.on("b"), f.on("c")
	peer.Listen = fmt.Sprint("127.0.0.1:", port)
	front.Transport = cutOff{tcp.New(tcp.Config{}), peer.Listen}
	last, gateway := f.startStage(f.on("a")), f.startGateway(front)
	eventually(t, "the stage serves", func() bool { return gateway.Ready() == nil && last.Ready() == nil })
	f.startStage(peer)
	eventually(t, "the gateway knows of the peer", func() bool { return len(gateway.Holders()) == 2 })
	if code, _, complaint := runLine(t, "cordon --host a --directory "+f.address); code != 1 || !strings.Contains(complaint, "has the last replica") {
		t.Errorf("the command exits %d, and says %q", code, complaint)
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
