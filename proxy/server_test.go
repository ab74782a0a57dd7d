package proxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

const (
	roleEvent  = `data: {"id":"cmpl-1","choices":[{"text":"","token_ids":[],"finish_reason":null}]}` + "\n\n"
	tokenEvent = "id: c\n" + `data: {"id":"cmpl-1","choices":[{"text":"a","token_ids":[1],"finish_reason":null}]}` + "\n\n"
	// plainEvents is those two, as a stock client gets them.
	plainEvents = `data: {"id":"cmpl-1","choices":[{"text":"","finish_reason":null}]}` + "\n\n" +
		`data: {"id":"cmpl-1","choices":[{"text":"a","finish_reason":null}]}` + "\n\n"
)

var streamed = ask(prompt, `"stream":true`)

// scripted is a gateway with no pulse. It answers a new request with a token, and goes on with then.
func scripted(t *testing.T, then http.HandlerFunc) string {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		switch {
		case r.URL.Path == "/ready":
		case r.Method != http.MethodPost:
			http.NotFound(w, r)
		case r.Header.Get("Last-Event-ID") != "":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			fmt.Fprint(w, roleEvent, ": keep-alive\n", tokenEvent)
			_ = http.NewResponseController(w).Flush()
			then(w, r)
		}
	})
}

func endsAt(release <-chan struct{}) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-release:
			fmt.Fprint(w, "data: [DONE]\n\n")
		case <-r.Context().Done():
		}
	}
}

func wantFailedStream(t *testing.T, got answer, code string) {
	t.Helper()
	ending, ok := strings.CutPrefix(got.body, plainEvents+`data: {"error":`)
	if !ok || !strings.HasSuffix(ending, `"code":"`+code+"\"}}\n\n") || !got.cut {
		t.Errorf("got %s\nwant a token, the error %s and a cut", got, code)
	}
}

func TestFailuresPassThrough(t *testing.T) {
	for code, status := range map[string]int{"stalled": 500, "poisonous_request": 422, "request_too_large_for_stage": 400} {
		failure := `{"error":{"message":"m","code":"` + code + `"}}`
		_, proxy := start(t, scripted(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "data: ", failure, "\n\n") }))
		wantFailedStream(t, post(t, proxy, streamed), code)
		got := post(t, proxy, ask(prompt))
		if got.status != status || got.body != failure+"\n" || (got.header.Get("X-Should-Retry") == "false") != (status == 422) {
			t.Errorf("%s, unstreamed: got %s", code, got)
		}
	}
}

func TestAStreamThatNoGatewayResumesFails(t *testing.T) {
	t.Parallel()
	_, proxy := startWith(t, Config{URLs: []string{scripted(t, func(http.ResponseWriter, *http.Request) {})}, Patience: time.Second})
	wantFailedStream(t, post(t, proxy, streamed), "gateway_lost")
	wantError(t, post(t, proxy, ask(prompt)), http.StatusBadGateway, "gateway_lost")
}

func TestOnlyAResumableStreamHasComments(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	_, proxy := start(t, scripted(t, endsAt(release)))
	plain := begin(t, http.MethodPost, proxy+"/v1/completions", streamed) //nolint:bodyclose // read does
	resumable := begin(t, http.MethodPost, proxy+"/v1/completions", ask(prompt, `"stream":true,"resumable":true,"return_token_ids":true`))
	defer resumable.Body.Close()
	wantNext(t, resumable.Body, roleEvent+tokenEvent+": keep-alive\n") // though the gateway is silent
	close(release)
	if got := read(plain); got.body != plainEvents+"data: [DONE]\n\n" {
		t.Errorf("a plain stream is %q", got.body)
	}
}

func wantNext(t *testing.T, body io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(body, got); err != nil || string(got) != want {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestTokensComeAtOnceAndHangingUpCancels(t *testing.T) {
	cancelled := make(chan struct{})
	_, proxy := start(t, scripted(t, func(_ http.ResponseWriter, r *http.Request) {
		<-r.Context().Done()
		close(cancelled)
	}))
	reply := begin(t, http.MethodPost, proxy+"/v1/completions", streamed)
	wantNext(t, reply.Body, plainEvents)
	must(t, reply.Body.Close())
	<-cancelled
}

func wantProbes(t *testing.T, proxy string, want string) {
	t.Helper()
	var got []int
	for _, path := range []string{"/health", "/livez", "/readyz", "/ready"} {
		got = append(got, do(t, http.MethodGet, proxy+path, "").status)
	}
	if fmt.Sprint(got) != want {
		t.Errorf("/health, /livez, /readyz and /ready gave %v, want %s", got, want)
	}
}

func TestRefusalsPassThrough(t *testing.T) {
	const refusal = `{"error":{"message":"full","code":"overloaded"}}`
	_, proxy := start(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "7")
		w.WriteHeader(http.StatusTooManyRequests)
		fmt.Fprint(w, refusal)
	}))
	if got := post(t, proxy, streamed); got.status != 429 || got.body != refusal || got.header.Get("Retry-After") != "7" {
		t.Errorf("got %s", got)
	}
	wantProbes(t, proxy, "[200 200 200 429]")
}

func TestWithNoGatewayRequestsAreRefused(t *testing.T) {
	_, proxy := start(t, serve(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	got := post(t, proxy, streamed, "X-Request-Id", "mine")
	wantError(t, got, http.StatusServiceUnavailable, "no_gateway")
	if id := got.header.Get("X-Request-Id"); id != "mine" {
		t.Errorf("the refusal has the request id %q", id)
	}
	wantProbes(t, proxy, "[200 200 200 503]")
}

func TestADrainFinishesWhatRunsAndFreesThePort(t *testing.T) {
	release := make(chan struct{})
	server, proxy := start(t, scripted(t, endsAt(release)))
	running := begin(t, http.MethodPost, proxy+"/v1/completions", streamed) //nolint:bodyclose // read does
	drained := make(chan error)
	go func() { drained <- server.Shutdown(t.Context()) }()
	await(t, "the port", func() bool {
		successor, err := net.Listen("tcp", strings.TrimPrefix(proxy, "http://"))
		return err == nil && successor.Close() == nil
	})
	if server.Ready() == nil {
		t.Error("a proxy that drains is ready")
	}
	alreadyRead := serve(t, server.serve) // as for requests that came just as the port closed
	wantProbes(t, alreadyRead, "[200 200 503 503]")
	wantError(t, post(t, alreadyRead, streamed), http.StatusServiceUnavailable, "draining")
	close(release)
	if got := read(running); got.body != plainEvents+"data: [DONE]\n\n" || got.cut {
		t.Errorf("got %s", got)
	}
	must(t, <-drained)
}

func TestADrainThatTimesOutFailsWhatIsLeft(t *testing.T) {
	server, proxy := start(t, scripted(t, endsAt(nil)))
	running := begin(t, http.MethodPost, proxy+"/v1/completions", streamed)
	body := bufio.NewReader(running.Body)
	_, err := body.Peek(len(plainEvents))
	must(t, err)
	over, cancel := context.WithCancel(t.Context())
	cancel()
	if err := server.Shutdown(over); !errors.Is(err, context.Canceled) {
		t.Errorf("Shutdown gave %v", err)
	}
	running.Body = io.NopCloser(body)
	wantFailedStream(t, read(running), "gateway_stopped")
}

func TestLimits(t *testing.T) {
	release := make(chan struct{})
	server, err := NewServer(Config{URLs: []string{scripted(t, endsAt(release))}, Logger: quiet})
	must(t, err)
	server.places.Resize(2)
	server.bodies.Resize(smallBody)
	proxy := listen(t, server)
	large := ask(prompt, `"stream":true`, `"user":"`+strings.Repeat("x", smallBody*3/2)+`"`)

	first := begin(t, http.MethodPost, proxy+"/v1/completions", large) //nolint:bodyclose // read does
	wantError(t, post(t, proxy, large), http.StatusTooManyRequests, "overloaded")
	second := begin(t, http.MethodPost, proxy+"/v1/completions", streamed) //nolint:bodyclose // read does
	wantError(t, post(t, proxy, streamed), http.StatusTooManyRequests, "overloaded")
	wantProbes(t, proxy, "[200 200 200 200]")
	close(release)
	wantSame(t, "the two that ran", read(first), read(second))
	if got := post(t, proxy, large); got.status != http.StatusOK {
		t.Errorf("the limits were not given back: %s", got)
	}

	const head = "POST /v1/completions HTTP/1.%d\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
	wantError(t, raw(t, proxy, fmt.Sprintf(head, 1, maxBodyBytes+1, "")), http.StatusRequestEntityTooLarge, "request_too_large")
	wantError(t, raw(t, proxy, fmt.Sprintf(head, 0, len(streamed), streamed)), http.StatusUpgradeRequired, errOldHTTP.Code)
	wantError(t, do(t, http.MethodGet, proxy+"/v1/../metrics", ""), http.StatusNotFound, "unknown_url")
}

func TestIdleConnectionsMakeRoomAndARunningStreamKeepsItsOwn(t *testing.T) {
	t.Parallel()
	const limit = 8
	release := make(chan struct{})
	server, proxy := start(t, scripted(t, endsAt(release)))
	server.connections.SetLimit(limit)
	running := begin(t, http.MethodPost, proxy+"/v1/completions", streamed) //nolint:bodyclose // read does
	const probe = "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for _, request := range []string{probe, ""} {
		for range 2 * limit {
			conn, err := net.Dial("tcp", strings.TrimPrefix(proxy, "http://"))
			must(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			fmt.Fprint(conn, request)
		}
		got := raw(t, proxy, probe)
		if open, _ := server.connections.Count(); got.status != http.StatusOK || open > limit {
			t.Errorf("with %d connections open, /livez gets %s", open, got)
		}
	}
	close(release)
	if got := read(running); got.cut {
		t.Errorf("got %s", got)
	}
}

func raw(t *testing.T, url, request string) answer {
	t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, request)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	return read(reply)
}

func TestAProxyThatIsItsOwnGatewaySaysSo(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	proxy := "http://" + listener.Addr().String()
	server, err := NewServer(Config{URLs: []string{proxy}, Logger: quiet})
	must(t, err)
	go func() { _ = server.Serve(listener) }()
	wantError(t, post(t, proxy, streamed), http.StatusLoopDetected, "proxy_loop")
	wantError(t, do(t, http.MethodGet, proxy+"/ready", ""), http.StatusLoopDetected, "proxy_loop")
	must(t, server.Shutdown(t.Context()))
}

func TestStrangersAreServedOnlyByAClusterWithKeys(t *testing.T) {
	for _, keys := range [][]string{nil, {"secret"}} {
		t.Run(fmt.Sprint(keys), func(t *testing.T) {
			r := newRig(t, keys...)
			for name, change := range map[string]func(*http.Request){
				"another machine": func(r *http.Request) { r.RemoteAddr = "192.0.2.1:1234" },
				"another name":    func(r *http.Request) { r.Host = "pages.example" },
				"a web page":      func(r *http.Request) { r.Header.Set("Origin", "https://pages.example") },
			} {
				request := httptest.NewRequest(http.MethodPost, "http://localhost/v1/completions", strings.NewReader(ask(prompt)))
				request.RemoteAddr = "127.0.0.1:1234"
				request.Header.Set("Authorization", "Bearer secret")
				change(request)
				reply := httptest.NewRecorder()
				r.server.serve(reply, request)
				if want := []int{http.StatusForbidden, http.StatusOK}[len(keys)]; reply.Code != want {
					t.Errorf("%s: got HTTP %d %s, want %d", name, reply.Code, reply.Body, want)
				}
			}
		})
	}
}
