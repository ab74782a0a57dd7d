package resume

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// serveAddress answers every request with the address that it listens on and the Host asked for.
func serveAddress(t *testing.T, address string) (port string) {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Skipf("this test needs a second loopback address: %v", err)
	}
	ip, port, _ := net.SplitHostPort(listener.Addr().String())
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, ip, " ", strings.TrimSuffix(r.Host, ":"+port))
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return port
}

func TestFollowsTheAddressesOfAName(t *testing.T) {
	port := serveAddress(t, "127.0.0.1:0")
	serveAddress(t, "127.0.0.2:"+port)
	var addresses atomic.Value
	var failures atomic.Int32
	addresses.Store([]string{"127.0.0.1", "127.0.0.2"})
	p, err := NewPool(Config{URLs: []string{"http://localhost:" + port}, LookUp: func(context.Context, string) ([]string, error) {
		if ips := addresses.Load().([]string); ips != nil {
			return ips, nil
		}
		failures.Add(1)
		return nil, errors.New("the name server is down")
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	answers := func() string {
		counts := map[string]int{}
		for range 12 {
			reply, err := p.Ask(t.Context(), Request{Method: http.MethodGet, Path: "/v1/models"})
			if err != nil {
				t.Fatal(err)
			}
			counts[string(reply.Body)]++
		}
		return fmt.Sprint(counts)
	}
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(tick) {
			if time.Now().After(deadline) {
				t.Fatalf("gave up waiting for %s; the answers are %s", what, answers())
			}
		}
	}
	const both, second = "map[127.0.0.1 localhost:6 127.0.0.2 localhost:6]", "map[127.0.0.2 localhost:12]"
	await("both addresses", func() bool { return answers() == both })
	addresses.Store([]string{"127.0.0.2"})
	await("only the second", func() bool { return answers() == second })
	addresses.Store([]string(nil))
	await("a failed look-up", func() bool { return failures.Load() > 0 })
	if got := answers(); got != second {
		t.Errorf("after a failed look-up, got %s", got)
	}
}
