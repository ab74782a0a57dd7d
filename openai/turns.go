package openai

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"
)

const (
	// requestsPerTurn is how many new requests may begin before other input is attended to. They take some milliseconds.
	requestsPerTurn = 64
	// So many refusals of requests that are not parsed count as one request.
	refusalsPerRequest = 8
	// maxLineWait is the wait for a turn beyond which more requests come than can be parsed.
	maxLineWait = 400 * time.Millisecond
)

// turns keeps a flood of new requests from standing before tokens and the lease.
//
// Go runs whatever is ready in order, so with thousands of requests ready, a frame from a stage would wait
// for them all. Here a request's goroutine parks as soon as its first bytes have come, which costs little,
// and they go on a few at a time. A request that finds no crowd does not wait.
type turns struct {
	next    chan struct{}
	refused atomic.Int32 // unparsed, since the present turn began
	waited  atomic.Int64 // a time.Duration: that of the latest request to leave the line
}

func newTurns() *turns { return &turns{next: make(chan struct{}, requestsPerTurn)} }

// startTurns gives turns until ctx ends, and from then on nobody waits.
func startTurns(ctx context.Context) (*turns, error) {
	line, err := openInputLine(ctx)
	if err != nil {
		return nil, err
	}
	t := newTurns()
	go t.give(ctx, line.wait)
	return t, nil
}

func (t *turns) give(ctx context.Context, yield func()) {
	defer close(t.next)
	for {
		spared := min(int(t.refused.Swap(0)), refusalsPerRequest*requestsPerTurn) * (refusalsPerRequest - 1) / refusalsPerRequest
		for range requestsPerTurn + spared {
			select {
			case t.next <- struct{}{}:
			case <-ctx.Done():
				return
			}
		}
		yield()
	}
}

// await returns when the request that begins with some bytes may go on. Probes and resumes never wait.
// A false claim to be one only passes this line, and is judged like any other request.
func (t *turns) await(beginning []byte) {
	if t == nil {
		return
	}
	select {
	case <-t.next:
	default:
		head, _, _ := bytes.Cut(beginning, []byte("\r\n\r\n"))
		isNew := bytes.HasPrefix(head, []byte("POST")) && !bytes.Contains(bytes.ToLower(head), []byte("\nlast-event-id:"))
		if isNew {
			began := time.Now()
			<-t.next
			t.waited.Store(int64(time.Since(began)))
		}
	}
}

// endPeriod returns how long new requests now wait.
func (t *turns) endPeriod() time.Duration { return time.Duration(t.waited.Swap(0)) }
