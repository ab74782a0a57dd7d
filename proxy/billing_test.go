package proxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"
)

func TestARequestWhoseAcceptanceIsLostIsBilledOnce(t *testing.T) {
	d := newDirect(t, 0)
	wire := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Addr().String()})
	var lost atomic.Bool
	losesFirst := func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !lost.Swap(true) {
			wire.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		wire.ServeHTTP(w, r)
	}
	proxy := proxyTo(t, serve(t, losesFirst), serve(t, losesFirst)) // a lone URL gets no second try
	if got := post(t, proxy, `{"model":"fake","prompt":"Hi","max_tokens":5}`); got.status != http.StatusOK {
		t.Fatal(got)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.billed) != 1 {
		t.Errorf("it is billed under %d ids", len(d.billed))
	}
}

// billsAfterRefusal has a gateway complete a request whose reply is lost, and the next refuse it. Its client then retries.
func billsAfterRefusal(t *testing.T, atAnotherProxy bool, headers ...string) error {
	t.Helper()
	const body = `{"model":"fake","prompt":"Hi","max_tokens":5}`
	d := newDirect(t, 0)
	wire := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Addr().String()})
	var posts atomic.Int32
	losesThenRefuses := func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			switch posts.Add(1) {
			case 1:
				wire.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			case 2:
				writeReply(w, newError(http.StatusTooManyRequests, "overloaded", "no room"))
				return
			}
		}
		wire.ServeHTTP(w, r)
	}
	proxy := proxyTo(t, serve(t, losesThenRefuses), serve(t, losesThenRefuses))
	got := post(t, proxy, body, headers...)
	if atAnotherProxy {
		proxy = proxyTo(t, serve(t, losesThenRefuses), serve(t, losesThenRefuses))
	}
	if got.status == http.StatusTooManyRequests {
		got = post(t, proxy, body, headers...)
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

func TestARetryAfterALostReplyAndARefusalIsBilledOnce(t *testing.T) {
	must(t, billsAfterRefusal(t, false))
}

func TestALostReplyAndARefusalCauseNoSecondBillAtAnotherProxy(t *testing.T) {
	must(t, billsAfterRefusal(t, true))
}

func TestARetryWithItsTicketAfterARefusalIsBilledOnce(t *testing.T) {
	must(t, billsAfterRefusal(t, true, "Baton-Ticket", fmt.Sprint(time.Now().Unix(), "-mine")))
}

func TestAClientsOwnTicketIsKeptWhileItCounts(t *testing.T) {
	r := newRig(t)
	recent := fmt.Sprint(time.Now().Unix(), "-mine")
	for _, own := range []string{recent, "1-stale"} {
		post(t, r.proxy, ask(prompt), "Baton-Ticket", own)
		if _, sent := r.lastPost(); (sent.Get("Baton-Ticket") == own) != (own == recent) {
			t.Errorf("for the ticket %s, the gateway got %s", own, sent.Get("Baton-Ticket"))
		}
	}
}

func TestARetryEndsTheTryThatItsClientLeftOpen(t *testing.T) {
	const body = `{"model":"fake","prompt":"Hi","max_tokens":60,"ignore_eos":true,"stream":true`
	d := newDirect(t, 20*time.Millisecond)
	one, other := proxyTo(t, d.url), proxyTo(t, d.url)
	check := func(retry, first answer) {
		t.Helper()
		if !first.cut || retry.cut || retry.status != http.StatusOK {
			t.Errorf("the first try is cut: %v; the retry gets %d, and is cut: %v", first.cut, retry.status, retry.cut)
		}
	}
	ticket := []string{"Baton-Ticket", fmt.Sprint(time.Now().Unix(), "-mine")}
	left := begin(t, http.MethodPost, one+completionsPath, body+"}", ticket...)
	defer left.Body.Close()
	check(post(t, other, body+"}", ticket...), read(left))

	const resumable = body + `,"resumable":true}`
	left = begin(t, http.MethodPost, one+completionsPath, resumable)
	defer left.Body.Close()
	check(post(t, one, resumable, "Last-Event-ID", left.Header.Get("Baton-Cursor")), read(left))
}

func TestARequestThatMayBeBilledIsNotRefusedHoweverLongGatewaysAreFull(t *testing.T) {
	const body = `{"model":"fake","prompt":"Hi","max_tokens":5}`
	d := newDirect(t, 0)
	wire := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Addr().String()})
	var full, lost atomic.Bool
	losesThenFills := func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost && !lost.Swap(true):
			wire.ServeHTTP(httptest.NewRecorder(), r)
			full.Store(true)
			panic(http.ErrAbortHandler)
		case r.Method == http.MethodPost && full.Load():
			writeReply(w, newError(http.StatusTooManyRequests, "overloaded", "no room"))
		default:
			wire.ServeHTTP(w, r)
		}
	}
	server, proxy := startWith(t, Config{URLs: []string{serve(t, losesThenFills), serve(t, losesThenFills)}, Patience: time.Second})
	await(t, "the pulse", server.gateways.Ready)
	wantError(t, post(t, proxy, body), http.StatusBadGateway, "gateway_lost")
	full.Store(false)
	got := post(t, proxy, body)
	d.mu.Lock()
	defer d.mu.Unlock()
	if got.status != http.StatusOK || len(d.billed) != 1 {
		t.Errorf("its retry gets %d, and it is billed under %d ids", got.status, len(d.billed))
	}
}
