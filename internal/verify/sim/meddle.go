package sim

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/wire"
)

const meddled = "the simulator meddled"

// meddle is a policy that acts at random: it calls gateways' and stages' verbs, beside their own policies
// and with no regard for what is wise or even possible. That may cost time, and must break no promise.
func meddle(w *world, _ *process) (stop func()) {
	left, gap := 1+w.random.IntN(200), between(w.random, time.Millisecond, 100*time.Millisecond)
	// A few verbs at a time pile up in ways that an even mix of all would not.
	some := verbs
	if w.chance(0.5) {
		some = []verb{addSpare, oneOf(w.random, verbs...), oneOf(w.random, verbs...), oneOf(w.random, verbs...)}
	}
	var next func()
	next = func() {
		if left--; left < 0 {
			return
		}
		if p := w.pick(func(p *process) bool { return p.owner != nil && !p.paused && p.owner.Live() > 0 }); p != nil {
			p.turn(func(now clock.Time) { w.meddleWith(p, some, now) })
		}
		if p := w.pick(func(p *process) bool { return p.holder != nil && !p.paused && !p.holder.Empty() }); p != nil {
			p.turn(p.scheduler.interrupt)
		}
		w.after(w.upTo(gap), next)
	}
	w.after(w.upTo(gap), next)
	w.meddling, w.randomJobs = true, oneOf(w.random, 0, 0.2, 1)
	since := w.now
	return func() {
		left, w.meddling, w.randomJobs = 0, false, 0
		for _, p := range w.stagesWhere(anyStage) { // it may delay any stream
			w.reportFault(p, since, w.now, audit.Fault{Cut: true, Beside: true})
		}
	}
}

// giveUp reports that a whim takes a holder's work. That is a fault of that holder alone, until its permit is over.
func (m *whim) giveUp() *owner.Peer {
	for _, p := range m.stagesWhere(func(p *process) bool { return p.links.Instance() == m.peer.Address.Instance }) {
		m.reportFault(p, m.world.now, m.world.now+max(m.peer.PermitEnd()-m.now, 0)+m.permit, audit.Fault{Lingers: true})
	}
	return m.peer
}

func (w *world) reportFault(p *process, from, until clock.Time, f audit.Fault) {
	if w.allFaults {
		f.PID, f.At, f.Until = p.pid, time.Unix(0, int64(from)), time.Unix(0, int64(until))
		w.checker.AddFault(f)
	}
}

// whim is the arguments of a verb.
type whim struct {
	*world
	gateway    *steer.Gateway
	generation *owner.Generation
	stage      int
	peer       *owner.Peer
	now        clock.Time
	seen       []*owner.Binding // see someCopy
}

// someCopy mostly returns one of the stage's copies. It may also be the current binding, one that an earlier verb has ended, or nil.
func (m *whim) someCopy() *owner.Binding {
	copies := m.generation.Copies(m.stage)
	m.seen = append(append(m.seen, copies...), m.generation.Current(m.stage), nil)
	if len(copies) > 0 && m.chance(0.8) {
		return oneOf(m.random, copies...)
	}
	return oneOf(m.random, m.seen...)
}

func (w *world) meddleWith(p *process, some []verb, now clock.Time) {
	peers := p.owner.Peers()
	if len(peers) == 0 {
		return
	}
	m := whim{world: w, gateway: p.owner, generation: oneOf(w.random, p.owner.Generations()...), peer: oneOf(w.random, peers...), now: now}
	if m.stage = m.peer.Stage; w.chance(0.1) {
		m.stage = w.random.IntN(w.stages)
	}
	for range 1 + w.random.IntN(3) {
		v := oneOf(w.random, some...)
		w.say("%v meddles: %s, stage %d, %s", p, v.name, m.stage, m.peer.Address.Name)
		before := m.gateway.Counts()
		if v.call(&m); m.gateway.Counts() != before {
			w.reach(meddledMove)
		}
	}
}

// launchWrongly offers a generation that has no route one with two stages swapped, or with one too few
// or too many. It follows every event, because the gateway's own policy would soon give it a right one.
func (w *world) launchWrongly(gateway *steer.Gateway, now clock.Time) {
	for i := range gateway.Live() {
		g := gateway.Generation(i)
		if g.Routed() {
			continue
		}
		route := make([]*owner.Peer, w.stages)
		for _, p := range gateway.Peers() {
			route[p.Stage] = p
		}
		switch a, b := w.random.IntN(w.stages), w.random.IntN(w.stages); {
		case a != b:
			route[a], route[b] = route[b], route[a]
		case w.chance(0.5):
			route = slices.Delete(route, a, a+1)
		default:
			route = append(route, route[a])
		}
		w.reach(wrongRoute)
		gateway.Launch(g, route, now)
	}
}

type verb struct {
	name string
	call func(*whim)
}

var (
	addSpare = verb{"AddSpare", func(m *whim) {
		kind := owner.Spare{Copy: m.chance(0.7), Stored: m.chance(0.5), Urgent: m.chance(0.3), Force: m.chance(0.3), Adopt: m.chance(0.5)}
		m.gateway.AddSpare(m.generation, m.stage, m.peer, kind, m.now)
	}}
	handOver = verb{"HandOver", func(m *whim) { m.gateway.HandOver(m.generation, m.stage, meddled, m.chance(0.5), m.now) }}

	verbs = []verb{
		addSpare, addSpare, addSpare, handOver, handOver,
		{"DropSpare", func(m *whim) { m.gateway.DropSpare(m.generation, m.stage, m.now) }},
		{"Load", func(m *whim) {
			m.gateway.Load(m.someCopy(), oneOf(m.random, wire.InTime, wire.CatchingUp, wire.AtOnce), m.now)
		}},
		{"Drop", func(m *whim) { m.gateway.Drop(m.someCopy(), m.now) }},
		{"Prefer", func(m *whim) { m.gateway.Prefer(m.someCopy(), m.now) }},
		{"Preempt", func(m *whim) { m.gateway.Preempt(m.generation, m.now) }},
		{"CallOff", func(m *whim) { m.gateway.CallOff(m.generation, m.now) }},
		{"Detour", func(m *whim) { m.gateway.Detour(m.generation, m.stage, m.now) }},
		{"Announce", func(m *whim) { m.gateway.Announce(m.someCopy(), m.now) }},
		{"Revoke", func(m *whim) { m.gateway.Revoke(m.giveUp(), meddled) }},
		{"Reinstate", func(m *whim) { m.gateway.Reinstate(m.peer, m.now) }},
		{"Withhold", func(m *whim) { m.gateway.Withhold(m.chance(0.5)) }},
		{"Forget", func(m *whim) { m.gateway.Forget(m.giveUp(), meddled) }},
		{"Poll", func(m *whim) { m.gateway.Poll(m.peer, m.now) }},
		{"SendCache", func(m *whim) {
			m.gateway.Advise(m.peer, &wire.SendCache{To: oneOf(m.random, m.gateway.Peers()...).Address}, m.now)
		}},
	}
)
