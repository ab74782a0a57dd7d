package openai

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/internal/http/resume"
)

// starvable returns a server that reads no new request while it is starved, and a count of those that net/http has seen.
func starvable(t *testing.T) (f *front, starved *atomic.Bool, seen *atomic.Int32) {
	t.Helper()
	starved, seen = new(atomic.Bool), new(atomic.Int32)
	f = newCluster(t).start(1).front(withKeys("one", "two"), func(s *Server) {
		handler := s.http.Handler
		s.mayParse = func(*account) bool { return !starved.Load() }
		s.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			seen.Add(1)
			handler.ServeHTTP(w, r)
		})
	})
	return f, starved, seen
}

func TestARegularsRefusalNeedsNoServerAndLooksTheSame(t *testing.T) {
	t.Parallel()
	f, starved, seen := starvable(t)
	body := ask(`"max_tokens":1`)
	request := from("one\r\nX-Request-Id: mine", postHeader(len(body))+body)
	conn := f.dial("")
	exchange := func(request string) []any {
		_, _ = io.WriteString(conn, request)
		reply := f.answer(conn)
		text, _ := io.ReadAll(reply.Body)
		reply.Header.Del("Date")
		return []any{reply.StatusCode, reply.Header, string(text)}
	}
	starved.Store(true)
	usual := exchange(request)
	wantSame(t, usual[0], any(http.StatusTooManyRequests))
	for range 200 { // whose heads together are over the limits of one
		wantSame(t, exchange(request), usual)
	}
	// One can still come while net/http is finishing the first.
	wantSame(t, []any{seen.Load() < 20, f.Stats().Errors[http.StatusTooManyRequests], f.Stats().Keys[0].Refused}, []any{true, uint64(201), uint64(201)})

	starved.Store(false)
	wantSame(t, exchange(request)[0], any(http.StatusOK))
	starved.Store(true)
	wantSame(t, f.SetKeys([]Key{{Secret: "two"}}), nil)
	wantSame(t, exchange(request)[0], any(http.StatusUnauthorized))
}

func TestWhatAProxyHasRefusedCountsAtTheGateway(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	for _, count := range []string{"7", "-3", "many", "99999"} {
		wantSame(t, f.post(ask(`"max_tokens":1`), resume.RefusedHeader, count).StatusCode, http.StatusOK)
	}
	wantSame(t, f.Stats().Keys[0].Refused, uint64(7+resume.MaxRefused))
}

func TestOnlyAWholeNewRequestIsRefusedAtOnce(t *testing.T) {
	plain := postHeader(2) + "{}"
	with := func(line string) string { return strings.Replace(plain, "\r\n", "\r\n"+line+"\r\n", 1) }
	for request, want := range map[string]bool{
		plain: true, with("connection: Keep-Alive"): true,
		plain[:len(plain)-1]: false, plain + plain: false, "GET /pulse HTTP/1.1\r\n\r\n": false, strings.Replace(plain, "1.1", "1.0", 1): false,
		with("last-event-id: x"): false, with("Transfer-Encoding: chunked"): false, with("Content-Length: 2"): false, with("Expect: 100-continue"): false,
		with("Connection: close"): false, with("Origin: http://elsewhere"): false, with("A: b\nLast-Event-ID: x"): false, with(" folded: x"): false,
	} {
		if _, got := readPlainRequest([]byte(request)); got != want {
			t.Errorf("got %t for %q", got, request)
		}
	}
}
