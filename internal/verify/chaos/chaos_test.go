package chaos

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/load"
)

func TestDeckFitsTheCluster(t *testing.T) {
	lone := shape{replicas: 1, stages: 4, gateways: 1, directories: 1}
	if deck, err := newDeck(nil, lone); err != nil || len(deck) != 2 || deck[0].name != "move" || deck[1].name != "join" {
		t.Errorf("one replica got %d kinds and error %v, want move and join", len(deck), err)
	}
	for name, want := range map[string]string{"kill": "2 replicas", "directory-kill": "3 directory", "flood": "unknown fault"} {
		if _, err := newDeck([]string{name}, lone); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", name, err, want)
		}
	}
}

// The run counts any failed request as a broken promise, which is right only if this holds.
func TestEveryFaultLeavesAPeer(t *testing.T) {
	for _, k := range kinds {
		cluster := status.Report{Gateways: make([]status.Process, k.needs.gateways), Directories: make([]status.Process, k.needs.directories)}
		for replica := range max(k.needs.replicas, 1) {
			for stage := range max(k.needs.stages, 1) {
				cluster.Endpoints = append(cluster.Endpoints, status.Process{Name: "s", Replica: replica, Stage: stage})
			}
		}
		for seed := range uint64(20) {
			victims := k.pick(cluster, rand.New(rand.NewPCG(seed, 0)))
			left := status.Report{Endpoints: stagesWhere(cluster, func(p status.Process) bool { return !slices.Contains(victims, p) })}
			for stage := range depth(cluster) {
				if k.name != "move" && len(stagesWhere(left, func(p status.Process) bool { return p.Stage == stage })) == 0 {
					t.Fatalf("%s takes every holder of stage %d", k.name, stage)
				}
			}
		}
	}
}

func TestWaitsGoToTheFaultBeforeTheyWereDue(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	in := injector{faults: []*Fault{{Kind: "kill", began: at(10)}, {Kind: "move", began: at(15)}}}
	in.charge(at(9), 7*time.Millisecond)
	in.charge(at(11), 6*time.Second) // it ends after the move began
	in.charge(at(12), time.Second)
	in.charge(at(15).Add(-dueMargin/2), 40*time.Millisecond)
	if got := worstByKind(in.faults, in.quietWorst); got[noFault][0] != 7 || got["kill"][0] != 6000 || got["move"][0] != 40 {
		t.Errorf("got %v", got)
	}
}

func TestTrendsTellALeakFromWarmingUp(t *testing.T) {
	var h history
	for second := range 1000 {
		n := float64(second)
		h[0] = append(h[0], vitals{min(n, 200), 50 + 10*math.Sin(n), 100 + n/5})
	}
	for span, want := range map[time.Duration][]string{judgedAfter: {flat, flat, grew}, time.Minute: {flat, flat, filling}} {
		if got := h.trends(span); !slices.EqualFunc(got, want, func(t Trend, verdict string) bool { return t.Verdict == verdict }) {
			t.Errorf("over %v: got %v, want %v", span, got, want)
		}
	}
}

func TestEachProblemBreaksTheRun(t *testing.T) {
	for want, spoil := range map[string]func(*Report){
		"":                  func(*Report) {},
		"1 requests failed": func(r *Report) { r.Clients.Failed, r.Clients.Examples = 1, []string{"cut"} },
		"the checker found": func(r *Report) { r.Audit.Broken = map[audit.Promise]int{audit.StepOnce: 1} },
		"record has 0":      func(r *Report) { r.Audit.Tokens = 0 },
		"stage goroutines":  func(r *Report) { r.Trends = []Trend{{"stage", "goroutines", 10, 99, grew}} },
	} {
		r := Report{Clients: load.Report{Tokens: 5}, Audit: audit.Report{Figures: audit.Figures{Tokens: 5}}}
		spoil(&r)
		r.judge()
		if err := r.Err(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
