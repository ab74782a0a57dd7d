package proxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
)

// billsAfterDeath has a gateway complete a request, and die before its reply arrives. The other gateway is full just then.
// If the client is refused, it retries at another proxy.
func billsAfterDeath(t *testing.T) error {
	t.Helper()
	const body = `{"model":"fake","prompt":"Hi","max_tokens":5}`
	d := newDirect(t, 0)
	wire := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Addr().String()})
	var posts atomic.Int32
	gateway := func() string {
		server := httptest.NewUnstartedServer(nil)
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				switch posts.Add(1) {
				case 1:
					wire.ServeHTTP(httptest.NewRecorder(), r)
					server.Listener.Close()
					server.CloseClientConnections()
					return
				case 2:
					writeReply(w, newError(http.StatusTooManyRequests, "overloaded", "no room"))
					return
				}
			}
			wire.ServeHTTP(w, r)
		})
		server.Start()
		t.Cleanup(func() {
			server.CloseClientConnections()
			server.Close()
		})
		return server.URL
	}
	got := post(t, proxyTo(t, gateway(), gateway()), body)
	if got.status == http.StatusTooManyRequests {
		got = post(t, proxyTo(t, gateway()), body)
	}
	if got.status != http.StatusOK {
		t.Fatal(got)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.billed) != 1 {
		return fmt.Errorf("one answer is billed under %d ids", len(d.billed))
	}
	return nil
}

func TestAGatewayThatDiesWithItsReplyCausesNoSecondBill(t *testing.T) {
	if err := billsAfterDeath(t); err != nil {
		t.Error(err)
	}
}
