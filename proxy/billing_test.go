package proxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
)

func TestARequestWhoseAcceptanceIsLostIsBilledOnce(t *testing.T) {
	d := newDirect(t, 0)
	wire := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Addr().String()})
	var lost atomic.Bool
	proxy := proxyTo(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !lost.Swap(true) {
			wire.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		wire.ServeHTTP(w, r)
	}))
	if got := post(t, proxy, `{"model":"fake","prompt":"Hi","max_tokens":5}`); got.status != http.StatusOK {
		t.Fatal(got)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var verdict error
	if len(d.billed) != 1 {
		verdict = fmt.Errorf("it is billed under %d ids", len(d.billed))
	}
	known.Fails(t, "lost-acceptance-billed-twice", verdict)
}
