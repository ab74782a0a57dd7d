package baton_test

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/usage"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/openai"
)

// serveMetered returns the URL of a server whose usage records are all in dir once stop has returned.
func serveMetered(t *testing.T, c *cluster, gateway *baton.Gateway, dir string) (url string, stop func()) {
	t.Helper()
	quiet := slog.New(slog.DiscardHandler)
	records, err := usage.Open(dir, quiet)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := openai.NewServer(openai.Config{Gateway: gateway, Tokenizer: c.model.(*fake.Model), Meter: records.Meter, Logger: quiet})
	go func() { _ = server.Serve(listener) }()
	return "http://" + listener.Addr().String(), func() {
		must(t, server.Shutdown(t.Context()))
		records.Close()
	}
}

func TestRelayedRequestIsBilledOnce(t *testing.T) {
	for name, event := range map[string]func(back *baton.Gateway){
		"in peace":              func(*baton.Gateway) {},
		"when its owner stops":  (*baton.Gateway).Close,
		"when its owner drains": (*baton.Gateway).Drain,
	} {
		t.Run(name, func(t *testing.T) {
			c, gateways, request := newCells(t)
			dirs, urls, stops := make([]string, len(gateways)), make([]string, len(gateways)), make([]func(), len(gateways))
			for i, gateway := range gateways {
				dirs[i] = t.TempDir()
				urls[i], stops[i] = serveMetered(t, c, gateway, dirs[i])
			}
			time.Sleep(300 * time.Millisecond) // for the news of its prefix
			body, err := json.Marshal(map[string]any{"model": "fake", "prompt": request.Prompt, "max_tokens": request.MaxTokens, "stream": true})
			must(t, err)
			reply, err := http.Post(urls[1]+"/v1/completions", "application/json", bytes.NewReader(body)) //nolint:noctx // the gateways end with the test
			must(t, err)
			defer reply.Body.Close()
			_, err = io.CopyN(io.Discard, reply.Body, 2000)
			if must(t, err); gateways[1].Stats().RelayedToState != 1 || gateways[0].Stats().Live != 1 {
				t.Fatalf("it does not run in the other cell: %+v", gateways[1].Stats())
			}
			event(gateways[0])
			_, err = io.Copy(io.Discard, reply.Body)
			must(t, err)
			for _, stop := range stops {
				stop()
			}

			report, err := usage.Sum(t.Context(), dirs)
			if must(t, err); len(report.Rows) != 1 || report.Unended != 0 {
				t.Fatalf("got %+v", report)
			}
			got := report.Rows[0]
			want := usage.Row{Day: got.Day, Key: "anonymous", Tier: "standard", Requests: 1, Completed: 1, PromptTokens: 330, CachedTokens: 256, OutputTokens: 300}
			if got != want {
				t.Errorf("got %+v, want %+v", got, want)
			}
		})
	}
}

func TestARelayedStreamKnowsWhatItsPromptCost(t *testing.T) {
	_, gateways, request := newCellsOf(t, fake.Config{Stages: 2, Work: 1, StateBytes: 32, ActivationBytes: 32, CallCost: 150 * time.Millisecond}, 12_000)
	request.Prompt = prompt(1, 22_000)
	time.Sleep(300 * time.Millisecond) // for the news of its prefix
	stream, err := gateways[1].Generate(t.Context(), request)
	must(t, err)
	eventually(t, 20*time.Second, "the other cell reports progress", func() bool { return baton.HasHeardOfPrefill(stream) })
	if stream.Close(); stream.ComputedTokens() == 0 {
		t.Error("it computed nothing")
	}
}
