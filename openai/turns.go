package openai

import (
	"bytes"
	"context"
)

// requestsPerTurn is how many new requests may begin before other input is attended to. They take some milliseconds.
const requestsPerTurn = 64

// turns keeps a flood of new requests from standing before tokens and the lease.
//
// Go runs whatever is ready in order, so with thousands of requests ready, a frame from a stage would wait
// for them all. Here a request's goroutine parks as soon as its first bytes have come, which costs little,
// and they go on a few at a time. A request that finds no crowd does not wait.
type turns chan struct{}

// startTurns gives turns until ctx ends, and from then on nobody waits.
func startTurns(ctx context.Context) (turns, error) {
	line, err := openInputLine(ctx)
	if err != nil {
		return nil, err
	}
	t := make(turns, requestsPerTurn)
	go t.give(ctx, line.wait)
	return t, nil
}

func (t turns) give(ctx context.Context, yield func()) {
	defer close(t)
	for {
		for range requestsPerTurn {
			select {
			case t <- struct{}{}:
			case <-ctx.Done():
				return
			}
		}
		yield()
	}
}

// await returns when the request that begins with some bytes may go on. Probes and resumes never wait.
// A false claim to be one only passes this line, and is judged like any other request.
func (t turns) await(beginning []byte) {
	select {
	case <-t:
	default:
		isNew := bytes.HasPrefix(beginning, []byte("POST")) && !bytes.Contains(bytes.ToLower(beginning), []byte("\nlast-event-id:"))
		if isNew && t != nil {
			<-t
		}
	}
}
