package connlimit

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
)

const (
	opening = "GET / HTTP/1.1\r\nHost: a\r\n"
	ask     = opening + "\r\n"
	lastAsk = opening + "Connection: close\r\n\r\n"
)

// guarded serves /read by reading the body, and any other path without.
func guarded(t *testing.T) rig {
	r := newRig(t, 64)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/read" {
			_, _ = io.Copy(io.Discard, r.Body)
			KeepAlive(w, r)
		}
	})}
	Guard(server)
	go func() { _ = server.Serve(r.listener) }()
	return r
}

// statuses sends each text once the last has had an answer, and returns the statuses up to the connection's end.
func (r rig) statuses(texts ...string) string {
	r.Helper()
	conn, got := r.dial(), ""
	for _, text := range texts {
		_, _ = io.WriteString(conn, text)
		answer := make([]byte, 1000)
		n, _ := conn.Read(answer)
		got += string(answer[:n])
	}
	rest, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		r.Error("the connection was left open")
	}
	var statuses []string
	for _, answer := range strings.Split(got+string(rest), "HTTP/1.1 ")[1:] {
		statuses = append(statuses, answer[:3])
	}
	return strings.Join(statuses, " ")
}

func TestWhatOneConnectionMayCost(t *testing.T) {
	r := guarded(t)
	lines := func(count int) string { return opening + strings.Repeat("a:\n", count) + "\r\n" }
	post := "POST /read HTTP/1.1\r\nHost: a\r\nContent-Length: 20000\r\n\r\n" + strings.Repeat(" \n", 10000)
	for name, test := range map[string]struct {
		texts []string
		want  string
	}{
		"one at a time":             {[]string{lines(190), post, lines(190), lastAsk}, "200 200 200 200"},
		"many headers":              {[]string{ask, lines(300), lastAsk}, "200 431"},
		"many after blank lines":    {[]string{"POST / HTTP/1.1\r\nHost: a\r\n\r\n", "\n\n" + lines(300), lastAsk}, "200 431"},
		"a long header":             {[]string{opening + "a: " + strings.Repeat("a", MaxHeadBytes) + "\r\n\r\n", lastAsk}, "431"},
		"many in a resume":          {[]string{opening + "Last-Event-ID: a\r\n" + strings.Repeat("a:\n", maxHeadLines+resumeLines) + "\r\n"}, "431"},
		"pipelined":                 {[]string{ask + ask + lastAsk}, "200"},
		"pipelined options":         {[]string{"OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n" + lastAsk}, "200"},
		"a body that is not wanted": {[]string{"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n"}, "200"},
	} {
		if got := r.statuses(test.texts...); got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

// Python's http.client reads no answer until it has sent the whole body.
func TestAClientCanFinishSendingABodyThatIsNotWanted(t *testing.T) {
	const size = 16 << 20
	conn := guarded(t).dial()
	if _, err := fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", size, make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	if answer, err := io.ReadAll(conn); !strings.HasPrefix(string(answer), "HTTP/1.1 200") {
		t.Errorf("got %q and %v", answer, err)
	}
}
