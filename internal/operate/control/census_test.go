package control

import (
	"context"
	"encoding/json"
	"net"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
)

// pausedGateway never answers. Each call of isDone is one round of a command.
func pausedGateway(t *testing.T) (port net.Listener, lease directory.Lease, isDone func() bool) {
	t.Helper()
	paused, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	names, info := memory.New(time.Minute), roster.Info{Role: roster.Gateway, Host: "a"}
	lease, err = names.Claim(t.Context(), directory.Record{Name: "gateway/0", Address: paused.Addr().String(), Instance: 1, Meta: info.Encode()})
	must(t, err)
	var census Census
	return paused, lease, func() bool {
		census, err = AskAll(t.Context(), names, tcp.New(tcp.Config{}), Question{Place: Place{Host: "a"}}, census.Expected...)
		must(t, err)
		return census.Done()
	}
}

func TestASilentProcessIsExpectedBeyondItsLeaseUntilItHasEnded(t *testing.T) {
	paused, lease, isDone := pausedGateway(t)
	early := isDone()
	if must(t, lease.Release(t.Context())); early || isDone() {
		t.Error("a paused host has no work")
	}
	if must(t, paused.Close()); !isDone() {
		t.Error("a process that has ended is waited for")
	}
}

// witness is the network of a command. It has the processes that answer, by address, and the real one has the rest.
type witness struct {
	transport.Transport
	answers map[string]Answer
}

const nowhere = "nowhere:1"

func (w witness) Dial(ctx context.Context, address string) (transport.Conn, error) {
	if answer, found := w.answers[address]; found {
		return answering{answer: answer}, nil
	} else if address == nowhere {
		return nil, &net.OpError{Op: "dial", Err: syscall.EHOSTUNREACH}
	}
	return w.Transport.Dial(ctx, address)
}

type answering struct {
	transport.Conn
	answer Answer
}

func (answering) Send(...[]byte) error { return nil }
func (answering) Close() error         { return nil }

func (a answering) Receive() ([]byte, error) {
	body, _ := json.Marshal(a.answer)
	return json.Marshal(map[string][]byte{"body": body})
}

func TestAProcessWhoseLeaseRanOutBeforeTheCommandCountsUnlessItHasEnded(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = paused.Close() })
	for name, c := range map[string]struct {
		role                  roster.Role
		address, witnessHost  string
		vanishedAreOff, isOut bool
	}{
		"a paused gateway":           {roster.Gateway, paused.Addr().String(), "b", true, false},
		"a paused stage":             {roster.Stage, paused.Addr().String(), "b", false, false},
		"one whose port refuses":     {roster.Gateway, "127.0.0.1:0", "b", false, true},
		"a vanished gateway":         {roster.Gateway, nowhere, "b", false, false},
		"one that is said to be off": {roster.Gateway, nowhere, "b", true, true},
		"one whose host answers":     {roster.Gateway, nowhere, "a", false, true},
		"a vanished stage":           {roster.Stage, nowhere, "b", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			names, info := memory.New(time.Minute), roster.Info{Role: roster.Gateway, Host: c.witnessHost}
			_, err := names.Claim(t.Context(), directory.Record{Name: "gateway/1", Address: "witness:1", Instance: 1, Meta: info.Encode()})
			must(t, err)
			lapsed := directory.Record{Name: "lapsed", Address: c.address, Instance: 2, Meta: roster.Info{Role: c.role, Host: "a"}.Encode()}
			via := witness{tcp.New(tcp.Config{}), map[string]Answer{"witness:1": {Lapsed: []directory.Record{lapsed}}}}
			census, err := AskAll(t.Context(), names, via, Question{Place: Place{Host: "a"}, VanishedAreOff: c.vanishedAreOff})
			if must(t, err); census.Done() != c.isOut {
				t.Errorf("done is %t, and silent are %v", census.Done(), census.Silent)
			}
			if found := len(census.Expected)+len(census.Vanished) > 0; !found && !c.isOut {
				t.Error("the host passes for empty")
			}
		})
	}
}

// reserving is a directory that has a name reserved for a holder whose lease has run out.
type reserving struct {
	directory.Directory
	holder directory.Record
}

func (r reserving) Lapsed(context.Context) ([]directory.Entry, error) {
	return []directory.Entry{{Record: r.holder}}, nil
}

func TestAnOnlyGatewayThatWasPausedBeforeTheCommandCounts(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer paused.Close()
	info := roster.Info{Role: roster.Gateway, Host: "a"}
	names := reserving{memory.New(time.Minute), directory.Record{Name: "gateway/0", Address: paused.Addr().String(), Instance: 1, Meta: info.Encode()}}
	for host, isOut := range map[string]bool{"a": false, "b": true} {
		census, err := AskAll(t.Context(), names, tcp.New(tcp.Config{}), Question{Place: Place{Host: host}})
		if must(t, err); census.Done() != isOut {
			t.Errorf("for host %s, done is %t", host, census.Done())
		}
	}
}

func TestAGatewayAtThePlaceVouchesForNoStage(t *testing.T) {
	for host, want := range map[string]bool{"a": false, "b": true} {
		census := Census{question: Question{Place: Place{Host: "a"}}, Usable: map[string]bool{}}
		gateway := directory.Record{Meta: roster.Info{Role: roster.Gateway, Host: host}.Encode()}
		if census.add(reply{Answer: Answer{Usable: map[string]bool{"peer": true}}, from: gateway}, true); census.Usable["peer"] != want {
			t.Errorf("on the word of host %s, usable are %v", host, census.Usable)
		}
	}
}
