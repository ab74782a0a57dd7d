// Package audit stores the record of what a cluster did, and holds it to the promises.
package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	never = clock.Never
	// linger is how long a finished generation is kept for stragglers.
	linger = 5 * time.Second
	// longLinger is how long it is kept while some live holder has not dropped it.
	longLinger = 10 * time.Minute
)

// Checker holds a record to the promises.
//
// It gathers each generation's events, and judges them together once the generation is over. So
// the verdict rests on the events' times and each process's own order, and not on which process is read first.
// All times are on one line: nanoseconds since 1970.
type Checker struct {
	options     Options
	processes   []*Process
	claims      map[string][]claim
	generations map[uint64]*generation
	remains     map[uint64]*remains // of generations that were judged, and may be resumed
	instances   map[uint64]*Process
	completions map[uint64][]uint64 // the generations of each
	report      Report
	// orphansOwners are the gateways of the generations whose beginning no record has.
	orphansOwners map[origin]bool
	// strangers are the stages whose frames were accepted before any record had their claims, with the time of one.
	strangers map[origin]clock.Time
	headless  bool // some record is lost from its very start
}

// claim is one granted epoch of a name. The grant lies between from and until.
type claim struct {
	name        string
	epoch       directory.Epoch
	from, until clock.Time
	process     *Process
	instance    uint64
}

// NewChecker returns a checker with an empty record. Use [Check] for files.
func NewChecker(options Options) *Checker {
	return &Checker{
		options: options, claims: map[string][]claim{}, generations: map[uint64]*generation{},
		remains: map[uint64]*remains{}, completions: map[uint64][]uint64{}, orphansOwners: map[origin]bool{}, instances: map[uint64]*Process{},
		strangers: map[origin]clock.Time{},
	}
}

// AddFault tells of one more injected fault.
func (c *Checker) AddFault(f Fault) { c.options.Faults = append(c.options.Faults, f) }

// Process is the [Recorder] for the events of one process.
type Process struct {
	// Drained means that it chose when to end, so that its end is no loss. Older records do not say.
	Drained bool
	left    clock.Time // when it stopped serving
	// Verdicts means that it records which holders it gives up. Older records do not.
	Verdicts bool
	// Accounts means that it records its own pauses and cuts. Older records do not.
	Accounts bool
	lapses   []lapse
	claims   []claim
	givenUp  map[uint64][]span // by the holder's instance
	instance uint64            // its present one
	// served has when each of its instances last did work, which shows that it had its lease until then.
	served  map[uint64]clock.Time
	working []span // see noteStep
	stage   int    // -1 until it has had a binding
	owns    bool   // it has begun a generation
	// heard is when another process last accepted a frame from it.
	heard clock.Time

	checker *Checker
	machine string
	pid     int
	// end is where the record stops. If whole, the process itself ended there, in good order.
	// If not, the process may have done more that the record has lost.
	end   clock.Time
	whole bool
	// last is the moment of its latest event.
	last moment
}

// moment is an event's place in the record. All events of one turn of a process have the same time.
type moment struct {
	process *Process
	order   int
	at      clock.Time
}

func (m moment) came() bool { return m.process != nil }

// precedes reports whether m came, and before another moment if that came too.
// It goes by their order within a process, and by their times between two.
func (m moment) precedes(other moment) bool {
	switch {
	case !m.came() || !other.came():
		return m.came()
	case m.process == other.process:
		return m.order < other.order
	}
	return m.at-m.process.checker.slack(m.process, other.process) <= other.at
}

// Process adds a process to the record.
func (c *Checker) Process(machine string, pid int) *Process {
	p := &Process{checker: c, machine: machine, pid: pid, stage: -1, end: never, left: never, givenUp: map[uint64][]span{}, served: map[uint64]clock.Time{}}
	c.processes = append(c.processes, p)
	c.report.Records++
	return p
}

// Record takes the process's next event.
func (p *Process) Record(e record.Event) {
	c := p.checker
	c.report.Events++
	p.last = moment{p, c.report.Events, e.At}
	switch e.Kind {
	case record.Claimed:
		granted := claim{e.Name, e.Epoch, e.At, e.Until, p, e.Value}
		c.claims[e.Name], p.claims, p.instance = append(c.claims[e.Name], granted), append(p.claims, granted), e.Value
		c.instances[e.Value] = p
		return
	case record.Account:
		p.noteLapse(&e)
		return
	case record.Leaving:
		p.left = min(p.left, e.At)
		return
	case record.GaveUp, record.Regained:
		p.owns = true
		p.noteVerdict(&e)
		return
	case record.Began:
		p.owns = true
	case record.Bound:
		p.stage = e.Stage
	case record.Stepped:
		p.served[p.instance] = e.At
		p.noteStep(e.At)
	case record.Copied:
		p.served[p.instance] = e.At
	default:
	}
	if r := c.remains[e.Generation]; r != nil && e.Kind == record.Freed && r.free(&e, p.last) {
		return
	}
	g := c.generations[e.Generation]
	if g == nil {
		g = newGeneration(e.Generation)
		c.generations[e.Generation] = g
	}
	g.add(p, &e)
	if e.Kind == record.Began && g.completion != 0 {
		c.completions[g.completion] = append(c.completions[g.completion], g.id)
	}
}

// End says where the process's record stops, and whether the process ended there in good order.
func (p *Process) End(at clock.Time, whole bool) { p.end, p.whole = at, whole }

// lostAfter reports whether the process may have done things by time t that its record lacks.
func (p *Process) lostAfter(t clock.Time) bool { return p == nil || !p.whole && p.end <= t }

// Finish judges what is left, as of now, and returns the verdict.
func (c *Checker) Finish(now clock.Time) Report {
	c.retire(now, slices.Collect(maps.Values(c.generations)))
	return c.report
}

// sweep judges and forgets the generations to which nothing more can happen.
func (c *Checker) sweep(now clock.Time) {
	var over []*generation
	resumed := map[uint64]bool{}
	for _, g := range c.generations {
		resumed[g.earlier] = true
		quiet := now - g.last - c.options.Tolerance
		owned := g.owner != nil && g.owner.end == never && g.ended == never
		if !owned && quiet > linger && (quiet > longLinger || !g.held()) {
			over = append(over, g)
		}
	}
	maps.DeleteFunc(c.remains, func(id uint64, r *remains) bool { return now-r.last > r.linger() && !resumed[id] })
	c.retire(now, over)
	known := func(id uint64) bool { return c.generations[id] != nil || c.remains[id] != nil }
	maps.DeleteFunc(c.completions, func(_ uint64, ids []uint64) bool { return !slices.ContainsFunc(ids, known) })
}

func (c *Checker) retire(now clock.Time, over []*generation) {
	slices.SortFunc(over, func(a, b *generation) int { return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(a.id, b.id)) })
	for _, g := range over {
		delete(c.generations, g.id)
		(&trial{Checker: c, generation: g, now: now}).run()
		if g.owner != nil && (g.ended == never || g.ending != record.Completed || g.leftResults || len(c.completions[g.completion]) > 1) {
			c.remains[g.id] = c.remainsOf(g)
		}
	}
}

// slack is the doubt in comparing the times of two processes.
func (c *Checker) slack(a, b *Process) time.Duration {
	if a != nil && b != nil && a.machine == b.machine {
		return 0
	}
	return c.options.Tolerance
}

// holderOf returns the process that was granted an epoch, or nil.
func (c *Checker) holderOf(name string, epoch directory.Epoch) *Process {
	for _, cl := range c.claims[name] {
		if cl.epoch == epoch {
			return cl.process
		}
	}
	return nil
}

// successor returns the first claim of a name that is newer than an epoch, and not by the instance that had that.
func (c *Checker) successor(name string, epoch directory.Epoch) claim {
	claims, first := c.claims[name], claim{until: never}
	// Incarnations have no order of their own, so they are ordered by the times of their grants.
	granted, instance := never, uint64(0)
	for _, cl := range claims {
		if cl.epoch == epoch {
			granted, instance = cl.until, cl.instance
		}
	}
	for _, cl := range claims {
		newer := cl.epoch.Number > epoch.Number
		if cl.epoch.Incarnation != epoch.Incarnation {
			newer = cl.from-c.options.Tolerance > granted
		}
		if again := instance != 0 && cl.instance == instance; newer && !again && cl.until < first.until {
			first = cl
		}
	}
	return first
}

// hits reports whether a fault was aimed at a process.
func (c *Checker) hits(f *Fault, p *Process) bool {
	if p == nil || f.Name == "" || f.PID != 0 {
		return p != nil && (f.everywhere() || p.pid == f.PID)
	}
	var last claim
	for _, cl := range c.claims[f.Name] {
		if cl.from <= f.start() && cl.until >= last.until {
			last = cl
		}
	}
	return last.process == p
}

func (f *Fault) everywhere() bool { return f.PID == 0 && f.Name == "" }

func (f *Fault) start() clock.Time { return clock.Time(f.At.UnixNano()) }

func (f *Fault) end() clock.Time {
	if f.Until.IsZero() {
		return never
	}
	return clock.Time(f.Until.UnixNano())
}
