package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"fernhollow.example/baton/internal/operate/status"
)

// post returns the status of a request for a completion.
func post(t *testing.T, url, body string) int {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/completions", strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

// burst sends requests all at once, as a client that never retries would, and expects every one to complete.
func burst(t *testing.T, url string, count int) {
	t.Helper()
	burstOf(t, url, count, "")
}

func burstOf(t *testing.T, url string, count int, text string) {
	t.Helper()
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() {
			if code := post(t, url, fmt.Sprintf(`{"model": "fake", "prompt": "burst %d%s", "max_tokens": 10}`, i, text)); code != http.StatusOK {
				t.Errorf("request %d to %s got %d", i, url, code)
			}
		})
	}
	all.Wait()
}

func TestABurstWaitsForRoomAndIsServed(t *testing.T) {
	r := newRig(t, shape{replicas: 1, gatewayFlags: []string{"--max-generations=4", "--queue-time=1m"}})
	direct := r.cluster.URLs()[0]
	proxy := background(t, "proxy", "--http=127.0.0.1:0", "--log-level=debug", direct)
	proxy.awaitOutput("a gateway answers")
	burst(t, direct, 24)
	burst(t, regexp.MustCompile(`base_url=(\S+)/v1`).FindStringSubmatch(proxy.output())[1], 24)
	_, metrics := get(t, direct+"/metrics", "")
	if !regexp.MustCompile(`(?m)^baton_gateway_queued_total [1-9]`).MatchString(metrics) ||
		!strings.Contains(metrics, "\nbaton_gateway_refused_total{reason=\"overloaded\"} 0\n") {
		t.Errorf("want some requests queued, and none refused:\n%s", metrics)
	}
}

// Each prompt takes 0.4 s of sleep. So together they take longer than admission's usual limit and the default wait.
func TestASmallBurstOnASlowFleetIsServedByDefault(t *testing.T) {
	begin(t)
	f := newFleet(t)
	slow := []string{"--stages=1", "--work=1", "--state-bytes=32", "--call-cost=100ms"}
	f.node("stage", append(slow, "--stage=0")...)
	_, gateway := f.node("gateway", slices.Concat(slow, calm, []string{"--http=127.0.0.1:0"})...)
	awaitReady(t, gateway.URL)
	burstOf(t, gateway.URL, 16, strings.Repeat("x", 8000))
}

// The stages' costs are sleeps, so they are the same on any host. Twelve processes give the same counts if those are measured a quarter off.
func TestAPoolSpreadsOutByCost(t *testing.T) {
	begin(t)
	f := newFleet(t)
	uneven := []string{"--stages=4", "--work=1", "--call-cost=25ms", "--heavy-stage=2", "--heavy-factor=4", "--step-delay=0"}
	_, gateway := f.node("gateway", slices.Concat(uneven, calm, []string{"--http=127.0.0.1:0", "--queue-time=1m"})...)
	for range 12 {
		background(t, slices.Concat([]string{"stage"}, f.flags, uneven)...)
	}
	got := make([]int, 4)
	for _, p := range f.await("12 stages", func(r status.Report) bool { return len(r.Endpoints) == 12 }).Endpoints {
		got[p.Stage]++
	}
	if !slices.Equal(got, []int{2, 2, 6, 2}) {
		t.Fatalf("the stages have %v processes, want 2, 2, 6 and 2", got)
	}
	f.node("stage", append(uneven, "--stage=1")...)
	spare := strings.TrimSpace(succeeds(t, append([]string{"spare"}, f.flags...)...))
	if p := f.awaitState(spare, status.Serving); p.Stage != 1 {
		t.Errorf("the spare is %s, want one of the three of stage 1", spare)
	}

	awaitReady(t, gateway.URL)
	burst(t, gateway.URL, 4)
}

func TestEachStageHasItsOwnNeed(t *testing.T) {
	r := newRig(t, shape{replicas: 1, nodeFlags: []string{"--heavy-stage=2", "--heavy-factor=100"}, gatewayFlags: []string{"--queue-time=1m", calm[0]}})
	r.await("that stage 2 has by far the most load", func(report status.Report) bool {
		burst(t, r.cluster.URLs()[0], 2)
		n := report.Needs
		return len(n) == stages && n[2].Load > 4*max(n[0].Load, n[1].Load, n[3].Load) && n[2].Needed >= n[2].Load
	})
	if _, metrics := get(t, r.cluster.URLs()[0]+"/metrics", ""); strings.Count(metrics, "\nbaton_gateway_holders_needed{stage=") != stages {
		t.Errorf("want a need for each stage:\n%s", metrics)
	}
}

// A choice that ran before another was refused would be billed.
func TestChoicesAreAdmittedTogether(t *testing.T) {
	r := newRig(t, shape{replicas: 1, gatewayFlags: []string{"--max-generations=4", "--queue-time=0", calm[0]}})
	direct := r.cluster.URLs()[0]
	proxy := background(t, "proxy", "--http=127.0.0.1:0", "--log-level=debug", direct)
	proxy.awaitOutput("a gateway answers")
	running := open(t, newClient(t, []string{direct}, expectations{}), "takes one place", endless)
	defer running.Close()
	for _, url := range []string{direct, regexp.MustCompile(`base_url=(\S+)/v1`).FindStringSubmatch(proxy.output())[1]} {
		for _, stream := range []bool{false, true} {
			if code := post(t, url, fmt.Sprintf(`{"model": "fake", "prompt": "hi", "n": 4, "stream": %t}`, stream)); code != http.StatusTooManyRequests {
				t.Errorf("%s gave %d, want 429", url, code)
			}
		}
	}
	if _, metrics := get(t, direct+"/metrics", ""); !strings.Contains(metrics, "\nbaton_gateway_accepted_total 1\n") {
		t.Errorf("a choice of a refused request was accepted:\n%s", metrics)
	}
	if code := post(t, direct, `{"model": "fake", "prompt": "hi", "n": 3}`); code != http.StatusOK {
		t.Errorf("three choices got %d, want 200", code)
	}
}
