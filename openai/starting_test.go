package openai

import (
	"log/slog"
	"net"
	"net/http"
	"testing"
)

func TestOnlyASlowStartRefusesClients(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	status := func(path string) int {
		reply, err := http.Get("http://" + listener.Addr().String() + path) //nolint:noctx // the test's own limit will do
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		return reply.StatusCode
	}
	logger := slog.New(slog.DiscardHandler)

	stop := RefuseWhileStarting(listener, logger)
	wantSame(t, status("/v1/models"), http.StatusServiceUnavailable)
	wantSame(t, status("/livez"), http.StatusOK)
	stop()

	early, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer early.Close()
	RefuseWhileStarting(listener, logger)()
	queued, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer queued.Close()
	wantSame(t, queued.RemoteAddr().String(), early.LocalAddr().String())
}
