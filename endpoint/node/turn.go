package node

import (
	"context"
	"time"

	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file is what happens in one turn of the node's lock.

const (
	// Batched events are a crowd while they come within crowdGap of each other.
	crowdGap = 500 * time.Microsecond
	// crowdWait is the longest that a crowd's messages wait.
	crowdWait = 2 * time.Millisecond
)

// Do applies an event under the node's lock, and sends what comes of it. The event may run on another goroutine.
// It does nothing and returns false once the node has stopped.
func (n *Node) Do(event func(now clock.Time)) bool { return n.run(turns.Vital, true, event) }

// DoBatched is Do for events that come in crowds, such as new requests. However many wait, they hold no other kind up.
// If the last one was only a moment ago, what comes of this one waits for company, so that a crowd wakes each peer
// once and its tokens go round together. A lone event never waits.
func (n *Node) DoBatched(event func(now clock.Time)) bool { return n.run(turns.Crowd, true, event) }

// Inspect runs a function that sends nothing under the node's lock, even after the node has stopped.
// It waits for no event but those of the present turn, so it is late only if the node is stuck.
func (n *Node) Inspect(look func(now clock.Time)) { n.run(turns.Looks, false, look) }

// InspectBatched is Inspect for callers that come in crowds.
func (n *Node) InspectBatched(look func(now clock.Time)) { n.run(turns.Crowd, false, look) }

// Until waits for a condition, which is checked under the lock. It reports false if ctx ended or
// the node stopped first. It polls, so it is for rare things such as the end of a drain.
func (n *Node) Until(ctx context.Context, condition func(now clock.Time) bool) bool {
	return n.poll(ctx, turns.Vital, condition)
}

// UntilBatched is Until for callers that come in crowds.
func (n *Node) UntilBatched(ctx context.Context, condition func(now clock.Time) bool) bool {
	return n.poll(ctx, turns.Crowd, condition)
}

func (n *Node) poll(ctx context.Context, q turns.Queue, condition func(now clock.Time) bool) bool {
	met := false
	for check := func(now clock.Time) { met = condition(now) }; n.run(q, true, check); {
		if met || !n.sleep(ctx, 10*time.Millisecond) {
			return met
		}
	}
	return false
}

// run returns once an event has had its turn, and reports whether it ran.
func (n *Node) run(q turns.Queue, sends bool, event func(now clock.Time)) bool {
	w, _ := waiters.Get().(*waiter)
	w.event, w.queue, w.sends, w.ran, w.done = event, q, sends, false, false
	for n.line.join(w); n.line.await(w); {
		batched := n.takeTurn(w)
		n.post.deliver()
		if batched { // after the writes, or slow ones would make the next event seem alone
			n.batchedAt.Store(int64(clock.Now()))
		}
	}
	ran := w.ran
	w.event = nil
	waiters.Put(w)
	return ran
}

// takeTurn applies the events that wait, and ticks once for them all. It reports whether some were batched.
func (n *Node) takeTurn(holder *waiter) (batched bool) {
	defer n.line.endTurn(holder)
	defer n.commitAudit()
	needsTick, now := false, clock.Now()
	for w := n.line.next(now); w != nil; w = n.line.next(now) {
		if w.ran = !w.sends || !n.stopped; w.ran {
			w.event(now)
		}
		switch {
		case !w.ran || !w.sends:
		case w.queue != turns.Crowd:
			needsTick = true
		case needsTick:
		case batched || now-clock.Time(n.batchedAt.Load()) <= crowdGap:
			batched = true
			n.postpone(now)
		default: // it is alone, or the first of a crowd
			batched, needsTick = true, true
		}
		now = clock.Now()
	}
	if needsTick {
		n.tick(now)
	}
	if batched {
		n.batchedAt.Store(int64(clock.Now()))
	}
	return batched
}

func (n *Node) postpone(now clock.Time) {
	n.links.Postpone()
	n.resumeAt = min(n.resumeAt, now+crowdWait)
	n.wakeBy(n.resumeAt)
}

func (n *Node) tick(now clock.Time) {
	if now >= n.resumeAt {
		n.links.Resume()
		n.resumeAt = clock.Never
	}
	n.links.Tick(now)
	n.court.Tick(now)
	n.joinGuest(now)
	n.machine.Tick(now)
	n.links.Flush(now)
	if n.lease != nil {
		n.load.Store(int64(n.config.Load()))
	}
	n.wakeBy(min(n.links.Deadline(), n.court.Deadline(), n.machine.Deadline(), n.resumeAt))
}

func (n *Node) wakeBy(deadline clock.Time) {
	if deadline < n.wakeAt {
		n.wakeAt = deadline
		n.alarm.Set(deadline)
	}
}

func (n *Node) keepTime() {
	for rang := func(clock.Time) { n.wakeAt = clock.Never }; n.alarm.Wait(); {
		n.Do(rang)
	}
}
