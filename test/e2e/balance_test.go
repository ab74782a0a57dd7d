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

// burst sends requests all at once, as a client that never retries would, and expects every one to complete.
func burst(t *testing.T, url string, count int) {
	t.Helper()
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() {
			body := fmt.Sprintf(`{"model": "fake", "prompt": "burst %d", "max_tokens": 10}`, i)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/completions", strings.NewReader(body))
			request.Header.Set("Content-Type", "application/json")
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer reply.Body.Close()
			if reply.StatusCode != http.StatusOK {
				t.Errorf("request %d to %s got %s", i, url, reply.Status)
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

// The stages' costs are sleeps, so they are the same on any host.
func TestAPoolSpreadsOutByCost(t *testing.T) {
	begin(t)
	f := newFleet(t)
	uneven := []string{"--stages=4", "--work=1", "--call-cost=25ms", "--heavy-stage=2", "--heavy-factor=4", "--step-delay=0"}
	_, gateway := f.node("gateway", slices.Concat(uneven, calm, []string{"--queue-time=1m"})...)
	for i := range 14 {
		background(t, slices.Concat([]string{"stage", "--zone", fmt.Sprint("zone-", i%2)}, f.flags, uneven)...)
	}
	perStage := func(processes int) []int {
		counts := make([]int, 4)
		for _, p := range f.await(fmt.Sprint(processes, " stages"), func(r status.Report) bool { return len(r.Endpoints) == processes }).Endpoints {
			counts[p.Stage]++
		}
		return counts
	}
	if got := perStage(14); !slices.Equal(got, []int{2, 2, 8, 2}) {
		t.Fatalf("the stages have %v processes, want 2, 2, 8 and 2", got)
	}
	f.node("stage", append(uneven, "--stage=1", "--zone=zone-0")...)
	spare := strings.TrimSpace(succeeds(t, append([]string{"spare"}, f.flags...)...))
	if p := f.awaitState(spare, status.Serving); p.Stage != 1 || p.Zone != "zone-0" {
		t.Errorf("the spare is %s in %s, want one of the two that stage 1 has in zone-0", spare, p.Zone)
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
