package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/wire"
)

const (
	// maxDriftPPM keeps any two clocks within clock.MaxDrift of each other.
	maxDriftPPM = 1_000_000/(2*clock.MaxDrift) - 10
	// timerSlack is the most that a timer fires late.
	timerSlack = 200 * time.Microsecond
)

var quiet = slog.New(slog.DiscardHandler)

// point is a place in a process's turn at which it can be stopped.
type point uint8

const (
	nowhere      point = iota
	betweenTurns       // with nothing half done
	beforeFlush        // it has checked and acted, and its messages are still in its own queues
	beforeSend         // it has written its proofs into frames, which have not left
)

// process is one simulated stage or gateway. It drives its machine as a real node does.
type process struct {
	world   *world
	pid     int
	name    string // the public name that it has or wants
	info    roster.Info
	address string
	offset  time.Duration
	ppm     int64
	record  *audit.Process

	machine    node.Machine
	holder     *holder.Holder // nil in a gateway
	scheduler  *randomScheduler
	engine     engine
	guilt      guilt
	disk       disk
	job        *holder.Job
	call       call
	side       sideCall
	working    bool
	callEndsAt clock.Time
	owner      *steer.Gateway // nil in a stage
	view       view
	lock       lock
	library    library
	seat       seat // of a gateway
	court      *jury.Court
	folderLost bool // no later gateway can learn of its exit
	life            // its present instance

	host    *host     // may be nil
	main    *thread   // runs the machine and the model, if there is a host
	threads []*thread // main, and any others

	timerAt  clock.Time
	onSettle func()
	onTimer  func()
	dead     bool
	bornAt   clock.Time
	diedAt   clock.Time
	silent   bool // it died with its machine, so nothing tells its peers
	paused   bool
	pausedAt clock.Time
	// timedOutAt is when the time for its drain was up, by its own clock, or 0.
	timedOutAt clock.Time
	leftWith   []*process // the gateways that ran when it left
	pauses     []span     // that have ended
	leftLeases []*lease   // as it became a guest
	unleased   []span     // the last is from the end of its present lease
	stopAt     point      // where it is about to pause or die
	onStop     func()
	unsent     []func() // what it had not done yet when it paused, in order
	deferred   []func() // what has come up since, in no order
	holding    bool     // sends go to unsent

	draining    bool
	cutOff      int // faults that keep it from the directory
	watchers    []*end
	readsLateBy time.Duration
	// Its changes of jury get no answer. Unless it loses them too, the directory makes them all the same.
	missesAnswers, losesChanges bool

	answerDelay time.Duration // added to the directory's answers
}

func (w *world) newProcess(name string, info roster.Info, address string) *process {
	p := &process{
		world: w, pid: len(w.processes) + 1, name: name, info: info, address: address, timerAt: clock.Never, bornAt: w.now,
		unleased: []span{{w.now, clock.Never}},
		offset:   time.Minute + w.upTo(time.Hour), ppm: oneOf[int64](w.random, -maxDriftPPM, 0, maxDriftPPM),
	}
	p.info.Model, p.info.Protocol = roster.Fingerprint(w.spec), wire.Protocol
	if address == "" {
		p.address = fmt.Sprint("p", p.pid)
	}
	p.record, p.onTimer, p.onSettle = w.checker.Process("", p.pid), p.timerFired, p.settle
	p.record.Verdicts = true
	w.processes, w.byAddress[p.address] = append(w.processes, p), p
	return p
}

// startStage starts a process that claims its name when that is free. An empty address is a new one.
func (w *world) startStage(replica, stage int, address string, incoming bool) *process {
	p := w.newProcess(roster.StageName(w.spec.Name, replica, stage), roster.Info{Role: roster.Stage, Replica: replica, Stage: stage}, address)
	if w.hosts > 0 {
		p.info.Host = strconv.Itoa((replica + stage) % w.hosts)
	} else if w.ownHosts {
		p.info.Host = strconv.Itoa(replica)
	}
	p.engine = engine{process: p, stage: stage, device: w.device}
	p.call.init(p)
	config := p.holderConfig()
	config.Sample = p.takeSample()
	p.holder = holder.New(config, p.newScheduler)
	p.machine, p.court = p.holder, jury.New(jury.Config{Stage: p.holder})
	p.begin(incoming)
	return p
}

func (w *world) startGateway(index int) *process {
	p := w.newProcess(roster.GatewayName(index), roster.Info{Role: roster.Gateway, Replica: index}, "")
	if w.gatewaysBeside {
		p.info.Host = strconv.Itoa(index % w.replicas)
	}
	p.owner = steer.New(steer.Config{
		Spec: w.spec, Permit: w.permit, Standby: w.standby, MaxGenerations: cmp.Or(w.maxGenerations, 1000), ByName: !w.regroups, CellSize: w.cellSize,
		Random: w.random, Audit: p, Logger: quiet, ClockStart: w.now - p.clock(), BookCaught: p.storeBooksSoon,
	})
	p.info.Series = p.owner.Series()
	p.machine, p.view.told = p.owner, map[string]lease{}
	p.keepBooks()
	p.openCourt()
	p.begin(false)
	p.refreshView()
	return p
}

// runOn puts a process that has just been started on a host, unless that is nil.
// Either all processes of a world have hosts, or none has.
func (p *process) runOn(h *host) *process {
	if h != nil {
		p.host, p.info.Host, p.info.Zone = h, h.name, h.zone
		p.main = p.newThread()
	}
	return p
}

func (p *process) newThread() *thread {
	t := &thread{host: p.host, process: p}
	p.threads = append(p.threads, t)
	return t
}

// charge adds to the CPU time of the present turn.
func (p *process) charge(d time.Duration) {
	if p.main != nil {
		p.main.owed += d
	}
}

// join starts a whole replica.
func (w *world) join(replica int) {
	for stage := range w.stages {
		w.startStage(replica, stage, "", false)
	}
}

func (p *process) String() string { return fmt.Sprintf("%s(p%d)", p.name, p.pid) }

// clock reads the process's own clock, which runs on through a pause.
func (p *process) clock() clock.Time {
	now := p.world.now
	return p.offset + now + now*clock.Time(p.ppm)/1e6
}

// Record implements record.Recorder. The record is kept in true time.
func (p *process) Record(e record.Event) {
	w := p.world
	e.At = w.now
	w.digest = (w.digest ^ uint64(e.At) ^ e.Value ^ e.Binding<<8 ^ uint64(e.Kind)) * 0x100000001b3
	if p.host != nil {
		w.counts.note(&e)
	}
	if e.Kind == record.Began && p.owner.Cell() > 0 {
		w.cellOf[e.Generation] = p.owner.Cell()
	}
	if e.Kind == record.Dropped {
		w.droppedAt = w.now
	}
	if !w.unchecked {
		p.record.Record(e)
	}
	if w.watch != nil {
		w.watch(p, new(e))
	}
}

// Preview implements link.Previewer.
func (p *process) Preview(messages [][]byte) {
	if previewer, ok := p.machine.(link.Previewer); ok {
		previewer.Preview(messages)
	}
}

// Message implements link.Handler, to trace what the machine is told.
func (p *process) Message(s *link.Session, bytes []byte, now clock.Time) error {
	if p.world.trace != nil {
		m, _, _ := new(wire.Coder).Decode(bytes)
		p.world.say("%v <- %s: %T%+v", p, s.Peer().Name, m, m)
	}
	if p.world.overhear != nil {
		m, _, _ := new(wire.Coder).Decode(bytes)
		p.world.overhear(m)
	}
	if p.host != nil {
		p.charge(p.world.costs.message)
		p.world.counts.message(bytes)
	}
	err := p.machine.Message(s, bytes, now)
	if err != nil {
		p.world.problem("%v refused a message from %s: %v", p, s.Peer().Name, err)
	}
	return err
}

// Closed implements link.Handler.
func (p *process) Closed(s *link.Session, why link.Reason, now clock.Time) {
	p.world.say("%v: its session with %s ended, reason %d", p, s.Peer().Name, why)
	p.machine.Closed(s, why, now)
}

// turn lets the process handle one event of its own: now, after its pause, or never if it is dead.
func (p *process) turn(handle func(now clock.Time)) { p.turnIn(turns.Vital, handle) }

func (p *process) turnIn(q turns.Queue, handle func(now clock.Time)) {
	switch {
	case p.dead:
	case p.hasLock():
		p.awaitLock(q, handle)
	case p.host != nil:
		p.main.add(func() {
			handle(p.clock())
			p.settle()
		})
	case p.paused:
		p.deferred = append(p.deferred, func() { p.turn(handle) })
	default:
		handle(p.clock())
		p.settle()
	}
}

// settle does what follows every event.
func (p *process) settle() {
	if p.dead {
		return
	}
	now := p.clock()
	p.links.Tick(now)
	p.court.Tick(now)
	if invitation, joins := p.court.JoinsGuest(now); joins {
		p.visit(invitation, now)
	}
	if p.lease != nil && p.lease.tenure.Until() != p.leaseEnd {
		p.setLeaseEnd(p.lease.tenure.Until(), now)
		if since, _ := p.lease.tenure.OnJury(now); since > 0 {
			p.world.reach(leaseExtended)
		}
	}
	if p.owner != nil && p.world.meddling {
		p.world.launchWrongly(p.owner, now)
	}
	p.tickMachine(now)
	if p.holder != nil {
		p.noteStanding()
	} else {
		p.publishDeal()
	}
	if p.holder != nil && p.holder.Failure() != nil {
		p.world.say("%v stops: %v", p, p.holder.Failure())
		p.world.noteFailure(p.holder.Failure())
		p.links.Flush(now) // its last words
		p.exit()
		return
	}
	p.work(now)
	if p.stopAt != beforeFlush {
		p.holding = p.stopAt == beforeSend
		p.links.Flush(now)
		p.holding = false
	}
	if p.stopAt != nowhere {
		p.halt()
		return
	}
	if deadline := min(p.links.Deadline(), p.court.Deadline(), p.machine.Deadline()); deadline != clock.Never {
		wait := max(deadline-now, 0)
		wait -= wait * clock.Time(p.ppm) / 1e6
		if w := p.world; w.now+wait+timerSlack < p.timerAt {
			p.timerAt = w.now + wait + 10*time.Microsecond + w.upTo(timerSlack/2)
			w.queue.Push(p.onTimer, p.timerAt)
		}
	}
}

func (p *process) timerFired() {
	if p.world.now != p.timerAt {
		return
	}
	if p.timerAt = clock.Never; p.host != nil && !p.dead && !p.hasLock() {
		p.main.add(p.onSettle)
	} else {
		p.turn(func(clock.Time) {})
	}
}

// work starts the model's next job, if it is free.
func (p *process) work(now clock.Time) {
	if p.holder != nil && !p.working && p.holder.HasWork(now) {
		p.call.request()
	}
	if p.holder != nil && !p.side.working && p.holder.HasSideWork(now) {
		p.requestSide()
	}
}

// runJob has the engine do the holder's next job, and reports whether there was one.
func (p *process) runJob(now clock.Time) (ran bool) {
	var tick bool
	if p.job, tick = p.holder.Next(now); tick && p.stopAt == nowhere {
		p.links.Flush(now)
	}
	if p.job != nil {
		p.runInEngine(now)
	}
	return p.job != nil
}

func (p *process) runInEngine(now clock.Time) {
	p.engine.job = usage{}
	defer p.engine.exitOnPanic()
	if p.job.Preparing() {
		p.job.Prepare(&p.engine)
		p.holder.Begin(p.job, now)
	}
	p.job.Run(&p.engine)
}

func (p *process) finishJob(now clock.Time) {
	if p.working = false; p.engine.job.exits {
		p.exit()
	} else {
		p.holder.Finish(p.job, now)
	}
}

// live is the number of generations that the process runs.
func (p *process) live() int {
	if p.owner != nil {
		return p.owner.Live()
	}
	return p.holder.Live()
}

// pairs counts the holders that run a gateway's work.
func (p *process) pairs() (count int) {
	if p.owner == nil {
		return 0
	}
	for _, peer := range p.owner.Peers() {
		count += min(peer.Running(), 1)
	}
	return count
}

// moves counts the stages of a gateway's generations that have changed their holder.
func (p *process) moves() (failovers, handovers int) {
	if p.owner == nil {
		return 0, 0
	}
	stats := p.owner.Stats()
	return int(stats.Failovers), int(stats.Handovers)
}

// stop pauses the process when it next reaches a point, and then calls stopped.
func (p *process) stop(at point, stopped func()) {
	p.stopAt, p.onStop = at, stopped
	if at == betweenTurns || p.paused {
		p.halt()
	} else {
		p.world.after(100*time.Millisecond, p.halt) // an idle process may not get there
	}
}

func (p *process) halt() {
	if p.stopAt != nowhere && !p.dead {
		p.stopAt, p.paused = nowhere, true
		p.pausedAt = p.world.now
		p.onStop()
	}
}

func (p *process) wake() {
	if !p.paused || p.dead {
		return
	}
	w := p.world
	w.say("%v wakes", p)
	if p.paused {
		p.pauses = append(p.pauses, span{p.pausedAt, w.now})
	}
	p.paused = false
	for _, send := range p.unsent {
		send()
	}
	for _, do := range append(p.deferred, func() { p.turn(func(clock.Time) {}) }) {
		w.after(w.upTo(time.Millisecond), do)
	}
	p.unsent, p.deferred = nil, nil
	for _, t := range p.threads {
		t.rouse()
	}
}

// die ends the process at once. If silent, its machine goes too, and nobody is told.
func (p *process) die(silent bool) {
	if p.dead {
		return
	}
	w := p.world
	w.say("%v is gone (silently: %v)", p, silent)
	p.dead, p.diedAt, p.silent = true, w.now, silent
	p.record.End(w.now, false)
	w.network.died(p)
	for _, c := range w.clients {
		c.gatewayDied(p)
	}
	if w.died != nil {
		w.died(p)
	}
}
