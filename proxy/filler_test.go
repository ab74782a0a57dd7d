package proxy

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/http/resume"
)

// silentAfter returns the events of a plain stream up to its second filler. Its gateway sends some chunks and then nothing.
func silentAfter(t *testing.T, path, body, start string, before int, chunks ...string) (events []string) {
	t.Helper()
	server, err := NewServer(Config{Logger: quiet, URLs: []string{serve(t, func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.Method != http.MethodPost {
			http.NotFound(w, r)
			return
		}
		w.Header().Set(resume.StartHeader, start)
		for _, chunk := range chunks {
			fmt.Fprint(w, chunk, "\n\n")
		}
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})}})
	must(t, err)
	server.plainGap = 200 * time.Millisecond
	reply := begin(t, http.MethodPost, listen(t, server)+path, body)
	defer reply.Body.Close()
	for lines, block := bufio.NewScanner(reply.Body), ""; len(events) < before+2; {
		if !lines.Scan() {
			t.Fatalf("the stream failed after %q", events)
		}
		if block += lines.Text(); lines.Text() == "" {
			if !strings.HasPrefix(block, "data: ") && !strings.HasPrefix(block, "event: ") {
				t.Fatalf("clients may skip %q", block)
			}
			_, data, _ := strings.Cut(block, "data: ")
			events, block = append(events, data), ""
		}
	}
	return events
}

func TestAPlainStreamThatWaitsSendsEmptyChunksWithItsID(t *testing.T) {
	sample := begin(t, http.MethodPost, newRig(t).gateway+"/v1/completions", ask(prompt, `"stream":true,"resumable":true`))
	start := sample.Header.Get(resume.StartHeader)
	_, first, _ := strings.Cut(read(sample).body, "data: ")
	head, _, _ := strings.Cut(first, `"system_fingerprint"`)
	for _, event := range silentAfter(t, "/v1/completions", streamed, start, 0) {
		if want := head + `"choices":[{"index":0,"text":"","logprobs":null,"finish_reason":null}]}`; event != want {
			t.Errorf("got %s, want %s", event, want)
		}
	}
}

func TestAResponseThatWaitsSendsEventsThatChangeNothing(t *testing.T) {
	t.Parallel()
	const role = `data: {"id":"chatcmpl-1","choices":[{"delta":{"role":"assistant"},"token_ids":[],"finish_reason":null}]}`
	const token = "id: c\n" + `data: {"id":"chatcmpl-1","choices":[{"delta":{"content":"a"},"token_ids":[97],"finish_reason":null}]}`
	for want, test := range map[string]struct {
		chunks []string
		events int
	}{"response.in_progress": {[]string{role}, 2}, "response.output_text.delta": {[]string{role, token}, 5}} {
		var event struct {
			Type, Delta string
			Sequence    int `json:"sequence_number"`
		}
		for i, data := range silentAfter(t, "/v1/responses", `{"model":"fake","input":"Hi","stream":true}`, "", test.events, test.chunks...) {
			event.Delta = ""
			if must(t, json.Unmarshal([]byte(data), &event)); event.Sequence != i {
				t.Errorf("event %d is %s", i, data)
			}
		}
		if event.Type != want || event.Delta != "" {
			t.Errorf("the last event is %+v, want an empty %s", event, want)
		}
	}
}
