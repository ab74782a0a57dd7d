package chaos

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/load"
)

const (
	// recoveryLimit is how long a fault, its undoing and the return of every process may take.
	recoveryLimit = time.Minute
	// tailTime of traffic follows the start of the last fault, so that its effects are seen.
	tailTime = holdTime + time.Second
	// dueMargin: a token that was due this shortly before a fault may still have been in a queue.
	dueMargin = 100 * time.Millisecond
	pollEvery = 100 * time.Millisecond
)

// Fault is one fault that was injected, and what it cost the clients.
type Fault struct {
	Kind    string   `json:"kind"`
	Victims []string `json:"victims,omitempty"`
	// Live is the number of generations that the victims were running.
	Live int `json:"live"`
	// At counts from the start of the traffic. Took lasts until every process served again.
	At   float64 `json:"at_s"`
	Took float64 `json:"took_s"`
	// WorstExtra is the longest extra wait of any stream, for a token due between this fault and the next.
	WorstExtra float64 `json:"worst_extra_ms"`

	began time.Time
}

// injector fires faults one at a time, each once the cluster has got over the last.
type injector struct {
	cluster  *cluster.Cluster
	dir      string
	replicas int
	progress io.Writer

	joined  bool          // a join has added a replica
	audited []audit.Fault // what the checker must know of

	mu         sync.Mutex
	faults     []*Fault
	quietWorst float64 // before the first fault
}

// A strike is one fault in progress.
type strike struct {
	*injector
	fault   *Fault
	before  status.Report
	victims []status.Process
	random  *rand.Rand
	first   int // its first entry in audited
}

// run deals the deck again and again, each time shuffled, so that all kinds come equally often.
func (in *injector) run(ctx context.Context, config Config, deck []kind, began time.Time) error {
	order := rand.New(rand.NewPCG(config.Load.Seed, 0))
	next, last := began.Add(config.Load.Ramp+config.Every/2), began.Add(config.Load.Duration-tailTime)
	for n := 0; next.Before(last) && time.Now().Before(last); n++ {
		if n%len(deck) == 0 {
			order.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		if !load.Sleep(ctx, time.Until(next)) {
			break
		}
		next = time.Now().Add(config.Every)
		k := deck[n%len(deck)]
		if err := in.fire(ctx, k, rand.New(rand.NewPCG(config.Load.Seed, uint64(n+1))), began); err != nil && ctx.Err() == nil {
			return fmt.Errorf("fault %d, %s: %w", n+1, k.name, err)
		}
	}
	return nil
}

func (in *injector) fire(ctx context.Context, k kind, random *rand.Rand, trafficBegan time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	before, err := in.await(ctx, notServing)
	if err != nil {
		return err
	}
	f := &Fault{Kind: k.name, began: time.Now(), At: time.Since(trafficBegan).Seconds()}
	s := &strike{injector: in, fault: f, before: before, victims: k.pick(before, random), random: random, first: len(in.audited)}
	for _, victim := range s.victims {
		f.Victims, f.Live = append(f.Victims, victim.Name), f.Live+victim.Live
	}
	in.mu.Lock()
	in.faults = append(in.faults, f)
	in.mu.Unlock()

	if err = k.hit(s, ctx); err == nil {
		_, err = in.await(ctx, notServing)
	}
	f.Took = time.Since(f.began).Seconds()
	in.mu.Lock()
	number, worst := len(in.faults), f.WorstExtra
	in.mu.Unlock()
	fmt.Fprintf(in.progress, "%5.0f s  fault %d, %s: %d live, worst extra wait %.0f ms, over in %.1f s\n",
		f.At, number, strings.Join(append([]string{f.Kind}, f.Victims...), " "), f.Live, worst, f.Took)
	return err
}

// charge puts a token's extra wait down to the last fault before it was due.
func (in *injector) charge(due time.Time, extra time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	worst := &in.quietWorst
	for _, f := range slices.Backward(in.faults) {
		if f.began.Before(due.Add(dueMargin)) {
			worst = &f.WorstExtra
			break
		}
	}
	*worst = max(*worst, load.Milliseconds(extra))
}

// await returns the cluster's status once complaint finds nothing wrong with any process.
func (in *injector) await(ctx context.Context, complaint func(status.Process) string) (status.Report, error) {
	var last error
	for {
		report, err := in.cluster.Status(ctx)
		for _, p := range report.All() {
			if text := complaint(p); text != "" {
				err = fmt.Errorf("%s (pid %d) %s", p.Name, p.PID, text)
			}
		}
		if err == nil {
			return report, nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !load.Sleep(ctx, pollEvery) {
			return report, last
		}
	}
}

func notServing(p status.Process) string {
	if p.State == status.Serving {
		return ""
	}
	return "is " + string(p.State)
}

// note tells the checker of a fault that is about to hit a process.
func (s *strike) note(victim status.Process, cut bool) {
	isStage := slices.Contains(s.before.Endpoints, victim)
	s.audited = append(s.audited, audit.Fault{PID: victim.PID, At: time.Now(), Cut: cut, Covered: isStage})
}

// undone tells the checker that the strike's faults have just been lifted.
func (s *strike) undone() {
	for i := s.first; i < len(s.audited); i++ {
		s.audited[i].Until = time.Now()
	}
}

func (s *strike) signal(victim status.Process, signal os.Signal) error {
	s.note(victim, false)
	_, err := s.cluster.Signal(victim.Name, signal)
	return err
}

// restart gives each victim's name a new process.
func (s *strike) restart(ctx context.Context) error {
	load.Sleep(ctx, downTime)
	var group errgroup.Group
	for _, victim := range s.victims {
		group.Go(func() error { return s.cluster.Start(ctx, victim.Name) })
	}
	return group.Wait()
}
