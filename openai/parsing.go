package openai

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// lane is a kind of parsing that can cost far more than receiving its bytes did.
type lane int

const (
	// largeBodies take several times their size, and a whole core.
	largeBodies lane = iota
	// smallFields are the model's fields in any other body. Some numbers take 40 µs each to read.
	smallFields

	lanes
	turnsPerLane = 2
)

// parsing has the turns of a server, or those of one key. A request waits for as long as its client does.
// Resumes have the second half, so that they never stand behind new requests.
type parsing [2 * lanes]*semaphore.Weighted

func newParsing() (p parsing) {
	for l := range p {
		p[l] = semaphore.NewWeighted(turnsPerLane)
	}
	return p
}

// laneOf returns the lane in which a request does some kind of parsing.
func (c *claim) laneOf(kind lane) lane {
	if c.resume {
		return lanes + kind
	}
	return kind
}

// await gives a key one turn at a time, unless there is no other key. It first waits for its own turn,
// so that its line does not stand before other keys.
func (p parsing) await(ctx context.Context, a *account, l lane) (done func(), err error) {
	own := int64(turnsPerLane)
	if a.alone {
		own = 1
	}
	if err := a.parsing[l].Acquire(ctx, own); err != nil {
		return nil, err
	}
	if err := p[l].Acquire(ctx, 1); err != nil {
		a.parsing[l].Release(own)
		return nil, err
	}
	return func() {
		p[l].Release(1)
		a.parsing[l].Release(own)
	}, nil
}

// heldTurn is a turn that a request gives up while it waits for something else.
type heldTurn struct {
	await func() (done func(), err error)
	done  func() // nil while it is not held
}

func (t *heldTurn) take() (err error) {
	t.done, err = t.await()
	return err
}

func (t *heldTurn) release() {
	if t.done != nil {
		t.done()
		t.done = nil
	}
}

func (t *heldTurn) aside(wait func()) {
	t.release()
	wait()
	_ = t.take() // It fails only if the client has left.
}
