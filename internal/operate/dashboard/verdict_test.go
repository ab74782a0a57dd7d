package dashboard

import (
	"strings"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/breakdown"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/status"
)

func TestTheVerdictSaysHowBadItIsAndWhy(t *testing.T) {
	type conditions = map[string]*condition
	for want, spoil := range map[string]func(*state, conditions){
		"healthy: requests are accepted, and nothing is missing": func(_ *state, c conditions) { c["gateway/1"].Draining = true },
		"healthy: requests are accepted, and nothing is missing; a wait of 25 s for a token ended 40 s ago": func(s *state, c conditions) {
			c["gateway/1"].Seconds = []second{{At: s.Now - 40_000, Longest: 24.8}}
		},
		"slowed: requests are accepted and nothing is missing, but tokens are held up": func(s *state, _ conditions) {
			s.Time = &breakdown.Breakdown{Findings: []breakdown.Finding{{What: "Stage 0 is the bottleneck"}}}
		},
		"degraded: m/r1/s0 on b is unreachable for gateway/0 (why)": func(s *state, _ conditions) {
			s.addDoubts([]baton.HolderView{{Name: "m/r1/s0", State: "unreachable", Reason: "why"}, {Name: "m/r0/s0", Epoch: 9, State: "broken"}})
		},
		"degraded: gateway/1 is unreachable (no answer to gateway/0)": func(_ *state, c conditions) {
			c["gateway/1"] = nil
		},
		"degraded: gateway/1 is refusing every request (why)": func(_ *state, c conditions) {
			c["gateway/1"] = &condition{Trouble: chronicle.Outage, Reason: "why"}
		},
		"degraded: gateway/0 and gateway/1 are refusing requests for lack of room": func(_ *state, c conditions) {
			c["gateway/0"].Trouble, c["gateway/1"].Trouble = chronicle.Overload, chronicle.Overload
		},
		"degraded: a stream has waited 11 s for a token; 2 requests have just failed": func(s *state, c conditions) {
			c["gateway/1"].Seconds = []second{{At: s.Now - 60_000, Failed: 7}, {At: s.Now, Longest: 11, Failed: 2}}
		},
		"degraded: m/r1/s0 on b is broken (why); m/r0/s0 on a is the only holder of stage 0": func(s *state, _ conditions) {
			s.Cluster.Endpoints[1].State, s.Cluster.Endpoints[1].Reason = status.Broken, "why"
		},
		"degraded: m/r1/s0 on b is the only holder of stage 0": func(s *state, _ conditions) { s.Cluster.Endpoints[0].State = status.Draining },
		"degraded: a gateway's loss has just cut streams": func(s *state, _ conditions) {
			s.Incidents = []chronicle.Incident{{Ended: s.Now - 5000, Cost: chronicle.Cost{Cut: 60}}}
		},
		"degraded: the directory does not answer gateway/0; gateway/0 is cut off from the directory": func(s *state, c conditions) {
			s.Stale, c["gateway/0"].Trouble = true, chronicle.NoLease
		},
		"down: the directory does not answer gateway/0": func(s *state, c conditions) {
			s.Stale, c["gateway/0"].Trouble, c["gateway/1"].Trouble = true, chronicle.NoLease, chronicle.NoLease
		},
		"degraded: the directory cannot take writes (it is full)": func(s *state, _ conditions) { s.Cluster.DirectoryFault = "it is full" },
		"down: no replica serves stage 0; m/r0/s0 and m/r1/s0 on a and b are missing": func(s *state, _ conditions) {
			s.Cluster.Endpoints[0].State, s.Cluster.Endpoints[1].State = status.Gone, status.Gone
		},
		"down: gateway/0 and gateway/1 are refusing every request": func(_ *state, c conditions) {
			c["gateway/0"].Trouble, c["gateway/1"].Trouble = chronicle.Outage, chronicle.Outage
		},
	} {
		s := state{Now: 100_000, Gateway: "gateway/0", Cluster: status.Report{
			Gateways:  []status.Process{{Name: "gateway/0", State: status.Serving}, {Name: "gateway/1", State: status.Serving}},
			Endpoints: []status.Process{{Name: "m/r0/s0", Host: "a", State: status.Serving}, {Name: "m/r1/s0", Host: "b", State: status.Serving}},
		}}
		c := conditions{"gateway/0": {}, "gateway/1": {}}
		spoil(&s, c)
		s.addConditions(c)
		if v := judge(s, c); v.Level+": "+strings.Join(v.Reasons, "; ") != want {
			t.Errorf("got %q, want %q", v, want)
		}
	}
}

func TestTheMeanWaitWeighsGatewaysByTheirTokens(t *testing.T) {
	var s state
	s.addConditions(map[string]*condition{
		"busy": {Seconds: []second{{Tokens: 3, Waits: 3, Mean: 1, Longest: 2}}},
		"idle": {Seconds: []second{{Tokens: 1, Waits: 1, Mean: 5, Longest: 5}}},
	})
	if want := (second{Tokens: 4, Waits: 4, Mean: 2, Longest: 5}); len(s.Seconds) != 1 || s.Seconds[0] != want || s.TokensPerSecond != 4 {
		t.Errorf("got %+v at %d tokens a second", s.Seconds, s.TokensPerSecond)
	}
}
