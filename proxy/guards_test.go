package proxy

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/base/ticket"
)

func TestAStrangersLargeBodyIsNotRead(t *testing.T) {
	r := newRig(t, "secret")
	const head = "POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer guess\r\n"
	for _, rest := range []string{
		"Content-Length: 1000000\r\n\r\n",
		"Content-Encoding: gzip\r\nContent-Length: 100\r\n\r\n",
		"Transfer-Encoding: chunked\r\n\r\n100000\r\n" + strings.Repeat(" ", smallBody+1),
	} {
		wantError(t, raw(t, r.proxy, head+rest), http.StatusUnauthorized, "invalid_api_key")
	}

	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = io.WriteString(zipper, ask(prompt)+strings.Repeat(" ", 2*smallBody))
	must(t, zipper.Close())
	if got := post(t, r.proxy, zipped.String(), "Authorization", "Bearer secret", "Content-Encoding", "gzip"); got.status != http.StatusOK {
		t.Errorf("with a key, got %s", got)
	}
}

func TestARequestThatHasNotArrivedHoldsNoPlace(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	close(release)
	server, proxy := start(t, scripted(t, endsAt(release)))
	server.places.Resize(1)
	conn, err := net.Dial("tcp", strings.TrimPrefix(proxy, "http://"))
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n")
	_, err = conn.Read(make([]byte, 1)) // The proxy now waits for the body.
	must(t, err)
	if got := post(t, proxy, streamed); got.status != http.StatusOK {
		t.Errorf("got %s", got)
	}
}

func TestOneKeyCannotHoldEveryPlace(t *testing.T) {
	t.Parallel()
	const places = 18
	release := make(chan struct{})
	defer close(release)
	server, proxy := start(t, scripted(t, endsAt(release)))
	server.places.Resize(places)
	open := func(key string) int {
		reply := begin(t, http.MethodPost, proxy+"/v1/completions", streamed, "Authorization", "Bearer "+key)
		t.Cleanup(func() { _ = reply.Body.Close() })
		return reply.StatusCode
	}
	for range places {
		open("greedy")
	}
	if greedy, modest := open("greedy"), open("modest"); greedy != http.StatusTooManyRequests || modest != http.StatusOK {
		t.Errorf("the greedy key gets %d, and the modest one %d", greedy, modest)
	}
}

func TestAnOnlyKeyMayHoldNearlyEveryPlace(t *testing.T) {
	requests, connections := limitsFor(20_000)
	if requests < 9000 || connections <= requests || requests+connections > 19_500 {
		t.Errorf("20,000 descriptors give %d requests and %d connections", requests, connections)
	}
	server, _ := start(t, "http://127.0.0.1:1")
	server.places.Resize(int64(requests))
	takeAll := func(key string) (taken int) {
		r := &http.Request{Header: http.Header{"Authorization": {"Bearer " + key}}}
		for _, err := server.admit(r); err == nil; _, err = server.admit(r) {
			taken++
		}
		return taken
	}
	if only, late := takeAll("only"), takeAll("late"); only < requests*98/100 || late < 100 {
		t.Errorf("of %d places, the only key got %d, and one that came after it %d", requests, only, late)
	}
}

func TestFindingAConversationKeepsNoTreeOfTheMessage(t *testing.T) {
	messages := []byte(`[{"role":"user","content":[` + strings.Repeat(`{"":0},`, 200_000) + `{}]}]`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	writeOpening(io.Discard, messages)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 10*uint64(len(messages)) {
		t.Errorf("%d bytes took %d", len(messages), took)
	}
}

func TestOneKeylessGatewayKeepsStrangersOut(t *testing.T) {
	r := newRig(t, "secret")
	keyless := serve(t, func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/pulse" {
			return
		}
		onward, _ := http.NewRequestWithContext(request.Context(), http.MethodGet, r.gateway+"/pulse", nil)
		if reply, err := http.DefaultClient.Do(onward); err == nil {
			defer reply.Body.Close()
			_, _ = io.Copy(&gate{w, request.Context(), t.Context()}, reply.Body)
		}
	})
	server, proxy := start(t, r.gateway, keyless)
	await(t, "both pulses", func() bool {
		stats := server.gateways.Stats()
		return stats[0].Ready && stats[1].Ready
	})
	for range 8 {
		reply := httptest.NewRecorder()
		server.serve(reply, httptest.NewRequest(http.MethodGet, "/v1/models", nil))
		if reply.Code == http.StatusOK {
			t.Fatalf("a stranger got %s", reply.Body)
		}
	}
	wantError(t, raw(t, proxy, "GET /./v1%2fx/../metrics HTTP/1.1\r\nHost: localhost\r\n\r\n"), http.StatusNotFound, "unknown_url")
}

func TestOneKeysLineToBeParsedHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, parsed := newParsing(), make(chan byte, 4)
		for _, key := range []byte{1, 1, 1, 2} {
			go func() {
				if _, err := turns.await(t.Context(), keyDigest{key}); err == nil {
					parsed <- key
				}
			}()
			synctest.Wait()
		}
		if first, second := <-parsed, <-parsed; first != 1 || second != 2 {
			t.Errorf("the turns went to keys %d and %d", first, second)
		}
	})
}

func TestEverySpellingOfAKeyHasOneShare(t *testing.T) {
	holder := func(text string) any { return holderOf(http.Header{"Authorization": {text}}) }
	for _, text := range []string{"bearer a", "Bearer   a", "BEARER \ta\u00a0"} {
		if holder(text) != holder("Bearer a") || holder(text) == holder("Bearer b") {
			t.Errorf("%q is another key", text)
		}
	}
}

func TestWhatAReplyWillKeepCountsAgainstItsKey(t *testing.T) {
	t.Parallel()
	for _, body := range []string{
		`{"model":"fake","messages":[],"logprobs":true,"top_logprobs":20,"max_tokens":100}`,
		`{"model":"fake","prompt":"Hi","logprobs":20,"max_tokens":100}`,
		`{"model":"fake","prompt":"Hi","seen_token_ids":[` + strings.Repeat("0,", 20_000) + `0]}`,
		`{"model":"fake","input":"Hi","instructions":"` + strings.Repeat("x", 50_000) + `"}`,
	} {
		release, arrived := make(chan struct{}), make(chan int, 1)
		server, proxy := start(t, scripted(t, func(w http.ResponseWriter, r *http.Request) {
			arrived <- http.StatusOK
			endsAt(release)(w, r)
		}))
		server.bodies.Resize(1 << 20)
		server.forecasts.Resize(1 << 20)
		var all sync.WaitGroup
		send := func(key, body string) int {
			refused := make(chan int, 1)
			all.Go(func() { refused <- post(t, proxy, body, "Authorization", "Bearer "+key).status })
			select {
			case status := <-arrived:
				return status
			case status := <-refused:
				return status
			}
		}
		for range 20 {
			send("greedy", body)
		}
		greedy, modest := send("greedy", body), send("modest", ask(prompt)+strings.Repeat(" ", 3*smallBody))
		if greedy != http.StatusTooManyRequests || modest != http.StatusOK {
			t.Errorf("%.60s: the greedy key gets %d, and the modest one %d", body, greedy, modest)
		}
		close(release)
		all.Wait()
	}
}

// losingBesideUploads returns a proxy whose first request is lost on its way to a gateway that has some slow uploads.
func losingBesideUploads(t *testing.T, uploads int) (proxy string) {
	t.Helper()
	d := newDirect(t, 0)
	for i := range uploads {
		upload, err := net.Dial("tcp", d.Addr().String())
		must(t, err)
		t.Cleanup(func() { _ = upload.Close() })
		go func() {
			_, err := fmt.Fprintf(upload, "POST /v1/completions HTTP/1.1\r\nHost: localhost\r\n%s: %d\r\nContent-Length: 9999\r\n\r\n", ticket.Header, i)
			for ; err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = fmt.Fprint(upload, " ")
			}
		}()
	}
	wire := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Addr().String()})
	var lost atomic.Bool
	losesFirst := func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !lost.Swap(true) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
			return
		}
		wire.ServeHTTP(w, r)
	}
	return proxyTo(t, serve(t, losesFirst), serve(t, losesFirst))
}

func TestAnotherClientsSlowUploadDoesNotPassForWorkOnALostRequest(t *testing.T) {
	proxy, began := losingBesideUploads(t, 1), time.Now()
	if got := post(t, proxy, ask(prompt)); got.status != http.StatusOK || time.Since(began) > bodyTimeout/2 {
		t.Errorf("after %v, got %s", time.Since(began), got)
	}
}

// With over 64 requests waiting, each line of the pulse lists only a part of them.
func TestACrowdOfSlowUploadsDoesNotPassForWorkOnALostRequest(t *testing.T) {
	proxy, began := losingBesideUploads(t, 65), time.Now()
	if got := post(t, proxy, ask(prompt)); got.status != http.StatusOK || time.Since(began) > bodyTimeout/2 {
		t.Errorf("after %v, got %s", time.Since(began), got)
	}
}
