package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/operator"
	"fernhollow.example/baton/internal/operate/status"
)

// liveState is part of what the live page draws.
type liveState struct {
	Verdict struct {
		Level   string
		Reasons []string
	}
	Cluster   status.Report
	Missing   []string
	Incidents []chronicle.Incident
}

// lostStages returns the incidents that name a stage, oldest first.
func (s liveState) lostStages() []chronicle.Incident {
	lost := slices.DeleteFunc(slices.Clone(s.Incidents), func(i chronicle.Incident) bool { return i.Planned || !strings.Contains(i.Title, "fake/") })
	slices.Reverse(lost)
	return lost
}

// viewer reads the live page's data, with no browser.
type viewer struct {
	t          *testing.T
	url, token string
}

func viewedRig(t *testing.T, s shape) (*rig, viewer) {
	t.Helper()
	tokenFile := filepath.Join(t.TempDir(), "token")
	must(t, operator.EnsureToken(tokenFile))
	s.nodeFlags = append(s.nodeFlags, "--operator-token", tokenFile)
	r := newRig(t, s)
	return r, viewer{t, r.cluster.URLs()[0], strings.TrimSpace(readText(t, tokenFile))}
}

func (v viewer) await(what string, check func(liveState) bool) (state liveState) {
	v.t.Helper()
	eventually(v.t, func() error {
		_, body := get(v.t, v.url+"/live/state", v.token)
		state = liveState{}
		if err := json.Unmarshal([]byte(body), &state); err != nil {
			return err
		}
		if !check(state) {
			return fmt.Errorf("the page does not show %s: %+v %+v", what, state.Verdict, state.Incidents)
		}
		return nil
	})
	return state
}

// awaitLosses waits until the page has these losses of these stages, each once and by itself.
func (v viewer) awaitLosses(names ...string) (lost []chronicle.Incident) {
	v.t.Helper()
	v.await(fmt.Sprint("the loss of each of ", names), func(s liveState) bool {
		lost = slices.DeleteFunc(s.lostStages(), func(i chronicle.Incident) bool {
			return !slices.ContainsFunc(names, func(name string) bool { return strings.Contains(i.Title, name) })
		})
		return slices.EqualFunc(lost, names, func(i chronicle.Incident, name string) bool { return strings.HasPrefix(i.Title, "Lost "+name+" on ") })
	})
	return lost
}

func (v viewer) awaitMoves() {
	v.t.Helper()
	v.await("a move", func(s liveState) bool {
		return slices.ContainsFunc(s.lostStages(), func(i chronicle.Incident) bool { return i.Cost.Moves > 0 })
	})
}

func TestLivePageKeepsAKillApartFromAFreeze(t *testing.T) {
	r, page := viewedRig(t, shape{gatewayFlags: []string{"--permit=1s"}})
	open(t, newClient(t, r.cluster.URLs(), expectations{}), "two faults", endless)
	killed, frozen := r.busy(1).Name, r.busy(2).Name
	r.kill(killed)
	r.freeze(frozen)
	lost := page.awaitLosses(killed, frozen)
	if lost[0].Why != "it exited" || strings.Contains(lost[1].Why, "exited") {
		t.Errorf("the incidents are %+v", lost)
	}
}

func TestLivePageCountsEachCrashOfOneName(t *testing.T) {
	r, page := viewedRig(t, shape{gatewayFlags: calm, nodeFlags: []string{"--lease=1s"}})
	victim := stageName(0, 1)
	for range 3 {
		r.kill(victim)
		r.start(victim)
	}
	page.awaitLosses(victim, victim, victim)
}

func TestLivePageDatesTheLossOfALastHolderOnce(t *testing.T) {
	r, page := viewedRig(t, shape{replicas: 1, gatewayFlags: calm})
	open(t, newClient(t, r.cluster.URLs(), expectations{}), "wait for it", endless)
	victim := r.busy(1).Name
	r.kill(victim)
	first := page.awaitLosses(victim)[0]
	time.Sleep(3 * time.Second) // longer than anything that is joined by time alone
	r.start(victim)
	page.awaitMoves()
	if now := page.awaitLosses(victim)[0]; now.At != first.At {
		t.Errorf("the incident was %+v, and is %+v", first, now)
	}
}

func TestLivePageDatesACrashInAnOutageOfTheDirectory(t *testing.T) {
	r, page := viewedRig(t, shape{gateways: 2, gatewayFlags: calm})
	open(t, newClient(t, r.cluster.URLs()[:1], expectations{}), "wait for it", endless)
	victim := r.busy(1).Name
	var back time.Time
	r.outage(func() {
		r.kill("directory/0")
		wakeJuror := r.freeze("gateway/1") // so that the leases lapse
		page.await("the outage", func(s liveState) bool {
			return slices.ContainsFunc(s.Incidents, func(i chronicle.Incident) bool { return i.Kind == chronicle.NoLease })
		})
		wakeJuror()
		r.kill(victim)
		time.Sleep(4 * time.Second)
		back = time.Now()
		r.start("directory/0")
		page.awaitMoves()
	})
	if lost := page.awaitLosses(victim)[0]; lost.At >= back.UnixMilli() || lost.Cost.LongestWait >= 4 {
		t.Errorf("the directory was started at %d, and the incident is %+v", back.UnixMilli(), lost)
	}
}

func TestLivePageDoesNotSayThatAFrozenGatewayCutStreams(t *testing.T) {
	r, page := viewedRig(t, shape{gateways: 2, gatewayFlags: calm})
	open(t, newClient(t, r.cluster.URLs()[1:], expectations{}), "held up", endless)
	r.busyGateway()
	time.Sleep(2 * time.Second) // for the other gateway to read its load
	defer r.freeze("gateway/1")()
	state := page.await("the loss", func(s liveState) bool {
		return slices.ContainsFunc(s.Incidents, func(i chronicle.Incident) bool { return i.Kind == chronicle.GatewayLost })
	})
	if verdict := strings.Join(state.Verdict.Reasons, "; "); strings.Contains(verdict, "cut") || state.Incidents[0].Cost.Cut > 0 {
		t.Errorf("the verdict is %q, and the incidents %+v", verdict, state.Incidents)
	}
}

func TestLivePageMissesNoStageThatIsBackUnderAnotherName(t *testing.T) {
	r, page := viewedRig(t, shape{gatewayFlags: calm, nodeFlags: []string{"--lease=10s"}})
	victim := stageName(0, 1)
	time.Sleep(time.Second) // for the page to see it serve
	r.kill(victim)
	page.await("the exit", func(s liveState) bool { return s.Verdict.Level == "degraded" })
	r.awaitFile("live-*.json", "exitedAt")
	background(t, slices.Concat([]string{"stage", "--stage=1", "--directory", r.cluster.Endpoints()[0]}, modelFlags)...)
	page.awaitLosses(victim)
	page.await("that nothing is missing", func(s liveState) bool { return s.Verdict.Level == "healthy" })
}

func TestLivePageTellsADrainFromACrashThatNoGatewaySaw(t *testing.T) {
	r, page := viewedRig(t, shape{replicas: 3, gatewayFlags: calm})
	drained, crashed := stageName(2, 0), stageName(2, 1)
	r.awaitFile("live-*.json", drained)
	r.awaitFile("live-*.json", crashed)
	r.kill("gateway/0", crashed)
	r.run("drain", drained)
	r.start("gateway/0")
	state := page.await("the crash", func(s liveState) bool { return slices.Contains(s.Missing, crashed) })
	if len(state.Missing) > 1 {
		t.Errorf("%v are missing", state.Missing)
	}
}

func TestASecondUpMissesNothingOfTheFirst(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	first, _ := up(t, dir, "--replicas=3")
	(&rig{observer: observer{t: t}, dir: dir}).awaitFile("live-*.json", stageName(2, 0))
	first.signal(syscall.SIGINT)
	first.awaitExit(0)
	second, cluster := up(t, dir, "--replicas=2")
	cluster.run("move", stageName(0, 0))
	time.Sleep(3 * time.Second) // for any lease of the first to end
	url, token := livePage(second)
	if state := (viewer{t, url, token}).await("anything", func(liveState) bool { return true }); len(state.Missing)+len(state.lostStages()) > 0 {
		t.Errorf("%v are missing, and the incidents are %+v", state.Missing, state.Incidents)
	}
}

func TestLivePageShowsNoOutcomeOfAnEarlierPrompt(t *testing.T) {
	r, page := watchedRig(t, shape{gatewayFlags: calm})
	page.MustElement("#length").MustSelectAllText().MustInput("3")
	page.press("#send")
	page.await(`$("#outcome").innerText === "completed, 3 tokens"`)
	defer r.freeze("gateway/0")()
	page.press("#send")
	page.lookUp("17")
	page.await(`$("#send").innerText === "Stop" && $("#outcome").innerText === ""`)
	page.await(`$("#story").innerText === "the gateway does not answer"`)
	page.awaitVerdict(`Unknown: [^;]*$`) // there is no other gateway to link to
}
