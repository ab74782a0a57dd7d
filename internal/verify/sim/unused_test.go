package sim

import (
	"testing"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
)

// secondResults counts the steps whose input came from a rebuild. The first result of that position went unused.
// The audit sees no fault there, since it takes a result for delivered once a binding has accepted it.
type secondResults struct {
	rebuilt map[uint64]int              // by binding: how far
	tainted map[uint64]map[int]struct{} // by binding: the inputs that a rebuild made
	count   int
}

func (r *secondResults) note(_ *process, e *record.Event) {
	end := e.From + e.Count
	switch e.Kind {
	case record.Rebuilt:
		r.rebuilt[e.Binding] = end
	case record.Bound:
		r.tainted[e.Binding] = map[int]struct{}{}
	case record.Freed:
		delete(r.tainted, e.Binding)
	case record.Accepted:
		for p := e.From; r.tainted[e.Binding] != nil && p < min(end, r.rebuilt[e.Source]); p++ {
			r.tainted[e.Binding][p] = struct{}{}
		}
	case record.Stepped:
		for p := e.From; p < end; p++ {
			if _, second := r.tainted[e.Binding][p]; second {
				r.count++
			}
		}
	default:
	}
}

// burstsBesideBatch has chats take the memory of batch work every two seconds.
func burstsBesideBatch(streams int) *workload {
	prompt := lengths{700, 0.3, 900}
	file := crowdedWorkload(12, trafficClass{Key: "jobs", Tier: wire.Batch, Rate: 60, Prompt: prompt, Output: lengths{200, 0.3, 350}})
	for at := seconds(1); at < file.Duration; at += 2 {
		file.Traffic = append(file.Traffic, trafficClass{Streams: streams, Start: at, Stop: at + 0.5, Prompt: prompt, Output: lengths{20, 0.3, 30}})
	}
	cluster := &file.Cluster
	cluster.Replicas, cluster.Machines.Count, cluster.Work, cluster.StateBytes, cluster.MemoryMiB = 3, 3, 300, 2048, 16
	return file
}

// No process fails here, and batch work is only evicted.
func TestAResultIsNotDroppedWithItsReader(t *testing.T) {
	t.Parallel()
	total := 0
	for _, streams := range []int{24, 32, 40, 48} {
		r := newReplay(burstsBesideBatch(streams), replayOptions{check: true})
		second := secondResults{rebuilt: map[uint64]int{}, tainted: map[uint64]map[int]struct{}{}}
		r.watch = second.note
		if r.run(); len(r.problems) > 0 {
			t.Error(r.problems)
		}
		measured(t, "with bursts of %d, %d steps began on a result that was computed twice", streams, second.count)
		total += second.count
	}
	if err := atMost("steps whose input was computed twice", total, 0); err != nil {
		t.Error(err)
	}
}
