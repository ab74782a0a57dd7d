package e2e

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"fernhollow.example/baton/internal/operate/status"
)

// collect serves OTLP, and returns its URL and a function that gives the spans so far by name.
func collect(t *testing.T) (url string, spans func() map[string][]*otlp.Span) {
	t.Helper()
	var mu sync.Mutex
	var all collector.ExportTraceServiceRequest
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(body, &all); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, func() map[string][]*otlp.Span {
		mu.Lock()
		defer mu.Unlock()
		byName := map[string][]*otlp.Span{}
		for _, batch := range all.GetResourceSpans() {
			for _, span := range batch.GetScopeSpans()[0].GetSpans() {
				byName[span.GetName()] = append(byName[span.GetName()], span)
			}
		}
		return byName
	}
}

func TestAFreezeShowsInTheCallersTrace(t *testing.T) {
	const traceID, callerID = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"
	r := newRig(t, shape{})
	url, spans := collect(t)
	start := func(endpoint string) *daemon {
		line := []string{"--", "OTEL_EXPORTER_OTLP_ENDPOINT=" + endpoint, programPath, "gateway", "--http=127.0.0.1:0", "--permit=1s", "--history", t.TempDir()}
		cluster := []string{"--directory", r.cluster.Endpoints()[0], "--audit", filepath.Join(r.dir, "audit")}
		return backgroundProgram(t, "env", slices.Concat(line, modelFlags, cluster)...)
	}
	start("collector:4318").awaitOutput("is not a URL")
	gateway := start(url)
	gatewayURL := r.awaitState("gateway/1", status.Serving).URL
	awaitReady(t, gatewayURL)
	proxy := background(t, "proxy", "--http=127.0.0.1:0", "--log-level=debug", gatewayURL)
	proxy.awaitOutput("a gateway answers")
	ask := func(sampled string, during func()) {
		body := strings.NewReader(`{"model":"fake","prompt":"hello","max_tokens":200,"ignore_eos":true,"stream":true}`)
		base := regexp.MustCompile(`base_url=(\S+)`).FindStringSubmatch(proxy.output())[1]
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, base+"/completions", body)
		must(t, err)
		request.Header.Set("Traceparent", fmt.Sprintf("00-%s-%s-%s", traceID, callerID, sampled))
		reply, err := http.DefaultClient.Do(request)
		must(t, err)
		defer reply.Body.Close()
		for lines, tokens := bufio.NewScanner(reply.Body), 0; lines.Scan(); {
			if strings.HasPrefix(lines.Text(), "data:") {
				if tokens++; tokens == 5 {
					during()
				}
			}
		}
	}
	var frozen string
	ask("01", func() { frozen = r.busy(2).Name; r.pause(frozen) })
	ask("00", func() { gateway.signal(syscall.SIGTERM) })
	gateway.awaitExit(0)

	got := spans()
	if len(got["generate fake"]) != 1 || len(got["first token"]) != 1 || len(got["move"]) == 0 || len(got["wait"]) == 0 || len(got["wait"]) > 20 {
		t.Fatalf("the spans are %v", got)
	}
	root, move := got["generate fake"][0], got["move"][0]
	if hex.EncodeToString(root.GetTraceId()) != traceID || hex.EncodeToString(root.GetParentSpanId()) != callerID {
		t.Errorf("the request's span is not under its caller's: %v", root)
	}
	took := time.Duration(move.GetEndTimeUnixNano() - move.GetStartTimeUnixNano())
	if string(move.GetParentSpanId()) != string(root.GetSpanId()) || took < 500*time.Millisecond || !strings.Contains(move.String(), frozen) {
		t.Errorf("the move from %s took %v: %v", frozen, took, move)
	}
	if !strings.Contains(fmt.Sprint(got["wait"]), frozen) || strings.Contains(fmt.Sprint(got), "hello") {
		t.Errorf("no wait names %s, or a span has the prompt: %v", frozen, got)
	}
}
