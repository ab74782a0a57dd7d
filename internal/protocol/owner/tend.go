package owner

import (
	"time"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file has the moves that no failure forces: drains, rebalancing and standby copies.

const (
	// maxUnready is how many copies may be catching up at once, to and from one holder.
	maxUnready = 8
	// maxUnreadyMoves is lower, because moves all go to one holder, whose streams share its core.
	maxUnreadyMoves = 2
	// restAfterMove keeps new copies from competing with the rest of a failover.
	restAfterMove = 100 * time.Millisecond
	// maxMovedRebuild keeps very long generations where they are, since a move gives up the standby for a moment.
	maxMovedRebuild = time.Second
	// restAfterResume spreads the new copies of a dead gateway's generations over some time.
	restAfterResume = 3 * time.Second
	// A generation gets a new home if its own has a quarter more load than the lightest, plus imbalance.
	imbalance        = 8
	rehomesEachRound = 32
)

// round is one pass over all generations.
type round struct {
	next     int // index into Owner.generations
	ticks    int
	lightest *placement.Replica
	rehomed  int
	exposed  int

	standbys, moves int // started; see rationAllows
}

func (o *Owner) tendSome(now clock.Time) {
	r := &o.round
	if r.ticks++; r.ticks >= ticksPerRound && r.next >= len(o.generations) {
		o.stats.Exposed = r.exposed
		o.fleet.Resize(len(o.generations))
		*r = round{}
	}
	r.lightest = o.fleet.Lightest()
	for left := len(o.generations)/ticksPerRound + 1; left > 0 && r.next < len(o.generations); left-- {
		g := o.generations[r.next]
		r.next++
		if g.id == 0 {
			o.relaunch(g, now)
			continue
		}
		o.repair(g, now)
		if now >= o.calmUntil {
			o.rehome(g)
		}
		if o.tend(g, now) {
			r.exposed++
		}
	}
}

// relaunch routes a generation that outlived the owner's last instance.
func (o *Owner) relaunch(g *Generation, now clock.Time) {
	if !o.links.Leased(now) {
		return
	}
	if home, err := o.pickRoute(g.positions); err == nil {
		o.launch(g, home, now)
	}
}

// rehome gives a generation a new home if its own is gone or crowded. tend then moves it there.
func (o *Owner) rehome(g *Generation) {
	r := &o.round
	switch {
	case r.lightest == nil:
	case g.home.Abandoned():
		home := r.lightest
		if g.backup != nil && g.backup.Viable() {
			home = g.backup
		}
		g.setHome(home)
	case r.rehomed < rehomesEachRound && g.home.Load() > r.lightest.Load()*5/4+imbalance && g.movable():
		r.rehomed++
		g.setHome(r.lightest)
	}
}

// movable leaves out a generation that is on its way home, since turning round would waste its copies.
func (g *Generation) movable() bool {
	for _, slot := range g.slots {
		if slot.spare != nil && slot.spare.peer.Replica == g.home.Number {
			return false
		}
	}
	return g.slots[0].current.peer.rebuildTime(g) < maxMovedRebuild
}

// tend looks after each stage of a generation, and reports whether one lacks a standby that it should have.
func (o *Owner) tend(g *Generation, now clock.Time) (exposed bool) {
	for stage := range g.slots {
		o.tendStage(g, stage, now)
		slot := &g.slots[stage]
		exposed = exposed || o.wantsStandby(g, slot.current.peer) && (slot.spare == nil || !slot.spare.ready)
	}
	return exposed
}

func (o *Owner) wantsStandby(g *Generation, p *peer) bool {
	return p.reportedAt > 0 && o.config.Standby.Wants(g.history.Len(), p.allowance)
}

// tendStage gives a serving binding the spare that it should have, and hands over to it if it should.
func (o *Owner) tendStage(g *Generation, stage int, now clock.Time) {
	slot := &g.slots[stage]
	current := slot.current
	if current == nil || current.phase != serving {
		return
	}
	if spare := slot.spare; spare != nil && spare.peer.Fitness != placement.Healthy && spare.peer.Fitness != placement.Suspect {
		o.unbind(spare, now)
	}
	p := current.peer
	switch {
	case p.Fitness == placement.Suspect && p.verdict == "" && o.rebuildsWait():
	case p.Fitness >= placement.Suspect:
		o.addSpare(g, stage, wire.Rebuilding, now)
	case current.cutOff:
		if slot.spare == nil {
			if other := o.choose(g, stage, placement.Draining); other != nil {
				o.bind(g, stage, other, wire.Rebuilding, now)
			}
		}
		if slot.spare != nil {
			o.yield(current, "a link to its neighbour was dead", now)
		}
	case p.Fitness == placement.Shunned:
		if slot.spare != nil && slot.spare.copying != nil && !o.wantsStandby(g, p) {
			o.unbind(slot.spare, now)
		}
		o.addSpare(g, stage, wire.Rebuilding, now)
		o.handOver(g, stage, p.shunnedFor, now)
	default:
		o.tendHealthy(g, stage, now)
	}
}

func (o *Owner) tendHealthy(g *Generation, stage int, now clock.Time) {
	slot := &g.slots[stage]
	p, home := slot.current.peer, g.home.At(stage)
	draining := p.Fitness == placement.Draining
	away := home != nil && home != &p.Holder && o.peerOf(home) != slot.avoid
	if slot.spare != nil && slot.spare.role == wire.Rebuilding && !draining {
		o.unbind(slot.spare, now) // the alarm was false
	}
	reason := "rebalancing"
	if draining {
		reason = "it was draining"
	}
	switch {
	case away && slot.spare != nil && &slot.spare.peer.Holder == home:
		if draining || o.announced(g, slot.spare) {
			o.handOver(g, stage, reason, now)
		}
	case now < g.restUntil:
	case away && (draining || now >= o.calmUntil) && p.rebuildTime(g) < maxMovedRebuild && home.HasRoom(o.reservation(g, stage)):
		to := o.peerOf(home)
		if mayCopy(p, to) && to.unready < maxUnreadyMoves && (draining || o.rationAllows(o.round.moves, generationsPerMove, now)) {
			o.round.moves++
			o.unbind(slot.spare, now)
			o.addCopy(g, stage, to, now)
		} else if o.fleet.Recovering {
			o.addStandby(g, stage, now) // it may be long before its turn to move
		}
	case draining:
		o.addSpare(g, stage, wire.Copying, now)
		o.handOver(g, stage, reason, now)
	default:
		o.addStandby(g, stage, now)
	}
}

func (o *Owner) addStandby(g *Generation, stage int, now clock.Time) {
	slot := &g.slots[stage]
	p := slot.current.peer
	if slot.spare != nil || !o.wantsStandby(g, p) {
		return
	}
	if o.fleet.NeedsStandbys(&p.Holder) || o.rationAllows(o.round.standbys, generationsPerStandby, now) {
		if o.addSpare(g, stage, wire.Copying, now); slot.spare != nil {
			o.round.standbys++
		}
	}
}

// announced makes cursors name a spare that has caught up, and reports whether the client has such a
// cursor. A move that waits for that leaves no moment at which a resume would look in the wrong place.
func (o *Owner) announced(g *Generation, spare *binding) bool {
	if !g.resumable || g.history.Len() == g.prompt {
		return true
	}
	if spare.ready && spare.announcedAt == 0 {
		spare.announcedAt = g.history.Len()
		o.announceRoute(g)
	}
	return g.history.Len() > spare.announcedAt
}

func (p *peer) rebuildTime(g *Generation) time.Duration {
	return time.Duration(g.history.Len()) * p.Report.Cost
}

func mayCopy(from, to *peer) bool { return from.unready < maxUnready && to.unready < maxUnready }

// addSpare gives a stage a spare on a healthy holder, if it has none and there is one.
func (o *Owner) addSpare(g *Generation, stage int, role wire.Role, now clock.Time) {
	slot := &g.slots[stage]
	if slot.spare != nil {
		return
	}
	if role == wire.Rebuilding {
		if p := o.choose(g, stage, placement.Healthy); p != nil {
			o.bind(g, stage, p, role, now)
		}
		return
	}
	if p := o.standbyHolder(g, stage); p != nil && mayCopy(slot.current.peer, p) {
		o.addCopy(g, stage, p, now)
	}
}

// standbyHolder keeps a generation's copies in one replica where it can, so that the loss of its
// whole home leaves it on one replica again.
func (o *Owner) standbyHolder(g *Generation, stage int) *peer {
	if g.backup == nil || g.backup == g.home || !g.backup.Viable() {
		g.backup = o.fleet.Backup(g.home)
	}
	slot := &g.slots[stage]
	if g.backup != nil {
		p := o.peerOf(g.backup.At(stage))
		if p != nil && p != slot.current.peer && p != slot.avoid && p.HasRoom(o.reservation(g, stage)) {
			return p
		}
	}
	return o.choose(g, stage, placement.Healthy)
}

// addCopy starts a copy, and opens the links that switching to it would need.
func (o *Owner) addCopy(g *Generation, stage int, p *peer, now clock.Time) {
	o.bind(g, stage, p, wire.Copying, now)
	if source := g.upstream(stage); source.Holder.Instance != 0 {
		o.coder.SendLater(p.link, &wire.Warm{Peer: source.Holder})
	}
	if stage+1 < len(g.slots) && g.slots[stage+1].current.phase == serving {
		o.coder.SendLater(g.slots[stage+1].current.peer.link, &wire.Warm{Peer: p.address})
	}
}

// handOver starts the switch to a spare that has caught up, at one stage of a generation at a time.
func (o *Owner) handOver(g *Generation, stage int, reason string, now clock.Time) {
	spare := g.slots[stage].spare
	if spare == nil || !spare.ready || spare.peer.Fitness != placement.Healthy {
		return
	}
	for _, slot := range g.slots {
		if slot.current.phase != serving {
			return
		}
	}
	o.yield(g.slots[stage].current, reason, now)
}

func (o *Owner) yield(b *binding, reason string, now clock.Time) {
	b.phase, b.reason = yielding, reason
	o.send(b.peer, &wire.Yield{Ref: wire.Ref{Binding: b.id}}, now)
}
