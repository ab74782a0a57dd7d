package sim

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

const (
	// loneCores is the size of the machine of a workload that names none.
	loneCores = 8
	// bootTime is how long the cluster gets before traffic starts.
	bootTime = 2 * time.Second
	// lastWait is how long after a run's end a stream may still get its next token or its failure.
	lastWait = 35 * time.Second
	// defaultMemory is a stage's, if the workload states none.
	defaultMemory = 4 << 30
)

// replayOptions vary a run of a workload. Zero values leave it as it is.
type replayOptions struct {
	seed uint64
	// scale is the share of the streams to run. Each costs more, so that machines stay as busy.
	scale float64
	// load multiplies the streams, and leaves their costs.
	load float64
	// shrink divides the bytes of activations and states, which still cost what the real ones would.
	shrink        int
	lease, permit time.Duration
	// cores replaces loneCores.
	cores int
	// check gives the checker the record, which takes much memory.
	check bool
	trace io.Writer
}

// replay is one run of a workload.
type replay struct {
	*world
	replayOptions
	file    *workload
	startAt clock.Time // of traffic

	stageHosts, gatewayHosts []*host
	fronts                   []*front // by gateway
	nextReplica              int
	targeting                *rand.Rand // apart from the world's, so that a change of policy leaves the victims
	fired                    []*firing

	calls   int // so far
	running map[int]*caller
	waits   waits
	batch   waits    // those of batch work, which are in no other figure
	samples []sample // one for each second
}

func newReplay(file *workload, options replayOptions) *replay {
	options.seed, options.shrink = cmp.Or(options.seed, file.Seed), max(options.shrink, 1)
	options.scale, options.load = cmp.Or(options.scale, 1), cmp.Or(options.load, 1)
	r := &replay{
		world: newWorld(file.setup(options), rand.New(rand.NewPCG(options.seed, 0xba707)), options.trace), replayOptions: options,
		file: file, startAt: bootTime, targeting: rand.New(rand.NewPCG(options.seed, 1)), running: map[int]*caller{},
	}
	r.died = r.gatewayLost
	r.boot()
	return r
}

func (w *workload) setup(options replayOptions) setup {
	c := &w.Cluster
	costs := realCosts.forShare(options.scale)
	costs.kibibyte *= time.Duration(options.shrink)
	memory := float64(cmp.Or(c.MemoryMiB<<20, defaultMemory)) * options.scale / float64(options.shrink)
	cores := cmp.Or(options.cores, loneCores)
	if c.Machines != nil {
		cores = c.Machines.Cores
	}
	var limits model.Limits
	if c.CallCostMS > 0 && w.regroups { // as in a file, which the referee runs on the fake model
		limits.Positions = 2048
	}
	return setup{
		disks: true, keepTurns: 5 * time.Minute, cores: cores, lease: options.lease, regroups: w.regroups,
		stages: c.Stages, window: holder.DefaultWindow / options.shrink, memory: int64(memory), permit: cmp.Or(options.permit, steer.DefaultPermit),
		stepDelay: milliseconds(c.StepDelayMS), cost: times(positionCost(c.Work), 1/options.scale), costs: costs,
		byteWeight: float64(options.shrink) / options.scale,
		device:     device{callCost: milliseconds(c.CallCostMS), exportCost: milliseconds(c.ExportCostMS), overlaps: c.CallCostMS > 0, forkBlock: 1, limits: limits}, latency: 100 * time.Microsecond, vouches: true,
		activationBytes: c.ActivationBytes / options.shrink, stateBytes: c.StateBytes / options.shrink, stateIgnoresSampling: true,
		maxPositions: 128 << 10, maxGenerations: int(math.Ceil(20_000 * options.scale)), eventLimit: math.MaxInt, unchecked: !options.check,
	}
}

func (r *replay) boot() {
	c := &r.file.Cluster
	if m := c.Machines; m == nil {
		r.stageHosts = []*host{r.newHost("m0", r.world.cores)}
		r.gatewayHosts = r.stageHosts
		r.addReplicas(c.Replicas, r.stageHosts)
	} else {
		for i := range m.GatewayMachines {
			r.gatewayHosts = append(r.gatewayHosts, r.newHost(fmt.Sprint("gw", i), m.GatewayCores))
			r.gatewayHosts[i].zone, r.gatewayHosts[i].loss = m.zoneOf(i), r.usualLoss()
		}
		r.addMachines(m.Count)
	}
	for i := range c.Gateways {
		r.fronts = append(r.fronts, newFront(r.startGateway(i).runOn(r.gatewayHosts[i%len(r.gatewayHosts)])))
	}
}

// usualLoss is the share of packets that a machine loses with no fault.
func (r *replay) usualLoss() float64 {
	if m := r.file.Cluster.Machines; m != nil {
		return m.LossPercent / 100
	}
	return 0
}

func (r *replay) addMachines(count int) (added []*host) {
	c := &r.file.Cluster
	for range count {
		h := r.newHost(fmt.Sprint("m", len(r.stageHosts)), c.Machines.Cores)
		h.plugIn(c.Machines.Mbit)
		h.zone, h.loss = c.Machines.zoneOf(len(r.stageHosts)), r.usualLoss()
		if all := c.Machines.Slowness; len(all) > 0 {
			h.slowness = all[len(r.stageHosts)%len(all)]
		}
		r.stageHosts, added = append(r.stageHosts, h), append(added, h)
	}
	r.addReplicas(c.Replicas/c.Machines.Count, added)
	return added
}

// addReplicas starts so many replicas' stages on each host.
func (r *replay) addReplicas(each int, hosts []*host) {
	var starts []func()
	for first := range hosts {
		for range each {
			replica := r.nextReplica
			r.nextReplica++
			for stage := range r.stages {
				h := hosts[first]
				if m := r.file.Cluster.Machines; m != nil && m.Layout == "spread" {
					h = hosts[(first+stage)%len(hosts)]
				}
				starts = append(starts, func() { r.startStageOn(h, replica, stage) })
			}
		}
	}
	r.targeting.Shuffle(len(starts), func(i, j int) { starts[i], starts[j] = starts[j], starts[i] })
	for _, start := range starts {
		start()
	}
}

// startStageOn starts a stage of a replica or, under the layout auto, of the first one that lacks it.
func (r *replay) startStageOn(h *host, replica, stage int) {
	if m := r.file.Cluster.Machines; m != nil && m.Layout == "auto" {
		for replica = 0; r.taken(roster.StageName(r.spec.Name, replica, stage)); {
			replica++
		}
	}
	e := &r.startStage(replica, stage, "", false).runOn(h).engine
	e.slowness, e.callCost = h.slowness, e.callCost*time.Duration(max(h.slowness, 1))
}

func (r *replay) taken(name string) bool {
	return r.directory.leases[name] != nil || slices.ContainsFunc(r.processes, func(p *process) bool { return !p.dead && p.name == name })
}

// elapsed is the time since traffic started.
func (r *replay) elapsed() time.Duration { return r.now - r.startAt }

func (r *replay) at(t seconds, do func()) { r.queue.Push(do, max(r.startAt+t.duration(), r.now)) }

// run plays the traffic and the faults, and waits for the streams that are left.
func (r *replay) run() {
	for i := range r.file.Traffic {
		r.startTraffic(i)
	}
	for i := range r.file.Faults {
		r.schedule(&r.file.Faults[i])
	}
	for second := range int(r.file.Duration) + 1 {
		r.at(seconds(second), r.takeSample)
	}
	r.runFor(r.startAt + r.file.Duration.duration())
	r.runUntil(lastWait, func() bool { return len(r.running) == 0 })
	if len(r.running) > 0 {
		r.problem("%d streams had neither a token nor an ending %v after the run", len(r.running), lastWait)
	}
	if r.check {
		r.awaitZeroState()
		if report := r.checker.Finish(r.now); !report.OK() {
			r.problem("%v", report)
		}
	}
}

// sample is the cluster's counters at one moment.
type sample struct {
	work
	frames, bytes        int
	messages             [256]int
	failovers, handovers int
	streams              int
	// connections are all that are open, and pairs those of a gateway and a holder that runs its work.
	connections, pairs int
	busy               map[*host]time.Duration
}

func (r *replay) takeSample() {
	c := &r.counts
	s := sample{work: c.work, frames: c.frames, bytes: c.bytes, messages: c.messages, streams: len(r.running), busy: map[*host]time.Duration{}}
	for _, p := range r.processes {
		failovers, handovers := p.moves()
		s.failovers += failovers
		s.handovers += handovers
		s.busy[p.host] = p.host.busy
		if !p.dead {
			s.connections += p.links.Sessions()
			s.pairs += p.pairs()
		}
	}
	s.connections /= 2
	r.samples = append(r.samples, s)
}
