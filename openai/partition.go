package openai

import (
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/sys/rawio"
)

// While part of the fleet runs without the directory, both sides of a partition can serve. A stream that
// has lost its client must then end, or its steps would run again in its resume on the other side.
//
// At other times the resume takes the work over, and a stream may outlast any trouble of its client's.

// clientPatience outlasts keepAliveGap and one lost packet.
const clientPatience = 1500 * time.Millisecond

// closeIfStranded watches a resumable stream's client until stop is called. The stream's own goroutine
// cannot, since it may be stuck in a write to that client.
func (c *connection) closeIfStranded(mayBeSplit func() bool) (stop func()) {
	var stopped atomic.Bool
	var look func()
	look = func() {
		switch silence := c.unanswered(); {
		case stopped.Load():
		case silence > clientPatience && mayBeSplit():
			_ = c.Conn.Conn.Close() // which also ends the request's context
		default:
			time.AfterFunc(inStep(max(clientPatience-silence, timerGrain)), look)
		}
	}
	time.AfterFunc(inStep(clientPatience), look)
	return func() { stopped.Store(true) }
}

// unanswered is [rawio.Unanswered].
func (c *connection) unanswered() (silence time.Duration) {
	if c.socket != nil {
		_ = c.socket.Control(func(fd uintptr) { silence = rawio.Unanswered(fd) })
	}
	return silence
}
