package chronicle

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/transport"
)

var origin = time.Now()

func at(seconds float64) time.Time { return origin.Add(time.Duration(seconds * float64(time.Second))) }

func claim(name string, epoch uint64, draining bool) directory.Change {
	info := roster.Info{Role: roster.Stage, Host: "rack-1", Draining: draining}
	if strings.HasPrefix(name, roster.GatewayPrefix) {
		info.Role = roster.Gateway
	}
	return directory.Change{Record: directory.Record{Name: name, Epoch: directory.Epoch{Incarnation: 7, Number: epoch}, Meta: info.Encode()}}
}

func gone(name string) directory.Change {
	return directory.Change{Record: directory.Record{Name: name}, Gone: true}
}

// gateway is a recorder with a chronicle of its own, in a cluster with the stages a and b.
type gateway struct {
	*Recorder
	*Chronicle
	name string
}

func newGateway(index int) gateway {
	c := New()
	g := gateway{NewRecorder(c), c, roster.GatewayName(index)}
	g.sees(0, claim("a", 1, false), claim("b", 2, false), claim("gateway/0", 3, false), claim("gateway/1", 4, false))
	return g
}

func (g gateway) sees(seconds float64, changes ...directory.Change) {
	for _, tenant := range g.Apply(changes, at(seconds)) {
		g.Loss(tenant, 40, at(seconds))
	}
}

// Move is off a holder whose epoch is not known.
func (g gateway) Move(from, reason string, at time.Time) {
	g.Recorder.Move(baton.Move{From: baton.Placement{Name: from}, Reason: reason, At: at})
}

// second charges the second that ends at a time.
func (g gateway) second(end, longestWait float64, failed uint64) {
	g.Charge(g.name, Interval{From: at(end - 1), To: at(end), LongestWait: at(longestWait).Sub(origin), Failed: failed})
}

// recovers ends the wait of a stream that was moved, for a reason, at each time.
func (g gateway) recovers(wait float64, failed bool, moves map[float64]string) {
	recovery := baton.Recovery{Wait: at(wait).Sub(origin), Failed: failed}
	for seconds, reason := range moves {
		recovery.Moves = append(recovery.Moves, baton.Move{At: at(seconds), Reason: reason})
	}
	g.Recovery(recovery)
}

func (g gateway) hears(other gateway) { g.Merge(other.Since(0), origin) }

func (g gateway) expectIncidents(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for _, incident := range g.Incidents() {
		cost, _ := json.Marshal(incident.Cost)
		got = append(got, fmt.Sprintf("%s: %s %s", incident.Title, incident.Why, strings.ReplaceAll(string(cost), `"`, "")))
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s has the incidents\n%s\nwant\n%s", g.name, strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func (g gateway) expectMissing(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for _, tenant := range g.Missing() {
		got = append(got, tenant.Name)
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s misses %q, want %q", g.name, got, want)
	}
}

func TestOneCrashIsOneIncidentWithTheCostAtAllGateways(t *testing.T) {
	first, second := newGateway(0), newGateway(1)
	first.Move("a", "it exited", at(0.5))
	first.recovers(0.25, false, map[float64]string{0.5: "it exited"})
	first.second(1, 0.25, 0)
	second.Move("a/incoming", "it exited", at(0.6))
	for end := 1.0; end <= 11; end++ { // one of its streams stalls long after the move
		second.second(end, end-0.5, 0)
	}
	second.recovers(11, true, map[float64]string{0.6: "it exited"})
	second.second(12, 11, 1)
	for _, g := range []gateway{first, second} {
		g.sees(2.5, gone("a"))
		g.second(13, 0.01, 0)
		g.second(14, 0.5, 0)
	}
	first.hears(second)
	second.hears(first)
	for _, g := range []gateway{first, second} {
		g.expectIncidents(t, "Lost a on rack-1: it exited {moves:2,longestWait:11,failed:1}")
	}
}

func TestOverlappingIncidentsKeepTheirOwnCosts(t *testing.T) {
	g := newGateway(0)
	g.Move("a", "it exited", at(0))
	for end := 1.0; end <= 11; end++ {
		switch end {
		case 3:
			g.Move("b", "rebalancing", at(2.5))
			g.recovers(0.125, false, map[float64]string{2.5: "rebalancing"})
			g.Move("b", "rebalancing", at(2.75)) // of the stream that is stalled
		case 6:
			g.Move("b", "it stopped answering", at(5.5))
			g.recovers(0.25, false, map[float64]string{5.5: "it stopped answering"})
		case 8:
			g.Condition(Overload, "", at(8), at(8))
		case 10:
			g.Condition(Pause, "", at(9), at(10))
		}
		g.Charge(g.name, Interval{From: at(end - 1), To: at(end), LongestWait: at(end).Sub(origin), Refused: map[float64]uint64{8: 3}[end]})
	}
	g.recovers(11.5, true, map[float64]string{0: "it exited", 2.75: "rebalancing"})
	g.second(12, 11.5, 1)
	g.expectIncidents(t, "gateway/0 froze for 1.0 s:  {}", "gateway/0 had no room for some requests:  {refused:3}",
		"Failover from b on rack-1: it stopped answering {moves:1,longestWait:0.25}", "Rebalancing:  {moves:2,longestWait:0.125}",
		"Failover from a on rack-1: it exited {moves:1,longestWait:11.5,failed:1}")
}

func TestACrashIsNotPartOfAnEarlierHiccup(t *testing.T) {
	g := newGateway(0)
	g.Move("a", "it stopped answering", at(0))
	g.second(1, 0, 0)
	g.second(10, 0, 0)
	g.Returns(func() []string { return []string{"a", "b"} }, at(11))
	g.sees(30, gone("a"))
	g.second(31, 0, 0)
	g.expectIncidents(t, "Lost a on rack-1: its lease ended {}", "Failover from a on rack-1: it stopped answering {moves:1}")
}

func TestAFrozenStageThatIsMovedIsOneIncident(t *testing.T) {
	g := newGateway(0)
	g.Recorder.Move(baton.Move{From: baton.Placement{Name: "a", Epoch: 1}, Reason: "it stopped answering", At: at(0)})
	g.second(1, 0, 0)
	g.Returns(func() []string { return []string{"a/incoming", "b"} }, at(1))
	g.sees(2, gone("a"))
	g.second(3, 0, 0)
	g.expectIncidents(t, "Lost a on rack-1: it stopped answering {moves:1}")
}

func TestAStoppedPulseIsOneCrash(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	for _, name := range []string{"gateway/0", "gateway/1"} {
		g := newGateway(0)
		for _, streams := range []int{1000, 60} {
			if err := g.writePulse(filepath.Join(dir, g.clusterPrefix()+filepath.Base(name)+pulseSuffix), Subject{Name: name, Host: "rack-1"}, streams); err != nil {
				t.Fatal(err)
			}
		}
	}
	g := gateway{Chronicle: New(), name: "the restarted gateway"}
	g.Apply([]directory.Change{claim("gateway/0", 9, false), claim("gateway/1", 4, false)}, now)
	g.findStoppedPulses(dir, now)
	g.expectIncidents(t)
	g.findStoppedPulses(dir, now.Add(time.Minute))
	g.expectIncidents(t, "Lost gateway/0 on rack-1:  {cut:60}") // the other still has its lease

	observer := newGateway(0)
	observer.sees(now.Sub(origin).Seconds()+30, gone("gateway/1"))
	observer.second(now.Sub(origin).Seconds()+31, 0, 0)
	observer.findStoppedPulses(dir, now.Add(time.Minute))
	observer.expectIncidents(t, "Lost gateway/1 on rack-1:  {cut:40}")
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

func TestAGatewaysOwnFreezeBlamesOnlyStagesThatAreReallyLost(t *testing.T) {
	frozen, other := newGateway(0), newGateway(1)
	other.sees(2, gone("gateway/0"))
	other.second(3, 0, 0)
	other.expectIncidents(t, "Lost gateway/0 on rack-1:  {cut:40}")

	frozen.Move("a", "it stopped answering", at(4))
	frozen.Condition(Pause, "", at(0), at(4))
	frozen.Move("b", "it exited", at(4.1))
	frozen.sees(4.2, gone("b"))
	frozen.recovers(4.5, false, map[float64]string{4: "it stopped answering", 4.1: "it exited"})
	frozen.second(5, 4.5, 0)
	other.hears(frozen)
	other.expectIncidents(t, "Lost b on rack-1: it exited {moves:1,longestWait:4.5}", "gateway/0 froze for 4.0 s:  {moves:1,longestWait:4.5}")
}

func TestAGatewaysFreezeHidesNoFailoverThatAHealthyGatewayMadeToo(t *testing.T) {
	frozen, healthy := newGateway(0), newGateway(1)
	frozen.Condition(Pause, "", at(0), at(1))
	for _, g := range []gateway{frozen, healthy} {
		g.Move("a", "it stopped answering", at(1.5))
		g.second(2, 0, 0)
	}
	healthy.hears(frozen)
	healthy.expectIncidents(t, "Failover from a on rack-1: it stopped answering {moves:2}", "gateway/0 froze for 1.0 s:  {}")
}

func TestFailuresWithNoOtherCauseLeaveARow(t *testing.T) {
	g := newGateway(0)
	g.second(1, 0, 2)
	g.second(2, 0, 1)
	g.second(3, 0, 0)
	g.expectIncidents(t, "Requests failed or stalled at gateway/0:  {failed:3}")
}

func TestRebalancingGoesByItsLatestMoveAndBuriesNoFailure(t *testing.T) {
	g := newGateway(0)
	g.Move("a", "rebalancing", at(1))
	g.Move("b", "it exited", at(2))
	g.Move("a", "rebalancing", at(8))
	g.second(9, 0, 0)
	g.expectIncidents(t, "Rebalancing:  {moves:2}", "Failover from b on rack-1: it exited {moves:1}")
	for minute := 1.0; minute < 1000; minute++ {
		g.Move("a", "rebalancing", at(60*minute))
		g.second(60*minute+1, 0, 0)
	}
	if all := g.Incidents(); len(all) != maxPlanned+1 || all[maxPlanned].Kind != Failover {
		t.Errorf("%d incidents are left, and the oldest is %+v", len(all), all[len(all)-1])
	}
}

func TestAHostsDeathIsOneIncident(t *testing.T) {
	g := newGateway(0)
	for i := range 6000 {
		g.Move(roster.StageName("fake", i%200, 0), "it exited", at(float64(i)/10_000))
	}
	g.second(1, 0, 0)
	if all := g.Incidents(); len(all) != 1 || all[0].Cost.Moves != 6000 || len(all[0].Title) > 200 {
		t.Errorf("the incidents are %+v", all)
	}
}

func TestOnlyTheLatestFailuresAreKept(t *testing.T) {
	g := newGateway(0)
	for minute := range 2 * maxUnplanned {
		g.Move("a", "it exited", at(float64(60*minute)))
		g.second(float64(60*minute+1), 0, 0)
	}
	all := g.Incidents()
	if len(all) != maxUnplanned || all[0].Began != at(60*(2*maxUnplanned-1)).UnixMilli() {
		t.Errorf("%d incidents are left, and the newest is %+v", len(all), all[0])
	}
}

func TestOnlyWhatWentWithNoDrainIsMissing(t *testing.T) {
	g, other := newGateway(0), newGateway(1)
	g.sees(1, claim("a", 1, true), claim("c/incoming", 5, false), gone("a"), gone("b"), gone("c/incoming"), gone("gateway/1"))
	g.expectMissing(t, "b", "gateway/1")
	g.sees(2, claim("gateway/1", 6, false))
	g.expectMissing(t, "b")

	other.hears(g)
	other.expectMissing(t) // its own view of the directory still has b
	other.sees(1, gone("b"))
	other.Excuse([]string{"b", "gateway/0"})
	g.hears(other)
	other.hears(g)
	g.expectMissing(t)
	other.sees(2, gone("gateway/0"))
	other.expectMissing(t, "gateway/0")
}

func TestARestartKeepsThePastOfItsOwnClusterAlone(t *testing.T) {
	dir, before := t.TempDir(), newGateway(0)
	before.Move("a", "it exited", at(0))
	before.second(1, 0, 0)
	if err := before.save(dir, before.name); err != nil {
		t.Fatal(err)
	}
	torn := filepath.Join(dir, before.clusterPrefix()+"gateway-1.json")
	if err := os.WriteFile(torn, []byte(`{"events":[`), 0o600); err != nil {
		t.Fatal(err)
	}
	restart := func(view ...directory.Change) (gateway, error) {
		g := gateway{Chronicle: New(), name: "the restarted gateway"}
		g.Apply(view, origin)
		return g, g.load(dir, origin)
	}

	after, err := restart(claim("a", 1, false), claim("gateway/0", 9, false), claim("gateway/1", 4, false))
	if err == nil || !strings.Contains(err.Error(), torn) {
		t.Errorf("a torn file gives %v", err)
	}
	after.expectIncidents(t, "Failover from a on rack-1: it exited {moves:1}")
	after.expectMissing(t, "b")

	elsewhere := claim("gateway/0", 1, false)
	elsewhere.Epoch.Incarnation++
	stranger, _ := restart(elsewhere)
	stranger.expectIncidents(t)
	stranger.expectMissing(t)
}

func TestAFullChronicleFitsAFrameAndIsSentOnce(t *testing.T) {
	g := newGateway(0)
	for wave := range 40 {
		for i := range 500 {
			name := roster.StageName("a-model-with-a-long-name", wave*500+i, 0)
			g.sees(float64(10*wave), claim(name, 9, false), gone(name))
		}
		g.second(float64(10*wave+1), 0, 0)
	}
	all := g.Since(0)
	encoded, _ := json.Marshal(all)
	if len(all.Tenants) != maxDepartures || len(encoded) > transport.MaxFrame/2 {
		t.Errorf("%d departures take %d bytes", len(all.Tenants), len(encoded))
	}
	g.Merge(all, origin)
	if again := g.Since(all.Revision); len(again.Events)+len(again.Tenants) > 0 {
		t.Errorf("%d events and %d departures are sent again", len(again.Events), len(again.Tenants))
	}
}
