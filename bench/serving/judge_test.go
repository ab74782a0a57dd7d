package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

const done = "data: [DONE]\n\n"

// events spells the tokens at these positions, one to an event.
func events(positions ...int) string {
	var text strings.Builder
	for _, p := range positions {
		fmt.Fprintf(&text, `data: {"choices":[{"text":" %05d"}]}`+"\n\n", p)
	}
	return text.String()
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		name, body       string
		checked, counted verdict // with and without the expected text
	}{
		{"whole", events(0, 1, 2) + done, whole, whole},
		{"two tokens in an event", events(0) + `data: {"choices":[{"text":" 00001 00002"}]}` + "\n\n" + done, whole, whole},
		{"empty", done, unserved, unserved},
		{"cut", events(0, 1), lost, lost},
		{"cut after the last token", events(0, 1, 2), lost, lost},
		{"ended early", events(0, 1) + done, lost, lost},
		{"ended with an error", events(0, 1, 2) + `data: {"error":{"code":500}}` + "\n\n" + done, lost, lost},
		{"one too many", events(0, 1, 2, 3) + done, wrong, wrong},
		{"repeated", events(0, 1, 1) + done, wrong, whole},
		{"skipped and then cut", events(0, 2), wrong, lost},
	} {
		s := stream{asked: 3}
		s.err = readEvents(strings.NewReader(c.body), func(text string) { s.text += text })
		if checked, counted := s.verdict(positions), s.verdict(nil); checked != c.checked || counted != c.counted {
			t.Errorf("%s: got verdicts %d and %d, want %d and %d", c.name, checked, counted, c.checked, c.counted)
		}
	}
}

func TestARefusalIsRetriedAndACutIsNot(t *testing.T) {
	const pause = 200 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/full") {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(w, events(0))
		w.(http.Flusher).Flush()
		time.Sleep(pause)
		fmt.Fprint(w, events(1))
	}))
	defer server.Close()

	l := newLoad(&cluster{}, 3)
	l.urls = []string{server.URL + "/full", server.URL}
	l.beginTiming()
	s := l.request("Hello", 3, 0)
	var got tally
	got.add(s, s.verdict(positions))
	if got.Lost != 1 || got.FirstWait < retryDelay || got.WorstWait < pause/4 {
		t.Errorf("got %+v, want one lost stream that waited for a retry and for the pause", got)
	}
}

func TestTableShowsTheWorstRun(t *testing.T) {
	got := table([]result{
		{Tally: tally{Lost: 7, WorstWait: time.Second}},
		{Tally: tally{Wrong: 1, WorstWait: 3 * time.Second}},
	})
	if want := "baton 2 0-7 0-1 0 1.00-3.00 0.00"; !strings.HasSuffix(strings.Join(strings.Fields(got), " "), want) {
		t.Errorf("got %s\nwant the row %q", got, want)
	}
}
