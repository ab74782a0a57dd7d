package sim

import (
	"time"

	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has a gateway on a host pay for each turn of its lock, and serve its events in a real node's order.
// So one that is given more than it can do falls behind as a real one would.

type lock struct {
	line   turns.Line[func(clock.Time)]
	wanted bool // a turn is among the main thread's tasks
	paid   steer.Effort
}

// hasLock is false for a stage, whose events share one thread with its model, and come in no crowds.
func (p *process) hasLock() bool { return p.world.costs.ofLock && p.host != nil && p.owner != nil }

func (p *process) awaitLock(q turns.Queue, handle func(clock.Time)) {
	p.lock.line.Join(q, handle)
	p.wantTurn()
}

func (p *process) wantTurn() {
	if l := &p.lock; !l.wanted {
		l.wanted = true
		p.main.add(p.takeTurn)
	}
}

// takeTurn acts at once, like any task. What the thread owes by then stands for the time that has passed.
func (p *process) takeTurn() {
	l := &p.lock
	l.wanted = false
	l.line.Begin()
	for handle, ok := l.line.Next(p.main.owed); ok && !p.dead; handle, ok = l.line.Next(p.main.owed) {
		handle(p.clock())
		p.payForEffort()
	}
	if p.settle(); l.line.Begin() {
		p.wantTurn()
	}
}

// takeRequest has a gateway route a request or refuse it.
func (p *process) takeRequest(offer func(clock.Time)) {
	p.turnIn(turns.Crowd, func(now clock.Time) {
		if p.hasLock() {
			p.charge(p.world.costs.routed * time.Duration(p.owner.Listed()))
		}
		offer(now)
	})
}

func (p *process) tickMachine(now clock.Time) {
	if p.machine.Tick(now); p.hasLock() {
		p.owner.Ticked(now, now+p.payForEffort())
	}
}

// payForEffort charges what the gateway's policy has done since the last call, and returns that.
func (p *process) payForEffort() time.Duration {
	c, done, paid := &p.world.costs, p.owner.Effort(), p.lock.paid
	cost := c.change*time.Duration(done.Changes-paid.Changes) + c.visit*time.Duration(done.Visits-paid.Visits) +
		c.looked*time.Duration(done.Looked-paid.Looked) + c.settled*time.Duration(done.Settled-paid.Settled)
	p.lock.paid = done
	p.charge(cost)
	return cost
}
