package main

import (
	"sync"
	"time"
)

// Paced traffic has the shape of bench/workloads/real-speed.json: about 20 tokens a second for each stream.
const (
	pacedStreams  = 6000
	pacedReplicas = 40
	pacedDelay    = 11 * time.Millisecond
)

// ramp is how long a run's streams take to start. It is one generation's length, so that from then
// on generations end and begin at an even rate.
func (r run) ramp() time.Duration { return generationTokens * stages * r.Delay }

func (r run) startOf(stream int) time.Duration {
	return r.ramp() * time.Duration(stream) / time.Duration(r.Streams)
}

// A pacer holds a library stage's outputs for the step delay. Like baton, it lets those whose delays
// end within a quarter of the delay leave together, which saves wake-ups and writes.
type pacer struct {
	delay time.Duration
	send  func(frame []byte)
	flush func()

	mu      sync.Mutex
	waiting []heldFrame // in the order in which they are due
	timer   *time.Timer
}

type heldFrame struct {
	frame []byte
	due   time.Time
}

// pacedHandler is the stage's handler. If the run has a delay, it passes on nothing itself, and its
// frames go to send later, with a call of flush after each group.
func (s stageSpec) pacedHandler(send func(frame []byte), flush func()) handler {
	step := s.handler()
	if s.Delay == 0 {
		return step
	}
	p := &pacer{delay: s.Delay, send: send, flush: flush}
	p.timer = time.AfterFunc(time.Hour, p.release)
	copies := make([][]byte, s.Streams)
	return func(frame []byte) []byte {
		stream := int(le.Uint32(frame) &^ freshBit)
		starting := s.Stage == 0 && copies[stream] == nil
		copies[stream] = append(copies[stream][:0], step(frame)...)
		out := copies[stream]
		if starting {
			time.AfterFunc(s.startOf(stream), func() { p.hold(out) })
		} else {
			p.hold(out)
		}
		return nil
	}
}

func (p *pacer) hold(frame []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, heldFrame{frame, time.Now().Add(p.delay)})
	if len(p.waiting) == 1 {
		p.timer.Reset(p.delay)
	}
}

// release sends the first group if all of it is due, and waits for it or for the next.
func (p *pacer) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.waiting) > 0 {
		group := p.firstGroup()
		if left := time.Until(group[len(group)-1].due); left > 0 {
			p.timer.Reset(left)
			return
		}
		for _, held := range group {
			p.send(held.frame)
		}
		p.flush()
		p.waiting = p.waiting[:copy(p.waiting, p.waiting[len(group):])]
	}
}

func (p *pacer) firstGroup() []heldFrame {
	latest := p.waiting[0].due.Add(p.delay / 4)
	for i, held := range p.waiting {
		if held.due.After(latest) {
			return p.waiting[:i]
		}
	}
	return p.waiting
}

// noFlush is for the libraries, which decide for themselves when to write.
func noFlush() {}
