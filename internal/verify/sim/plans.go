package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/internal/roster"
)

const (
	// faultWindow is how long after a fault a wait is charged to it, at least.
	faultWindow = 5 * time.Second
	// firstWindow is how long after a fault's end new requests are charged to it.
	firstWindow = 10 * time.Second
	// throttlePeriod is one cycle of stopping and running.
	throttlePeriod = 50 * time.Millisecond
	// leaderlessTime is how long the directory takes to elect a new leader.
	leaderlessTime = 600 * time.Millisecond
)

// firing is one time that a workload's plan was carried out.
type firing struct {
	plan    *faultPlan
	hosts   []*host // if it hit whole ones
	victims []*process
	// Times count from the start of traffic. Waits that overlap from at to until are charged to it.
	at, until  time.Duration
	worstExtra time.Duration
	worstStory []string // see caller.story
}

var targets = []string{
	"machine", "gateway-machine", "all-machines", "zone", "next-zone", "whole-zone", "directory-leader", "directory-majority",
	"busiest-gateway", "busiest-stage", "random-stage", "whole-replica", "adjacent-stages", "same", "heir",
}

// actions carry a firing out. What one returns, if anything, is called after the plan's for_s.
var actions = map[string]func(*replay, *firing) (undo func()){
	"kill":        toEach(func(r *replay, p *process) func() { r.crash(p, betweenTurns, false, false); return nil }),
	"power-loss":  toEach(func(r *replay, p *process) func() { r.crash(p, betweenTurns, true, false); return nil }),
	"term":        toEach(func(_ *replay, p *process) func() { p.drain(); return nil }),
	"move":        toEach(func(r *replay, p *process) func() { return move(r.world, p) }),
	"pause":       toEach((*replay).pause),
	"throttle":    (*replay).throttle,
	"join":        (*replay).grow,
	"cut":         (*replay).cut,
	"loss":        (*replay).losePackets,
	"squeeze":     (*replay).squeeze,
	"lag":         (*replay).delayPackets,
	"slow-engine": (*replay).slowEngines,
}

func (plan *faultPlan) aimsAtMachines() bool {
	return strings.Contains(plan.Target, "machine") || plan.aimsAtZone()
}

func (plan *faultPlan) aimsAtZone() bool      { return strings.Contains(plan.Target, "zone") }
func (plan *faultPlan) aimsAtDirectory() bool { return strings.Contains(plan.Target, "directory") }
func (plan *faultPlan) aimsAtGateways() bool  { return strings.Contains(plan.Target, "gateway") }
func (plan *faultPlan) count() int            { return max(plan.Count, 1) }

// lasts is how long after a fault its plan heals it or restarts its victims.
func (plan *faultPlan) lasts() time.Duration { return max(plan.For, plan.RestartAfter).duration() }

// window is how long after a fault a wait is charged to it. A machine's return can cost as much as its loss.
func (plan *faultPlan) window() time.Duration {
	if plan.aimsAtMachines() {
		return plan.lasts() + faultWindow
	}
	return max(faultWindow, (plan.For + 2).duration())
}

func (r *replay) schedule(plan *faultPlan) {
	for at := plan.At; at < r.file.Duration && at <= cmp.Or(plan.Until, r.file.Duration); at += plan.Every {
		r.at(at, func() { r.fire(plan) })
		if plan.Every <= 0 {
			return
		}
	}
}

func (r *replay) fire(plan *faultPlan) {
	f := &firing{plan: plan, at: r.elapsed(), until: r.elapsed() + plan.window()}
	switch {
	case plan.Do == "join":
	case plan.aimsAtDirectory():
		r.stopDirectory(plan)
	case plan.Target == "same":
		f.hosts, f.victims = r.lastFiring().hosts, r.alive(r.wasLastVictim)
	case plan.aimsAtMachines():
		f.hosts = r.pickHosts(plan)
		f.victims = r.alive(func(p *process) bool { return slices.Contains(f.hosts, p.host) })
	default:
		f.victims = r.pickProcesses(plan)
	}
	r.fired = append(r.fired, f)
	r.say("FAULT %s: %v", plan.Do, f.victims)
	if undo := actions[plan.Do](r, f); undo != nil {
		r.after(plan.For.duration(), undo)
	}
	if plan.RestartAfter > 0 {
		for _, p := range f.victims {
			r.after(plan.RestartAfter.duration(), func() { r.restart(p) })
		}
	}
}

// stopDirectory stands in for a fault of its members, which are not simulated.
func (r *replay) stopDirectory(plan *faultPlan) {
	switch undo := outage(r.world, nil); {
	case plan.Target == "directory-leader":
		r.after(leaderlessTime, undo)
	case plan.lasts() > 0:
		r.after(plan.lasts(), undo)
	}
}

func (r *replay) lastFiring() *firing {
	if len(r.fired) == 0 {
		return new(firing)
	}
	return r.fired[len(r.fired)-1]
}

// wasLastVictim reports whether the latest fault hit a process of the same name.
func (r *replay) wasLastVictim(p *process) bool {
	return slices.ContainsFunc(r.lastFiring().victims, func(victim *process) bool { return victim.name == p.name })
}

// alive returns the processes that fit, of those that run and are not leaving.
func (r *replay) alive(fits func(*process) bool) []*process {
	return slices.DeleteFunc(slices.Clone(r.processes), func(p *process) bool { return p.dead || p.paused || p.draining || !fits(p) })
}

// pickHosts returns the hosts of one zone, or neighbouring ones, that run something.
func (r *replay) pickHosts(plan *faultPlan) []*host {
	hosts := r.stageHosts
	if plan.aimsAtGateways() {
		hosts = r.gatewayHosts
	} else if plan.Target == "whole-zone" {
		hosts = slices.Concat(r.stageHosts, r.gatewayHosts)
	}
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool {
		return len(r.alive(func(p *process) bool { return p.host == h })) == 0
	})
	if plan.Target == "all-machines" || len(hosts) == 0 {
		return hosts
	}
	first := r.targeting.IntN(len(hosts))
	zone := hosts[first].zone
	if last := r.lastFiring().hosts; plan.Target == "next-zone" && len(last) > 0 {
		zone = r.file.Cluster.Machines.zoneOf(slices.Index(r.stageHosts, last[0]) + 1)
	}
	if plan.aimsAtZone() {
		return slices.DeleteFunc(hosts, func(h *host) bool { return h.zone != zone })
	}
	return slices.Concat(hosts[first:], hosts[:first])[:min(plan.count(), len(hosts))]
}

func (r *replay) pickProcesses(plan *faultPlan) []*process {
	stage := plan.Stage
	if stage == nil && plan.Target == "busiest-stage" {
		stage = new(r.targeting.IntN(r.stages))
	}
	if victims := r.lastFiring().victims; plan.Target == "heir" && len(victims) > 0 { // the busiest of its peers
		stage = &victims[0].info.Stage
	}
	found := r.alive(func(p *process) bool {
		return p.lease != nil && (p.owner != nil) == plan.aimsAtGateways() && (stage == nil || p.info.Stage == *stage)
	})
	if plan.Target == "random-stage" {
		r.targeting.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	} else {
		slices.SortStableFunc(found, func(a, b *process) int { return b.live() - a.live() })
	}
	if plan.Target == "adjacent-stages" && len(found) > 0 {
		first := min(found[0].info.Stage, r.stages-2)
		return r.alive(func(p *process) bool {
			return p.name == roster.StageName(r.spec.Name, found[0].info.Replica, first) || p.name == roster.StageName(r.spec.Name, found[0].info.Replica, first+1)
		})
	}
	if plan.Target != "whole-replica" {
		return found[:min(plan.count(), len(found))]
	}
	replicas := map[int]bool{}
	for _, p := range found {
		if len(replicas) < plan.count() {
			replicas[p.info.Replica] = true
		}
	}
	return r.alive(func(p *process) bool { return p.holder != nil && replicas[p.info.Replica] })
}

// restart starts a process in place of one that has ended, or is about to.
func (r *replay) restart(old *process) {
	if !old.dead {
		r.after(retryEvery, func() { r.restart(old) })
		return
	}
	if old.silent { // its machine is back, and resets what still comes for it
		old.silent = false
		r.network.died(old)
	}
	if old.owner != nil {
		r.fronts[old.info.Replica] = newFront(r.startGateway(old.info.Replica).runOn(old.host))
	} else {
		r.startStageOn(old.host, old.info.Replica, old.info.Stage)
	}
}

func toEach(do func(*replay, *process) (undo func())) func(*replay, *firing) func() {
	return func(r *replay, f *firing) func() {
		return forAll(f.victims, func(p *process) func() { return do(r, p) })
	}
}

// forAll does something to each item, and returns what undoes it all.
func forAll[T any](items []T, do func(T) (undo func())) (undo func()) {
	var undos []func()
	for _, item := range items {
		if undo := do(item); undo != nil {
			undos = append(undos, undo)
		}
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func (r *replay) pause(p *process) (undo func()) {
	r.watchSilence(p)
	return r.freeze(p, betweenTurns, false)
}

func (r *replay) throttle(f *firing) (undo func()) {
	for at := time.Duration(0); at < f.plan.For.duration(); at += throttlePeriod {
		r.after(at, func() {
			thaw := forAll(f.victims, func(p *process) func() { return r.freeze(p, betweenTurns, false) })
			r.after(times(throttlePeriod, 1-f.plan.Duty), thaw)
		})
	}
	return nil
}

func (r *replay) grow(f *firing) (undo func()) {
	if r.file.Cluster.Machines == nil {
		r.addReplicas(f.plan.count(), r.stageHosts)
	} else {
		f.hosts = r.addMachines(f.plan.count())
	}
	return nil
}

func (r *replay) cut(f *firing) (undo func()) {
	from := cmp.Or(f.plan.From, "all")
	inside := func(p *process) bool { return slices.Contains(f.hosts, p.host) }
	outside := func(p *process) bool {
		return !inside(p) && (from == "all" || from == "stages" && p.holder != nil || from == "gateways" && p.owner != nil)
	}
	heal := r.network.partition(&cut{blocks: func(a, b *process) bool {
		return inside(a) && outside(b) || !f.plan.OneWay && inside(b) && outside(a)
	}})
	if from != "all" && from != "directory" {
		return heal
	}
	reconnect := forAll(f.victims, func(p *process) func() { return loseDirectory(r.world, p) })
	return func() {
		reconnect()
		heal()
	}
}

func (r *replay) losePackets(f *firing) (undo func()) {
	return forAll(f.hosts, func(h *host) func() {
		h.loss = f.plan.Percent / 100
		return func() { h.loss = r.usualLoss() }
	})
}

func (*replay) delayPackets(f *firing) (undo func()) {
	return forAll(f.hosts, func(h *host) func() { return raise(&h.lag, f.plan.Delay.duration()) })
}

// slowEngines leaves them the plan's duty of their speed.
func (*replay) slowEngines(f *firing) (undo func()) {
	return forAll(f.victims, func(p *process) func() { return raise(&p.engine.slowness, int(1/f.plan.Duty)) })
}

func (*replay) squeeze(f *firing) (undo func()) {
	return forAll(f.hosts, func(h *host) func() { return h.squeeze(f.plan.Duty) })
}
