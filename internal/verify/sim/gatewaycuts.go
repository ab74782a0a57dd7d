package sim

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/verify/audit"
)

// This file has the faults of gateways and of the directory, which are no excuse for a step that runs twice.

var gatewayCut = namedFault{"cut of a gateway", unplugGateway}

// linkSpread is how far apart TCP's timers bring a machine's connections back. A stage gets longer than that.
const linkSpread = 1200 * time.Millisecond

// unplugGateway cuts a gateway off from all stages. Its links come back one by one, and a client may resume meanwhile.
func unplugGateway(w *world, _ *process) func() {
	gateway := w.pick(func(p *process) bool { return p.owner != nil })
	if gateway == nil {
		return nil
	}
	var heals []func()
	for _, p := range w.stagesWhere(anyStage) {
		heals = append(heals, w.network.partition(&cut{victim: gateway, blocks: func(from, to *process) bool {
			return around(gateway)(from, to) && around(p)(from, to)
		}}))
	}
	reconnect := isolate(w, gateway)
	return func() {
		reconnect()
		for _, heal := range heals {
			w.after(w.upTo(linkSpread), heal)
		}
		w.after(w.upTo(linkSpread), func() { resume(w, nil) })
	}
}

func (c *cut) parts(a, b *process) bool { return c.blocks(a, b) || c.blocks(b, a) }

// unplugs reports whether a cut keeps a gateway from every stage, so that it can blame none of them.
func (w *world) unplugs(c *cut, gateway *process) bool {
	reached := func(p *process) bool { return p.holder != nil && !c.parts(p, gateway) }
	return gateway.owner != nil && !c.ofStage && !slices.ContainsFunc(w.processes, reached)
}

// reportLapses tells the checker when stages had lost their leases. They were fenced then, however well they were.
func (w *world) reportLapses() {
	for _, p := range w.processes {
		for _, lapse := range p.unleased[1:] {
			if p.holder != nil && lapse.from < w.now {
				w.checker.AddFault(audit.Fault{PID: p.pid, At: time.Unix(0, int64(lapse.from)), Until: time.Unix(0, int64(min(lapse.until, w.now))), Cut: true, Lingers: true, Fenced: true})
			}
		}
	}
}

// reportLostDeposits is for a process that dies. It may be the last that had what a halted stage left: see the README's
// restart-loses-left-results.
func (w *world) reportLostDeposits(gateway *process) {
	for _, p := range w.processes {
		last := slices.Contains(p.leftWith, gateway) && !slices.ContainsFunc(p.leftWith, func(g *process) bool { return !g.dead })
		if last && p.timedOutAt != 0 && (!p.dead || w.now-p.diedAt < resultsLimit) {
			w.reportFault(p, w.now-resultsLimit, w.now, audit.Fault{})
		}
	}
}
