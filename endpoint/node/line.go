package node

import "fernhollow.example/baton/internal/sys/clock"

// This file orders those that wait for a node's lock. Behind thousands of requests, its links, its lease
// and its signs of life would be so late that it would be taken for lost.

// crowdPlaces is how many of a crowd may wait at the lock itself. It gives them about the share of a large fleet's links.
const crowdPlaces = 256

type line struct {
	crowd  chan struct{}
	glance chan func(now clock.Time)
}

func newLine() line {
	return line{crowd: make(chan struct{}, crowdPlaces), glance: make(chan func(clock.Time), 1)}
}

func (l line) join()  { l.crowd <- struct{}{} }
func (l line) leave() { <-l.crowd }

func (n *Node) lock() {
	n.mu.Lock()
	select {
	case look := <-n.line.glance:
		look(clock.Now())
	default:
	}
}

// InspectBatched is Inspect for callers that come in crowds.
func (n *Node) InspectBatched(look func(now clock.Time)) {
	n.line.join()
	defer n.line.leave()
	n.Inspect(look)
}

// Glance is Inspect for a sign of life. Whoever gets the lock next runs look, so it is late only if the node is stuck.
func (n *Node) Glance(look func(now clock.Time)) {
	done := make(chan struct{})
	n.line.glance <- func(now clock.Time) {
		look(now)
		close(done)
	}
	go n.Inspect(func(clock.Time) {}) // in case nobody else comes
	<-done
}
