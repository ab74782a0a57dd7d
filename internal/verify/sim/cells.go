package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/sys/clock"
)

// ticket is a request at a gateway, which runs it or has it relayed.
type ticket struct {
	gateway    *process
	sink       owner.Sink
	generation *owner.Generation
	relayed    *relay.Stream
	asked      bool // other cells were
	request    *owner.Request
	offeredAt  clock.Time
}

func (t *ticket) offer(request *owner.Request, client relay.Client, now clock.Time) {
	t.sink, t.request, t.offeredAt = client, request, now
	t.relayed = t.gateway.owner.Relay.Offer(request, client, now)
	if t.asked = t.relayed != nil; !t.asked {
		client.Answered(t.StartHere(request, now))
	}
}

// waitsOn reports whether an answer is not yet one. A patient request is then offered again, as baton.Gateway.Generate does.
func (t *ticket) waitsOn(err error, client relay.Client) bool {
	if !errors.Is(err, placement.ErrMeasuring) {
		return false
	}
	w := t.gateway.world
	w.after(8*time.Millisecond+w.upTo(4*time.Millisecond), func() {
		t.gateway.turnIn(turns.Crowd, func(now clock.Time) {
			switch t.request.Patient = now-t.offeredAt < 800*time.Millisecond; {
			case t.sink == nil:
			case t.request.Patient && t.gateway.owner.Measuring(t.sink):
				client.Answered(err)
			default:
				client.Answered(t.StartHere(t.request, now))
			}
		})
	})
	return true
}

func (t *ticket) StartHere(request *owner.Request, now clock.Time) (err error) {
	if t.generation, err = t.gateway.owner.Generate(request, t.sink, now); err == nil {
		t.relayed = nil
	}
	return err
}

func (t *ticket) cancel(now clock.Time) {
	if t.generation == nil && t.relayed == nil {
		t.sink = nil
	}
	if t.relayed != nil {
		t.relayed.Cancel(owner.ErrCancelled)
	} else if t.generation != nil {
		t.gateway.owner.Cancel(t.generation, owner.ErrCancelled, now)
	}
}

func (t *ticket) handOffRelayed(clock.Time) {
	if t.relayed != nil {
		t.relayed.HandOff()
	}
}

// divide makes cells so small that most faults meet an edge: a cell's last gateway, or its last holder of a stage.
// With gateways to spare, a replica that joins may make another cell.
func divide(s *setup, random *rand.Rand) {
	count, peers, gateways := oneOf(random, 2, 2, 3), oneOf(random, 1, 2, 2, 3), oneOf(random, 1, 1, 2)
	s.replicas = max(s.replicas, count*peers+random.IntN(peers))
	s.gateways = (count + random.IntN(2)) * gateways
	s.cellSize = cells.Size{Stages: peers * s.stages, Peers: peers, Gateways: gateways, Machine: oneOf(random, 0, s.stages)}
}

// cellsReached is how many cells have run a client's tries. Each bounds its own losses.
func (c *client) cellsReached() int {
	reached := map[int]bool{}
	for _, generation := range c.generations {
		reached[c.world.cellOf[generation]] = true
	}
	return max(len(reached), 1)
}

// lostToChecks counts the processes that a poison has ended with no request's help. A larger fleet has more checks.
func (w *world) lostToChecks() (count int) {
	for _, p := range w.processes {
		if p.dead && p.engine.unlucky {
			count++
		}
	}
	return count
}

// publishDeal puts a gateway's division of the fleet in its record, within half a second as a real one does.
func (p *process) publishDeal() {
	if p.info.Scope == p.owner.Scope() || p == p.world.directory.ignoresScopeOf {
		return
	}
	p.info.Scope, p.info.Serial = p.owner.Scope(), p.owner.Dealt().Serial
	w := p.world
	var publish func()
	publish = func() {
		switch l := p.lease; {
		case p.dead:
		case l == nil || p.paused || !w.directory.reachable(p):
			w.after(renewEvery, publish)
		default:
			l.Meta = p.info.Encode()
			l.version++
			w.directory.changed()
		}
	}
	w.after(renewEvery, publish)
}

// keepDeal has a gateway read the stored deal of cells, and replace it if no other has meanwhile.
func (p *process) keepDeal() {
	w, s := p.world, &p.world.directory
	if p.dead {
		return
	}
	w.after(steer.DealEvery, p.keepDeal)
	read := s.deal
	switch {
	case p.paused, p == s.hidesDealsFrom, !p.owner.AwaitsDeal() && p.owner.Cell() == 0 && read.Serial == 0: // a small fleet's gateways have nothing to do
		return
	case !s.reachable(p):
		p.turn(p.owner.DealAlone)
		return
	}
	p.turn(func(now clock.Time) {
		next := p.owner.ReviewDeal(read, now)
		if next == nil {
			return
		}
		w.after(2*w.latency, func() {
			if !s.reachable(p) {
				return
			}
			if s.deal.Equal(read) {
				s.deal, _ = cells.Decode(next().Encode())
				w.say("%v stores deal %d, of %d cells", p, s.deal.Serial, s.deal.Cells)
			}
			stored := s.deal
			p.turn(func(now clock.Time) { p.owner.ReviewDeal(stored, now) })
		})
	})
}
