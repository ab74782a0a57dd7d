package control

import (
	"errors"
	"net"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/verify/known"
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

func TestKnownDrainMissesLongPausedHost(t *testing.T) {
	paused, lease, isDone := pausedGateway(t)
	defer paused.Close()
	must(t, lease.Release(t.Context()))
	var verdict error
	if isDone() {
		verdict = errors.New("a paused host whose lease ended before the command has no work")
	}
	known.Fails(t, "drain-misses-long-paused-host", verdict)
}
