package sim

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"
)

// These benchmarks measure the two sides of a verdict on silence: how soon a loss is found, and how often a
// healthy stage is taken for lost. Each iteration is one seed:
//
//	go test ./internal/verify/sim -run '^$' -bench 'LossyCell|FalseVerdicts' -benchtime 20x -timeout 0

// eachSeed runs a benchmark's seeds side by side, and returns their results in order of size.
func eachSeed(b *testing.B, run func(seed uint64) float64) (results []float64) {
	b.Helper()
	seeds := 0
	for b.Loop() {
		seeds++
	}
	results = make([]float64, seeds)
	var group sync.WaitGroup
	running := make(chan struct{}, 10) // a cell takes a gigabyte
	for i := range results {
		running <- struct{}{}
		group.Go(func() {
			results[i] = run(max(*workloadSeed, 1) + uint64(i))
			<-running
		})
	}
	group.Wait()
	slices.Sort(results)
	b.ReportMetric(0, "ns/op")
	return results
}

// BenchmarkLossyCell reports the worst extra wait when a zone is cut off, and fails if a seed misses the workload's goal.
func BenchmarkLossyCell(b *testing.B) {
	for _, percent := range []float64{0, 0.1, 0.5} {
		b.Run(fmt.Sprintf("loss=%v%%", percent), func(b *testing.B) {
			waits := eachSeed(b, func(seed uint64) float64 {
				file, err := loadWorkload(workloadPath("lossy-cell"))
				if err != nil {
					b.Error(err)
					return 0
				}
				file.Faults[0].Percent = percent
				r := newReplay(file, replayOptions{seed: seed, scale: 0.25})
				r.run()
				cut, ends := r.fired[1], r.waits.between(0, file.Duration).endings
				if ms(cut.worstExtra) > cut.plan.GoalExtraMS || len(r.problems)+ends[failed]+ends[refused] > 0 {
					b.Errorf("seed %d: a wait of %v, %d failed, %d refused, problems %v", seed, cut.worstExtra, ends[failed], ends[refused], r.problems)
				}
				return ms(cut.worstExtra)
			})
			b.Logf("waits: %.0f", waits)
			b.ReportMetric(waits[len(waits)/2], "median-ms")
			b.ReportMetric(waits[len(waits)-1], "worst-ms")
		})
	}
}

// annoyance is a trouble that leaves every stage healthy. It starts at annoyedFrom, and lasts to the end.
type annoyance struct {
	name  string
	start func(r *replay)
}

const annoyedFrom, annoyedUntil = 4, 34

// losing has the first so many stage machines lose a percentage of their packets.
func losing(machines int, percent float64) annoyance {
	return annoyance{fmt.Sprintf("%d lose %v%%", machines, percent), func(r *replay) {
		for _, h := range r.stageHosts[:machines] {
			h.loss = percent / 100
		}
	}}
}

// withhold stops a machine for a share of the time, as a busy hypervisor does. The stops are log-normal: one in
// a hundred is ten times the median.
func (r *replay) withhold(h *host, share float64, median time.Duration) {
	stop := min(times(median, math.Exp(r.random.NormFloat64())), time.Second)
	gap := times(median, math.Sqrt(math.E)*(1-share)/share*r.random.ExpFloat64())
	r.stopHost(h, stop)
	if r.elapsed() < annoyedUntil*time.Second {
		r.after(stop+gap+1, func() { r.withhold(h, share, median) })
	}
}

func (r *replay) stopHost(h *host, length time.Duration) {
	r.after(length, forAll(r.alive(func(p *process) bool { return p.host == h }), func(p *process) func() { return r.freeze(p, betweenTurns, false) }))
}

// pausing stops one stage machine after another, two seconds apart.
func pausing(length time.Duration) annoyance {
	return annoyance{fmt.Sprint("pauses of ", length), func(r *replay) {
		for i := range (annoyedUntil - annoyedFrom) / 2 {
			r.after(time.Duration(i)*2*time.Second+r.upTo(r.world.permit), func() { r.stopHost(r.stageHosts[i%len(r.stageHosts)], length) })
		}
	}}
}

var annoyances = []annoyance{
	losing(9, 0.5), losing(9, 2), losing(9, 5), losing(9, 10), losing(1, 5), losing(1, 15), losing(1, 25),
	pausing(115 * time.Millisecond), pausing(150 * time.Millisecond), pausing(200 * time.Millisecond),
	{"1 lacks 25% CPU", func(r *replay) { r.withhold(r.stageHosts[0], 0.25, 10*time.Millisecond) }},
	{"1 lacks 70% CPU", func(r *replay) { r.withhold(r.stageHosts[0], 0.7, 25*time.Millisecond) }},
	{"a gateway lacks 70% CPU", func(r *replay) { r.withhold(r.gatewayHosts[0], 0.7, 25*time.Millisecond) }},
	{"all lack 25% CPU", func(r *replay) {
		for _, h := range slices.Concat(r.stageHosts, r.gatewayHosts) {
			r.withhold(h, 0.25, 10*time.Millisecond)
		}
	}},
	{"all lack 70% CPU", func(r *replay) {
		for _, h := range slices.Concat(r.stageHosts, r.gatewayHosts) {
			r.withhold(h, 0.7, 25*time.Millisecond)
		}
	}},
}

// annoy runs nine machines, with some stages on each, under an annoyance.
func annoy(a annoyance, stagesEach int, seed uint64) *replay {
	file := zonedWorkload(9, faultPlan{})
	file.Faults, file.Seed, file.Duration = nil, seed, annoyedUntil
	file.Cluster.Stages, file.Cluster.Replicas = min(stagesEach, 2), 9*max(stagesEach/2, 1)
	file.Traffic[0].Streams = 10 * file.Cluster.Replicas
	r := newReplay(file, replayOptions{trace: tracer()})
	r.at(annoyedFrom, func() { a.start(r) })
	r.run()
	return r
}

// evictions counts the times that a gateway took running work from a stage.
func (r *replay) evictions() (count float64) {
	for _, f := range r.fronts {
		count += float64(f.process.owner.Counts().Evictions)
	}
	return count
}

func reportSum(b *testing.B, counts []float64) {
	b.Helper()
	sum := 0.0
	for _, count := range counts {
		sum += count
	}
	b.ReportMetric(sum, "false-verdicts")
}

// BenchmarkFalseVerdicts counts, over all seeds, the times that a healthy stage lost its work.
func BenchmarkFalseVerdicts(b *testing.B) {
	for _, a := range annoyances {
		for _, stagesEach := range []int{1, 8} {
			b.Run(fmt.Sprintf("%s/stages=%d", a.name, stagesEach), func(b *testing.B) {
				var mutex sync.Mutex
				var waits []float64
				reportSum(b, eachSeed(b, func(seed uint64) float64 {
					r := annoy(a, stagesEach, seed)
					seen := r.waits.between(annoyedFrom, annoyedUntil)
					mutex.Lock()
					defer mutex.Unlock()
					waits = append(waits, ms(seen.extras.quantile(1)))
					return r.evictions()
				}))
				slices.Sort(waits)
				b.ReportMetric(waits[len(waits)/2], "worst-ms-of-median-seed")
			})
		}
	}
	for _, mbit := range []int{1, 2, 4, 10, 20} {
		b.Run(fmt.Sprintf("prompts fill %d Mbit", mbit), func(b *testing.B) {
			reportSum(b, eachSeed(b, func(seed uint64) float64 { return runOut(promptsOnCable(mbit, 2+2*int(seed%6), seed)).evictions() }))
		})
		b.Run(fmt.Sprintf("copies fill %d Mbit", mbit), func(b *testing.B) {
			reportSum(b, eachSeed(b, func(seed uint64) float64 { return runOut(copiesOnCable(mbit, seed)).evictions() }))
		})
	}
}

func runOut(file *workload) *replay {
	r := newReplay(file, replayOptions{})
	r.run()
	return r
}
