package chronicle

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

const silent = "it stopped answering"

func (g gateway) leaves(name string, epoch uint64, seconds float64) {
	g.Recorder.Move(baton.Move{From: baton.Placement{Name: name, Epoch: epoch}, Reason: exited, At: at(seconds)})
}

func (g gateway) finds(name string, epoch uint64, state, reason string, seconds float64) {
	g.Watch([]baton.HolderView{{Name: name, Epoch: epoch, State: "serving"}}, at(seconds-0.2))
	g.Watch([]baton.HolderView{{Name: name, Epoch: epoch, State: state, Reason: reason}}, at(seconds))
}

func TestTwoExitsASecondApartAreTwoIncidentsWithTheirOwnWaits(t *testing.T) {
	g := newGateway(0)
	for i, name := range []string{"a", "b"} {
		g.leaves(name, uint64(i+1), float64(i))
		g.finds(name, uint64(i+1), "gone", exited, float64(i)+0.1)
	}
	g.leaves("a", 1, 1.2)
	g.Recovery(baton.Recovery{Moves: []baton.Move{{From: baton.Placement{Name: "b"}, Reason: exited, At: at(1)}}, Wait: at(3).Sub(origin)})
	g.sees(2, gone("a"))
	g.sees(2.5, gone("b"))
	g.second(3, 0, 0)
	g.expectIncidents(t, "Lost b on rack-1: it exited {moves:1,longestWait:3}", "Lost a on rack-1: it exited {moves:2}")
}

func TestAHostsIdleStagesShareTheIncidentOfItsBusyOnes(t *testing.T) {
	g, other := newGateway(0), newGateway(1)
	g.leaves("a", 1, 0)
	other.leaves("b", 2, 0.01)
	g.finds("a", 1, "gone", exited, 0.1)
	g.finds("b", 2, "gone", exited, 0.3)
	g.sees(1.4, gone("a"))
	g.second(2, 0, 0)
	g.sees(2.1, gone("b"))
	g.second(3, 0, 0)
	other.second(3, 0, 0)
	g.hears(other)
	g.expectIncidents(t, "Lost a and b on rack-1: it exited {moves:2}")
}

func TestALateMoveOffAFrozenHolderKeepsTheFirstCause(t *testing.T) {
	g := newGateway(0)
	g.finds("a", 1, "unreachable", silent, 1)
	g.sees(2, gone("a"))
	g.second(3, 0, 0)
	g.leaves("a", 1, 29)
	g.second(30, 0, 0)
	g.expectIncidents(t, "Lost a on rack-1: it stopped answering {moves:1}")
}

func TestAGatewaysCrashIsOneIncidentHoweverLateItIsSeen(t *testing.T) {
	early, late := newGateway(1), newGateway(2)
	early.sees(0, gone("gateway/0"))
	early.sees(0.5, claim("gateway/0", 9, false))
	early.sees(1.5, gone("gateway/0"))
	early.second(2, 0, 0)
	late.sees(300, gone("gateway/0"))
	late.second(301, 0, 0)
	early.hears(late)
	early.expectIncidents(t, "Lost gateway/0 on rack-1:  {cut:40}", "Lost gateway/0 on rack-1:  {cut:40}")
}

func TestAStageThatComesBackUnderAnotherNameIsNotMissing(t *testing.T) {
	g, name := newGateway(0), func(replica int) string { return roster.StageName("m", replica, 0) }
	g.sees(0, claim(name(0), 10, false), claim(name(1), 11, false))
	g.sees(1, claim(name(2), 12, false)) // before any crash, so it stands in for nobody
	g.finds(name(0), 10, "gone", exited, 2)
	g.finds(name(1), 11, "gone", exited, 2)
	g.sees(3, claim(name(3), 13, false))
	g.sees(4, gone(name(0)), gone(name(1)))
	g.expectMissing(t, name(1))
}

func TestWhatCrashedWhileNoGatewayRanIsMissing(t *testing.T) {
	dir, before, observer := t.TempDir(), newGateway(0), newGateway(1)
	if err := before.save(dir, before.name); err != nil {
		t.Fatal(err)
	}
	restart := func() gateway {
		g := gateway{Chronicle: New()}
		g.sees(0, claim("a", 1, false), claim("gateway/0", 9, false), claim("gateway/1", 4, false))
		if err := g.load(dir, origin); err != nil {
			t.Fatal(err)
		}
		return g
	}
	g := restart()
	g.expectMissing(t, "b")
	observer.sees(1, gone("b"))
	g.hears(observer)
	g.expectMissing(t, "b")
	if err := ForgetProcesses(dir); err != nil {
		t.Fatal(err)
	}
	restart().expectMissing(t)
}

func TestAnExitOutlivesAGatewayThatDiesBeforeTheLeaseEnds(t *testing.T) {
	dir, before := t.TempDir(), newGateway(0)
	before.sees(0, claim("b", 2, true))
	before.finds("a", 1, "gone", exited, 1)
	before.finds("b", 2, "gone", exited, 1) // it has drained
	if err := before.save(dir, before.name); err != nil {
		t.Fatal(err)
	}
	g := gateway{Chronicle: New(), name: "the restarted gateway"}
	g.Apply([]directory.Change{claim("a", 8, false), claim("gateway/0", 9, false)}, origin)
	if err := g.load(dir, origin); err != nil {
		t.Fatal(err)
	}
	g.expectIncidents(t, "Lost a on rack-1: it exited {}")
}

func TestAStageThatDrainedAfterTheLastSaveIsNotMissing(t *testing.T) {
	dir, before := t.TempDir(), newGateway(0)
	if err := before.save(dir, before.name); err != nil {
		t.Fatal(err)
	}
	restart := func(drained uint64) gateway {
		g := gateway{Chronicle: New()}
		g.sees(0, claim("a", 1, false), claim("gateway/0", 9, false), claim("gateway/1", 4, false))
		g.RecallDrains(map[string]directory.Epoch{"b": claim("b", drained, true).Epoch})
		if err := g.load(dir, origin); err != nil {
			t.Fatal(err)
		}
		return g
	}
	restart(2).expectMissing(t)
	restart(1).expectMissing(t, "b") // only an earlier holder of the name drained
}

func TestAProcessThatIsBackUnderAnotherNameIsNotMissing(t *testing.T) {
	listening := func(name string, epoch uint64, url string) directory.Change {
		change := claim(name, epoch, false)
		change.Meta = roster.Info{Role: roster.Gateway, Host: "rack-1", URL: url}.Encode()
		return change
	}
	g := newGateway(0)
	g.sees(1, listening("gateway/2", 5, "http://a"), listening("gateway/3", 6, "http://b"), claim("m/r1/s0", 7, false))
	g.sees(2, listening("gateway/4", 8, "http://a"))
	g.sees(3, gone("gateway/2"), gone("gateway/3"), gone("m/r1/s0"))
	g.expectMissing(t, "gateway/3", "m/r1/s0")
	g.sees(60, claim("m/r0/s1", 9, false))
	g.expectMissing(t, "gateway/3", "m/r1/s0")
	g.sees(61, listening("gateway/5", 10, "http://b"), claim("m/r0/s0", 11, false))
	g.expectMissing(t)
}

func TestASecondRebuildBlamesNoHealthyStage(t *testing.T) {
	g := newGateway(0)
	g.leaves("a", 1, 0)
	g.Move("b", "a peer rebuilt it sooner", at(0.4))
	g.second(1, 0, 0)
	g.expectIncidents(t, "Rebalancing:  {moves:1}", "Failover from a on rack-1: it exited {moves:1}")
}

func TestTheLossOfAnIdleStageHasACause(t *testing.T) {
	g := newGateway(0)
	g.finds("a", 1, "gone", exited, 0)
	g.sees(2, gone("a"))
	g.sees(9, gone("b"))
	g.second(10, 0, 0)
	g.expectIncidents(t, "Lost b on rack-1: its lease ended {}", "Lost a on rack-1: it exited {}")
}

func TestAMembersAbsenceIsOneIncident(t *testing.T) {
	g := newGateway(0)
	g.MemberDown("directory/1", "it does not answer", at(0), at(3))
	g.MemberDown("directory/1", "it is catching up", at(3), at(6))
	g.second(7, 0, 0)
	g.expectIncidents(t, "The directory ran without directory/1: it does not answer {}")
}

func TestAPulseDatesACrashThatTheDirectoryTellsOfLate(t *testing.T) {
	dir, g := t.TempDir(), newGateway(0)
	path := filepath.Join(dir, g.clusterPrefix()+"crashed"+pulseSuffix)
	if err := errors.Join(g.writePulse(path, Subject{Name: "gateway/1", Host: "rack-1"}, 60), os.Chtimes(path, at(1), at(1))); err != nil {
		t.Fatal(err)
	}
	if !g.findStoppedPulses(dir, at(25)) {
		t.Error("the search ends before the lease has")
	}
	g.sees(27, gone("gateway/1"))
	g.second(28, 0, 0)
	if g.findStoppedPulses(dir, at(28)) {
		t.Error("the search goes on")
	}
	if got := g.Incidents(); len(got) != 1 || got[0].At > at(2).UnixMilli() {
		t.Errorf("it crashed at %d, and the incidents are %+v", at(1).UnixMilli(), got)
	}
}

func TestCrashesInAnOutageAreListedAtOnceAndOnlyOnce(t *testing.T) {
	g := newGateway(0)
	g.finds("a", 1, "gone", exited, 1)
	g.finds("b", 2, "gone", "it was draining", 1)
	g.SetNoDirectory(true) // which takes a moment to be sure of
	g.Watch([]baton.HolderView{{Name: "a", Epoch: 1, State: "gone", Reason: exited}, {Name: "b", Epoch: 2, State: "gone"}}, at(2))
	g.second(3, 0, 0)
	g.expectIncidents(t, "Lost a on rack-1: it exited {}")

	g.Watch([]baton.HolderView{{Name: "a/guest-1", State: "serving"}}, at(4))
	g.Watch([]baton.HolderView{{Name: "a/guest-1", Host: "rack-1", State: "gone", Reason: exited}}, at(20))
	for end := 21.0; end < 200; end += 10 {
		g.second(end, 0, 0)
	}
	g.sees(200, gone("a"))
	g.second(201, 0, 0)
	g.expectIncidents(t, "Lost a on rack-1: it exited {}", "Lost a on rack-1: it exited {}")
	if incidents := g.Incidents(); incidents[1].Began != at(1).UnixMilli() {
		t.Errorf("the first crash is dated %d ms late", incidents[1].Began-at(1).UnixMilli())
	}
}

func TestACordonIsNotFiledAsADrain(t *testing.T) {
	g := newGateway(0)
	g.Move("a", "it was cordoned", at(0))
	g.Move("b", "it was draining", at(0.1))
	g.second(1, 0, 0)
	g.expectIncidents(t, "Drain of b on rack-1:  {moves:1}", "Cordon of a on rack-1:  {moves:1}")
}
