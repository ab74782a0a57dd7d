// Package sim runs baton's own link, holder and owner code in a simulated cluster, under faults.
//
// Nothing here has a goroutine, a socket or a real clock. Everything that happens is an event on
// one queue, and every choice comes from one seed, so a run replays exactly. Package audit judges
// the record, as it does for real processes. The simulator adds what only it can know: the right
// tokens, whether a failure was needless, and whether every holder returns to zero state.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/base/agenda"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// maxEvents ends a run in which something spins. It is for up to three replicas, since most events are ticks.
const maxEvents = 3_000_000

// setup is the shape of a cluster.
type setup struct {
	stages, replicas, gateways int
	cellSize                   cells.Size // if not the usual
	standby                    placement.Standby
	window                     int
	memory                     int64
	permit, lease              time.Duration
	restartTime                time.Duration // if not restartDelay
	stepDelay, longestCall     time.Duration
	cost                       time.Duration // of one position
	unwarmed                   bool          // engines have had no warm-up
	checked                    bool          // engines are compared with their peers
	latency                    time.Duration // the most that a frame takes, with no fault
	vouches                    bool          // the transport can tell that a process has exited
	hosts                      int           // if set, a replica's stages are spread over so many machines
	regroups                   bool          // gateways undo that, as real ones do, where a machine has every stage
	ownHosts                   bool          // each replica has a machine to itself
	gatewaysBeside             bool          // and gateways share those, in turn
	padding                    int           // bytes of an activation, and of a position's state, beyond the one word that counts
	disks                      bool          // stages have one for their stores
	diskRoom                   int64         // if set, the bytes that are free on each
	readTime                   time.Duration // of each chunk on them
	stageLog                   *slog.Logger  // may be nil
	keepTurns                  time.Duration
	cores                      int // of a stage's machine, as it reports them
	endOfText                  []model.Token
	// whimsy is the share of positions that a process computes in a way of its own.
	whimsy               float64
	oneFault             bool // at one stage, which has a peer
	inexact              bool // the model admits to that
	stateIgnoresSampling bool
	noExport             bool
	surprise             uint32 // if set, only one token in so many differs from the others of its reply
	// notes gives most requests fields, for which the last stage returns a note with each token.
	notes  bool
	device device // of every engine, at its start

	// These are for the scale of a workload. Zero suits a small run.
	costs                        costs   // for processes that have a host
	byteWeight                   float64 // how many bytes on a cable one simulated byte stands for
	activationBytes, stateBytes  int     // in place of one word
	maxPositions, maxGenerations int
	eventLimit                   int
	allFaults                    bool // the checker is told of every fault, and excuses a redone step by nothing else
	// waived are the rules of the checker that this run is spared.
	waived    audit.Rules
	unchecked bool // the checker gets no record
}

// world is a cluster and its one true time.
type world struct {
	setup
	spec   model.Spec
	random *rand.Rand
	now    clock.Time
	queue  agenda.Queue[func()]
	events int

	processes []*process
	byAddress map[string]*process
	directory registry
	network   network
	clients   []*client
	poisons   []*poison
	flaws     []flaw
	probed    [][]uint32 // by stage: the sampling seeds of checks, the oldest first
	garbage   *poison    // if set, a flaw's outputs are notANumber, which is this poison to the next stage
	counts    counts
	reached   situations
	keys      uint64 // the last that a heartbeat was given
	// exits counts the processes that ended by their own doing.
	exits int
	// droppedAt is when a stage last ended a binding.
	droppedAt clock.Time
	hangs     []hang
	// faults are the times of the injected faults that last until they are healed.
	faults []*span
	// restarts counts the instances that lost their names. A peer cannot tell the next from a new process.
	restarts int
	// failedCalls counts the injected failures of calls, by the seed of each generation in them.
	failedCalls map[uint32]int
	requested   map[uint32]bool // the seed of every request
	cellOf      map[uint64]int  // by generation, if there are several
	successions map[succession]bool
	// overhear, if set, sees each message as it arrives.
	overhear func(m wire.Message)
	// died, if set, learns of each process's end.
	died func(p *process)

	checker    *audit.Checker
	meddling   bool
	patient    bool    // see mode
	tiered     bool    // see mode
	ticketed   bool    // likewise
	randomJobs float64 // the share of jobs that are filled at random
	digest     uint64
	problems   []string
	trace      io.Writer
	// watch, if set, sees each event of the record as it is made.
	watch func(p *process, e *record.Event)
}

func newWorld(s setup, random *rand.Rand, trace io.Writer) *world {
	s.lease = cmp.Or(s.lease, directory.DefaultLease)
	s.eventLimit = cmp.Or(s.eventLimit, maxEvents*max(s.replicas/3, 1))
	w := &world{
		setup: s, random: random, trace: trace, byAddress: map[string]*process{}, checker: audit.NewChecker(audit.Options{AllFaults: s.allFaults, Permit: s.permit, Waived: s.waived}),
		spec: model.Spec{
			Name: "m", Stages: s.stages, MaxPositions: cmp.Or(s.maxPositions, 1<<12), Vocabulary: vocabulary,
			ActivationBytes: max(s.activationBytes, wordBytes) + s.padding, StateBytes: max(s.stateBytes, wordBytes) + s.padding,
			StepDelay: s.stepDelay, LongestCall: s.longestCall,
			EndOfText: s.endOfText, StateIgnoresSampling: s.stateIgnoresSampling, Inexact: s.inexact, NoExport: s.noExport,
		},
	}
	w.directory = registry{world: w, incarnation: 1, leases: map[string]*lease{}, granted: map[string][]*lease{}}
	w.directory.books = newBookStore()
	w.probed = make([][]uint32, s.stages)
	w.network = network{world: w}
	w.counts.stepped, w.failedCalls, w.successions = map[uint64]int{}, map[uint32]int{}, map[succession]bool{}
	w.requested, w.cellOf = map[uint32]bool{}, map[uint64]int{}
	for replica := range s.replicas {
		w.join(replica)
	}
	for i := range s.gateways {
		w.startGateway(i)
	}
	return w
}

// after schedules something to happen.
func (w *world) after(d time.Duration, do func()) { w.queue.Push(do, w.now+d) }

// runUntil runs events until done says so, or for at most limit. It reports whether done did.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if w.events++; w.events == w.eventLimit {
			w.problem("something spins: %d events", w.eventLimit)
		}
		next := clock.Never
		if w.queue.Len() > 0 {
			next = w.queue.FirstAt()
		}
		if w.events >= w.eventLimit || next > end {
			w.now = max(w.now, min(end, next))
			return false
		}
		w.now = next
		w.queue.Pop()()
	}
	return true
}

func (w *world) runFor(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// problem notes something wrong that the record cannot show.
func (w *world) problem(format string, args ...any) {
	w.problems = append(w.problems, fmt.Sprintf("at %v: ", w.now)+fmt.Sprintf(format, args...))
}

func (w *world) say(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

// upTo draws a duration evenly from 0 to d.
func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d) + 1))
}

// between draws a duration for which each order of magnitude is as likely as any other.
func between(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
