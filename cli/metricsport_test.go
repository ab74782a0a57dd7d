package cli

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/operator"
)

func TestProbesNeedNoTokenAndFollowTheNode(t *testing.T) {
	port, err := openMetricsPort("127.0.0.1:0", operator.Config{Token: "secret"}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer port.close()
	expect := func(when string, live, ready int) {
		t.Helper()
		for path, want := range map[string]int{"/livez": live, "/readyz": ready, "/debug/pprof/heap": http.StatusUnauthorized} {
			reply := httptest.NewRecorder()
			port.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
			if reply.Code != want {
				t.Errorf("%s, %s gives %d, want %d", when, path, reply.Code, want)
			}
		}
	}
	expect("while starting", http.StatusOK, http.StatusServiceUnavailable)
	port.show(http.NotFoundHandler(), operator.Probes{})
	expect("once started", http.StatusOK, http.StatusOK)
	port.show(http.NotFoundHandler(), operator.Probes{Live: func() error { return errors.New("stuck") }})
	expect("when stuck", http.StatusServiceUnavailable, http.StatusOK)
}

func TestIdleConnectionsDoNotBlockProbes(t *testing.T) {
	port, err := openMetricsPort("127.0.0.1:0", operator.Config{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer port.close()
	for i := range 2 * maxMetricsConnections {
		client := &http.Client{Transport: &http.Transport{}, Timeout: 30 * time.Second}
		defer client.CloseIdleConnections()
		reply, err := client.Get("http://" + port.address.String() + "/livez")
		if err != nil {
			t.Fatalf("beside %d idle connections: %v", i, err)
		}
		_, _ = io.Copy(io.Discard, reply.Body)
		_ = reply.Body.Close()
	}
}
