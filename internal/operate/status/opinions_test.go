package status_test

import (
	"fmt"
	"slices"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

// gateway has a model of one stage. It says of fake/r0/s0 at epoch 5 that it is in a state, unless that is empty.
func gateway(index int, state string) directory.Entry {
	var opinions []roster.Opinion
	if state != "" {
		opinions = append(opinions, roster.Opinion{Epoch: 5, State: state, Reason: "why"})
	}
	return entry(roster.GatewayName(index), roster.Info{Role: roster.Gateway, Stages: 1, Opinions: roster.PackOpinions(opinions, 1)})
}

func TestAStagesStateFollowsTheGateways(t *testing.T) {
	other := func(info roster.Info) directory.Entry {
		info.Role = roster.Gateway
		return entry("gateway/9", info)
	}
	type gateways = []directory.Entry
	for name, c := range map[string]struct {
		gateways gateways
		epoch    uint64
		want     string
	}{
		"no gateway":              {nil, 5, "serving: "},
		"none can reach it":       {gateways{gateway(0, "unreachable"), gateway(1, "unreachable")}, 5, "unreachable: why"},
		"one cannot reach it":     {gateways{gateway(0, ""), gateway(1, "unreachable")}, 5, "serving: unreachable for gateway/1 (why)"},
		"another cell has no say": {gateways{gateway(0, "unreachable"), other(roster.Info{Scope: roster.Scope{Cell: 2}, Opinions: &roster.Opinions{}})}, 5, "unreachable: why"},
		"one has yet to try":      {gateways{gateway(0, "unreachable"), other(roster.Info{})}, 5, "unreachable: why"},
		"one found it broken":     {gateways{gateway(0, "broken"), gateway(1, "slow"), gateway(2, "")}, 5, "broken: why"},
		"it is slow":              {gateways{gateway(0, "slow")}, 5, "serving: slow for gateway/0 (why)"},
		"it is a successor":       {gateways{gateway(0, "broken")}, 6, "serving: "},
		"other settings":          {gateways{other(roster.Info{Model: "other"})}, 5, "ignored: no gateway has the same model settings"},
		"another protocol":        {gateways{other(roster.Info{Protocol: 7})}, 5, "ignored: no gateway speaks protocol 0"},
		"one has the same ones":   {gateways{gateway(0, ""), other(roster.Info{Model: "other"})}, 5, "serving: "},
	} {
		judged := stage(0, 0, 1)
		judged.Epoch.Number = c.epoch
		row := read(t, append(c.gateways, judged)...).Endpoints[0]
		if got := fmt.Sprintf("%s: %s", row.State, row.Reason); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestWarningsNameTheMachineAndALostLastStage(t *testing.T) {
	var entries listing
	var opinions []roster.Opinion
	for replica := range 500 {
		info := roster.Info{Role: roster.Stage, Replica: replica, Host: fmt.Sprint("rack-", replica/100)}
		entries = append(entries, entry(roster.StageName("fake", replica, 0), info))
		if replica/100 == 3 {
			opinions = append(opinions, roster.Opinion{Replica: replica, State: "unreachable", Reason: "it is silent"})
		}
	}
	entries = append(entries, entry("gateway/0", roster.Info{Role: roster.Gateway, Stages: 2, Opinions: roster.PackOpinions(opinions, 2)}))
	report := read(t, entries...)
	want := []string{"no replica serves stage 1, so requests are refused", "100 stages on rack-3 are unreachable (it is silent)"}
	if got := report.Warnings(); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if report.Endpoints[300].State != status.Unreachable || report.Endpoints[299].State != status.Serving {
		t.Errorf("the wrong stages are blamed: %+v", report.Endpoints[299:301])
	}
}
