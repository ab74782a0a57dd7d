package breakdown

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/operate/timesheet"
	"fernhollow.example/baton/internal/roster"
)

const ms = time.Millisecond

// plain is how a process of a made-up fleet fares. Its shares are in percent.
type plain struct {
	call, queue  time.Duration
	positions    uint64
	model, baton int
	core, disk   int
	roundTripTo  func(status.Process) time.Duration
	losesFrom    func(status.Process) bool // may be nil
	tokens       int
}

// madeUp is replicas of four stages on six hosts in three zones, with three gateways.
func madeUp(replicas int) (report status.Report) {
	process := func(name string, host int) status.Process {
		return status.Process{
			Name: name, Address: name, State: status.Serving, ModelName: "m", Stages: 4, Host: fmt.Sprint("h", host%6), Zone: fmt.Sprint("z", host%3),
		}
	}
	for i := range 3 {
		report.Gateways = append(report.Gateways, process(roster.GatewayName(i), i))
	}
	for i := range 4 * replicas {
		p := process(roster.StageName("m", i/4, i%4), i/4+i%4)
		p.Replica, p.Stage = i/4, i%4
		report.Endpoints = append(report.Endpoints, p)
	}
	return report
}

func sheets(report status.Report, spoil func(status.Process, *plain)) func(status.Process) *timesheet.Sheet {
	nodes := report.Nodes()
	return func(p status.Process) *timesheet.Sheet {
		isGateway := func(p status.Process) bool { return strings.HasPrefix(p.Name, roster.GatewayPrefix) }
		v := plain{call: 10 * ms, positions: 1000, model: 30, baton: 5, tokens: 100, roundTripTo: func(status.Process) time.Duration { return ms / 5 }}
		if isGateway(p) {
			v.model, p.Stage = 0, -1
		}
		spoil(p, &v)
		part := func(percent int) time.Duration { return time.Duration(percent) * 100 * ms }
		sheet := &timesheet.Sheet{Span: part(100), Positions: v.positions, Spent: timesheet.Spent{
			part(v.model), part(v.baton), part(v.core), 0, part(v.disk), part(100 - v.model - v.baton - v.core - v.disk),
		}}
		if isGateway(p) {
			sheet.Phases[timesheet.Whole].Add(50*ms, v.tokens)
		} else {
			sheet.Phases[timesheet.Compute].Add(v.call, v.tokens)
			sheet.Phases[timesheet.Queue].Add(v.queue, v.tokens)
		}
		for i := range min(len(nodes), 32) {
			if peer := nodes[(i+p.Replica*7)%len(nodes)]; isGateway(peer) != isGateway(p) || !isGateway(p) && max(peer.Stage-p.Stage, p.Stage-peer.Stage) == 1 {
				sheet.Links = append(sheet.Links, timesheet.Link{Peer: peer.Name, RoundTrip: v.roundTripTo(peer), Lossy: v.losesFrom != nil && v.losesFrom(peer)})
			}
		}
		return sheet
	}
}

// where spoils the processes that pass a test.
func where(test func(status.Process) bool, spoil func(*plain)) func(status.Process, *plain) {
	return func(p status.Process, v *plain) {
		if test(p) {
			spoil(v)
		}
	}
}

func named(name string) func(status.Process) bool {
	return func(p status.Process) bool { return p.Name == name }
}

func inStage2(p status.Process) bool { return p.Stage == 2 }

// far makes links slow, as both of their ends see it.
func far(test func(a, b status.Process) bool) func(status.Process, *plain) {
	return func(p status.Process, v *plain) {
		v.roundTripTo = func(peer status.Process) time.Duration {
			if test(p, peer) || test(peer, p) {
				return 40 * ms
			}
			return ms / 5
		}
	}
}

func both(a, b func(status.Process, *plain)) func(status.Process, *plain) {
	return func(p status.Process, v *plain) { a(p, v); b(p, v) }
}

func TestTheCauseIsNamedAndNoSymptom(t *testing.T) {
	starve := func(v *plain) { v.core, v.call = 60, 40*ms }
	slow := func(v *plain) { v.call, v.model = 40*ms, 90 }
	type causes = []string
	for name, test := range map[string]struct {
		spoil func(status.Process, *plain)
		want  causes
	}{
		"nothing":        {func(status.Process, *plain) {}, nil},
		"a slow stage":   {where(inStage2, slow), causes{"Stage 2 is the bottleneck"}},
		"a short stage":  {where(inStage2, func(v *plain) { v.queue, v.model = 50*ms, 95 }), causes{"Stage 2 is the bottleneck"}},
		"a slow process": {where(named("m/r1/s2"), slow), causes{"m/r1/s2 on h3 is slower than the rest of stage 2"}},
		"a process with more work": {
			where(named("m/r1/s2"), func(v *plain) { slow(v); v.positions *= 4 }), nil,
		},
		"one hiccup": {where(named("m/r1/s2"), func(v *plain) { slow(v); v.tokens = 2 }), nil},
		"a starved gateway, which is late on all its links": {
			both(where(named("gateway/1"), starve), far(func(a, _ status.Process) bool { return a.Name == "gateway/1" })),
			causes{"gateway/1 on h1 is starved of CPU"},
		},
		"a full gateway":    {where(named("gateway/2"), func(v *plain) { v.baton = 90 }), causes{"gateway/2 on h2 is nearly full"}},
		"a starved machine": {where(func(p status.Process) bool { return p.Host == "h4" }, starve), causes{"4 stages on h4 are starved of CPU"}},
		"a slow disk":       {where(named("m/r0/s0"), func(v *plain) { v.disk = 50 }), causes{"m/r0/s0 on h0 is held up by the disk"}},
		"a machine's cable": {far(func(a, b status.Process) bool { return a.Host == "h2" && b.Host != "h2" }), causes{"The network of h2 is slow"}},
		"one path": {
			far(func(a, b status.Process) bool { return a.Host == "h2" && b.Host == "h4" }), causes{"The network link between h2 and h4 is slow"},
		},
		"a narrow cable, which few links show": {
			far(func(a, b status.Process) bool {
				return a.Host == "h2" && b.Host != "h2" && a.Stage == 0 || a.Name == "m/r1/s1" && b.Host == "h3"
			}),
			causes{"The network of h2 is slow"},
		},
		"a lossy cable, which one path shows": {
			both(far(func(a, b status.Process) bool { return a.Host == "h2" && b.Host == "h3" }), func(p status.Process, v *plain) {
				v.losesFrom = func(peer status.Process) bool { return peer.Host == "h2" && p.Host != "h2" }
			}),
			causes{"The network of h2 is slow"},
		},
		"two zones": {
			far(func(a, b status.Process) bool { return a.Zone == "z0" && b.Zone == "z1" }), causes{"The network between zones z0 and z1 is slow"},
		},
		"all zones": {far(func(a, b status.Process) bool { return a.Zone != b.Zone }), causes{"The network between zones is slow"}},
		"two faults": {
			both(where(inStage2, func(v *plain) { v.call = time.Second }), far(func(a, b status.Process) bool { return a.Host == "h2" && b.Host != "h2" })),
			causes{"Stage 2 is the bottleneck", "The network of h2 is slow"},
		},
		"an idle fleet on a busy machine": {func(_ status.Process, v *plain) { v.core, v.tokens = 60, 0 }, nil},
	} {
		report := madeUp(6)
		b := of(report, "m", sheets(report, test.spoil))
		var got causes
		for _, finding := range b.Findings {
			got = append(got, finding.What)
			if !strings.Contains(b.Text(false), "slowed: "+finding.What) {
				t.Errorf("%s: the text lacks %q", name, finding.What)
			}
		}
		blamesNetwork := slices.ContainsFunc(b.Findings, func(f Finding) bool { return f.Kind == "network" })
		if marks := slices.ContainsFunc(b.Links, func(p Path) bool { return p.Slow }); marks != blamesNetwork {
			t.Errorf("%s: the paths are %+v", name, b.Links)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestALargeFleetsStagesTakeTurnsAndDoubtedOnesDoNotWait(t *testing.T) {
	report, asked := madeUp(500), map[string]int{}
	report.Endpoints[7].Reason, report.Endpoints[8].State = "slow for gateway/0", status.Unreachable
	var s Survey
	const rounds = 16
	for round := range rounds {
		chosen := s.choose(report, StagesPerRound, time.Now().Add(time.Duration(round)*time.Second))
		if len(chosen) != StagesPerRound+len(report.Gateways) {
			t.Fatalf("round %d asks %d processes", round, len(chosen))
		}
		for _, p := range chosen {
			asked[p.Name]++
		}
	}
	if doubted := asked[report.Endpoints[7].Name]; len(asked) != len(report.Nodes())-1 || doubted != rounds {
		t.Errorf("%d processes were asked, and the doubted one %d times", len(asked), doubted)
	}
}

func BenchmarkBreakdownOf2000Stages(b *testing.B) {
	report, byName := madeUp(500), map[string]*timesheet.Sheet{}
	sheetOf := sheets(report, far(func(a, b status.Process) bool { return a.Host == "h2" && b.Host != "h2" }))
	for _, p := range report.Nodes() {
		byName[p.Name] = sheetOf(p)
	}
	for b.Loop() {
		of(report, "m", func(p status.Process) *timesheet.Sheet { return byName[p.Name] })
	}
}
