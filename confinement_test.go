package baton_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/openai"
	"fernhollow.example/baton/proxy"
)

type httpService interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

func serveOnLoopback(t *testing.T, server httpService) (url string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	return "http://" + listener.Addr().String()
}

// Each turn comes as a conversation of its own, so the proxy sends about half of them to the wrong cell at first.
func TestAProxysStreamsAreNotRelayedBetweenCells(t *testing.T) {
	t.Parallel()
	m, err := fake.New(fake.Config{Stages: 2, Work: 1, StateBytes: 64, ActivationBytes: 64, StepDelay: time.Millisecond})
	must(t, err)
	c, quiet := newClusterOf(t, m, 4), slog.New(slog.DiscardHandler)
	var gateways []*baton.Gateway
	var urls []string
	for range 4 {
		g := c.startGateway(baton.InCellsOf(2, baton.GatewayConfig{Permit: 2 * time.Second}))
		baton.AwaitEveryBid(g)
		gateways, urls = append(gateways, g), append(urls, serveOnLoopback(t, openai.NewServer(openai.Config{Gateway: g, Tokenizer: m, Logger: quiet})))
	}
	eventually(t, 30*time.Second, "two cells of two gateways serve", func() bool {
		sizes := map[string]int{}
		for _, g := range gateways {
			if name, borrows := g.Cell(); name != "" && !borrows && g.Ready() == nil {
				sizes[name]++
			}
		}
		return slices.Equal(slices.Collect(maps.Values(sizes)), []int{2, 2})
	})
	front, err := proxy.NewServer(proxy.Config{URLs: urls, Logger: quiet})
	must(t, err)
	url := serveOnLoopback(t, front)
	// ask calls during after the first token. Each two users in turn have the same prompt.
	ask := func(user, tokens int, during func()) {
		ids, err := json.Marshal(prompt(1+user/2, 300))
		must(t, err)
		body := fmt.Sprintf(`{"model":%q,"prompt":%s,"max_tokens":%d,"ignore_eos":true,"seed":1,"stream":true,"user":"%d"}`, m.Spec().Name, ids, tokens, user)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/completions", strings.NewReader(body))
		must(t, err)
		reply, err := http.DefaultClient.Do(request)
		must(t, err)
		defer reply.Body.Close()
		last, lines := "", 0
		for scanner := bufio.NewScanner(reply.Body); scanner.Scan(); {
			if strings.HasPrefix(scanner.Text(), "data: ") {
				if last, lines = scanner.Text(), lines+1; lines == 2 {
					during()
				}
			}
		}
		if last != "data: [DONE]" {
			t.Fatalf("the answer had the status %d, and ended with %q", reply.StatusCode, last)
		}
	}
	sum := func(figure func(baton.GatewayStats) int) (sum int) {
		for _, g := range gateways {
			sum += figure(g.Stats())
		}
		return sum
	}
	wantNoneRelayed := func() {
		if relayed := sum(func(s baton.GatewayStats) int { return s.Relayed }); relayed > 0 {
			t.Errorf("%d streams are relayed", relayed)
		}
	}
	sentToState := func() int { return sum(func(s baton.GatewayStats) int { return int(s.RelayedToState) }) }
	for user := 0; sentToState() == 0; user++ {
		if user == 100 {
			t.Fatal("no request was sent to the cell that had its prefix")
		}
		ask(user, 20, wantNoneRelayed)
		time.Sleep(50 * time.Millisecond) // for the news of its prefix
	}
}
