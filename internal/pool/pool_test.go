package pool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/roster"
)

var (
	version = roster.Info{Role: roster.Stage, Model: "v1", ModelName: "m", Stages: 4}
	costs   = []time.Duration{1000, 1000, 4000, 1000}
	quiet   = slog.New(slog.DiscardHandler)
)

// throughput is that of the slowest stage, as a multiple of one cheap process's.
func throughput(counts []int) float64 {
	least := math.Inf(1)
	for stage, count := range counts {
		least = min(least, float64(count)*float64(costs[0])/float64(costs[stage]))
	}
	return least
}

// best tries every placement that gives each stage a peer.
func best(processes int) (most float64) {
	for light := 2; 3*light+2 <= processes; light++ {
		most = max(most, throughput([]int{light, light, processes - 3*light, light}))
	}
	return most
}

// startCrowd starts processes within a second, whose engines take 1 to 5 s to load. It returns their zones, by stage.
func startCrowd(t *testing.T, random *rand.Rand, processes, zones int) [][]string {
	t.Helper()
	d, placed := memory.New(directory.DefaultLease), make([][]string, version.Stages)
	var mu sync.Mutex
	var crowd sync.WaitGroup
	var leases []directory.Lease
	for i := range processes {
		info := version
		info.Zone, info.Replica = fmt.Sprint("zone-", i%zones), i
		start, load := time.Duration(random.Int64N(int64(time.Second))), time.Second+time.Duration(random.Int64N(int64(4*time.Second)))
		crowd.Go(func() {
			time.Sleep(start)
			ticket, err := Take(t.Context(), d, info, quiet)
			if err != nil {
				t.Error(err)
				return
			}
			time.Sleep(load)
			info.Stage, info.Ticket, info.Cost = ticket.Stage, ticket.ID, costs[ticket.Stage]
			lease, err := d.Claim(t.Context(), directory.Record{Name: roster.StageName("m", i, info.Stage), Instance: ticket.ID - 1, Meta: info.Encode()})
			if err != nil {
				t.Error(err)
				return
			}
			mu.Lock()
			placed[info.Stage], leases = append(placed[info.Stage], info.Zone), append(leases, lease, ticket.lease)
			mu.Unlock()
		})
	}
	crowd.Wait()
	for _, lease := range leases {
		lease.Abandon()
	}
	time.Sleep(2 * directory.DefaultLease)
	return placed
}

func TestACrowdComesWithinATenthOfTheBestPlacement(t *testing.T) {
	for _, processes := range []int{8, 9, 11, 14, 21, 35} {
		for seed := range uint64(6) {
			synctest.Test(t, func(t *testing.T) {
				zones := 1 + int(seed%3)
				placed, counts := startCrowd(t, rand.New(rand.NewPCG(seed, 1)), processes, zones), []int{}
				for _, stage := range placed {
					counts = append(counts, len(stage))
					slices.Sort(stage)
					inOne := 0
					for _, zone := range stage {
						inOne = max(inOne, len(slices.DeleteFunc(slices.Clone(stage), func(z string) bool { return z != zone })))
					}
					if zones > 1 && (inOne == len(stage) || inOne > len(stage)/zones+3) {
						t.Errorf("%d processes in %d zones, seed %d: a stage is in %v", processes, zones, seed, stage)
					}
				}
				if throughput(counts) < 0.9*best(processes) || slices.Min(counts) < 2 {
					t.Errorf("%d processes in %d zones, seed %d: got %v, and the best gives %g", processes, zones, seed, counts, best(processes))
				}
			})
		}
	}
}

// entriesOf lists so many processes for each stage, in two zones in turn. Replica r has r generations.
func entriesOf(counts ...int) (entries []directory.Entry) {
	for stage, count := range counts {
		for replica := range count {
			info := version
			info.Stage, info.Replica, info.Cost, info.Zone = stage, replica, costs[stage], fmt.Sprint("zone-", replica%2)
			record := directory.Record{Name: roster.StageName("m", replica, stage), Instance: uint64(len(entries) + 10), Meta: info.Encode()}
			record.Epoch.Number = 1
			entries = append(entries, directory.Entry{Record: record, Load: replica})
		}
	}
	return entries
}

func TestANewcomerGoesByWhatGatewaysAndOperatorsSay(t *testing.T) {
	gateway, newcomer := version, version
	gateway.Role, newcomer.Stage, newcomer.Ticket, newcomer.Zone = roster.Gateway, undecided, 1, "zone-1"
	loads := func(loads ...float32) []byte {
		var needs []roster.Need
		for _, load := range loads {
			needs = append(needs, roster.Need{Load: load})
		}
		return roster.EncodeNote(&roster.Opinions{}, needs)
	}
	for name, c := range map[string]struct {
		note     []byte
		cordoned string
		want     int
	}{
		"the warm-ups":             {want: 2},
		"a load that says nothing": {note: loads(0.1, 0.5, 0.1, 0.1), want: 2},
		"the load":                 {note: loads(1, 2, 1, 1), want: 1},
		"a broken peer":            {note: roster.PackOpinions([]roster.Opinion{{Replica: 1, Stage: 3, Epoch: 1, State: "broken"}}, 4).Encode(), want: 3},
		"a cordoned zone":          {cordoned: "zone-0", want: 0},
	} {
		entries := append(entriesOf(2, 2, 4, 2),
			directory.Entry{Record: directory.Record{Instance: 2, Meta: gateway.Encode()}},
			directory.Entry{Record: directory.Record{Instance: 1, Meta: encodeTicket(newcomer)}})
		var controls control.Controls
		if c.cordoned != "" {
			controls.SetCordon(control.Place{Zone: c.cordoned}, true)
		}
		if stage, ok := viewOf(entries, map[uint64][]byte{2: c.note}, controls, version).choose(1, true); !ok || stage != c.want {
			t.Errorf("%s: got stage %d, %t; want %d", name, stage, ok, c.want)
		}
	}
}

func TestTheSpareIsTheIdlestOfTheBestSuppliedStageThatKeepsAPeer(t *testing.T) {
	for want, counts := range map[string][]int{
		"m/r0/s1": {2, 3, 6, 2},
		"m/r0/s2": {2, 2, 3, 2}, // though that is the slowest
		"m/r0/s3": {1, 1, 1, 2},
		"":        {1, 1, 1, 1},
	} {
		if spare, ok := viewOf(entriesOf(counts...), nil, control.Controls{}, version).Spare(); spare.Name != want || ok != (want != "") {
			t.Errorf("%v: got %q, %t; want %q", counts, spare.Name, ok, want)
		}
	}
}

func TestTheStageOfANewcomerThatDiesGoesToOneThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, info := memory.New(directory.DefaultLease), version
		info.Stages = 1
		var loading []*Ticket
		for range 2 { // the stage and its peer
			ticket, err := Take(t.Context(), d, info, quiet)
			if err != nil {
				t.Fatal(err)
			}
			loading = append(loading, ticket)
		}
		defer loading[1].release()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := Take(ctx, d, info, quiet); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("with no cost known, a third got %v", err)
		}
		loading[0].lease.Abandon()
		ticket, err := Take(t.Context(), d, info, quiet)
		if err != nil {
			t.Fatal(err)
		}
		ticket.release()
	})
}
