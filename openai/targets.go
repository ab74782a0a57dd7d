package openai

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton"
)

// This file listens to the gateways that resumes are passed on to. An answer may rightly take long, so only
// the pulse shows that one has frozen, and the client cannot hear that: it has the pulse of this gateway.

// relaySilence is how long a reply and the pulse must both have stopped for the reply to be cut. It is what a client allows.
const relaySilence = 2500 * time.Millisecond

var errNoPulse = errors.New("its pulse has stopped")

// targets has one listener for each gateway that is in use, since a gateway takes fewer listeners than resumes.
type targets struct {
	mu  sync.Mutex
	all map[baton.OtherGateway]*target
}

// target counts time in ticks, so that a pause of this process is not taken for a silence of the other.
type target struct {
	stop  context.CancelFunc
	known chan struct{} // closed at the first beat or failure

	// Guarded by the lock of the targets.
	calls map[*call]struct{}
	quiet time.Duration
	err   error // why the latest try brought no beat
}

// call is one resume at a target.
type call struct {
	io.ReadCloser // the reply's body, once it has come
	hangUp        context.CancelCauseFunc
	answered      atomic.Bool
	// reads is odd while we wait for more of the reply. A slow client so makes no silence.
	reads atomic.Uint64

	// Guarded by the lock of the targets.
	lastReads uint64
	quiet     time.Duration
}

func (c *call) Read(p []byte) (int, error) {
	c.reads.Add(1)
	defer c.reads.Add(1)
	return c.ReadCloser.Read(p)
}

// watch runs send if the gateway has a pulse, and ends its context if that stops.
func (ts *targets) watch(ctx context.Context, other baton.OtherGateway, send func(context.Context, *call) error) error {
	c := &call{}
	ctx, c.hangUp = context.WithCancelCause(ctx)
	defer c.hangUp(nil)
	t := ts.join(other, c)
	defer ts.leave(other, c)
	select {
	case <-t.known:
	case <-ctx.Done():
	}
	ts.mu.Lock()
	err := cmp.Or(t.err, context.Cause(ctx))
	ts.mu.Unlock()
	if err != nil {
		return err
	}
	return send(ctx, c)
}

func (ts *targets) join(other baton.OtherGateway, c *call) *target {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.all[other]
	if t == nil {
		ctx, stop := context.WithCancel(context.Background())
		t = &target{stop: stop, known: make(chan struct{}), calls: map[*call]struct{}{}}
		ts.all[other] = t
		go ts.follow(ctx, other, t)
		go ts.judge(ctx, t)
	}
	t.calls[c] = struct{}{}
	return t
}

func (ts *targets) leave(other baton.OtherGateway, c *call) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.all[other]
	delete(t.calls, c)
	if len(t.calls) == 0 {
		t.stop()
		delete(ts.all, other)
	}
}

// follow dials again when a pulse ends, since a gateway that has too many listeners closes some.
func (ts *targets) follow(ctx context.Context, other baton.OtherGateway, t *target) {
	setKnown := sync.OnceFunc(func() { close(t.known) })
	note := func(err error) {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		if t.err = err; err == nil {
			t.quiet = 0
		}
		setKnown()
	}
	for ; ctx.Err() == nil; time.Sleep(pulseInterval) {
		heard := false
		err := listenToPulse(ctx, other, func([]byte) {
			heard = true
			note(nil)
		})
		if !heard {
			note(err)
		}
	}
}

// judge hangs up on the calls that are lost. A reply that still flows is spared, since the pulse ends first in a shutdown.
func (ts *targets) judge(ctx context.Context, t *target) {
	for ; ctx.Err() == nil; time.Sleep(pulseInterval) {
		ts.mu.Lock()
		if t.quiet >= relayPulseTime {
			t.err = cmp.Or(t.err, errNoPulse)
		}
		for c := range t.calls {
			if reads := c.reads.Load(); reads != c.lastReads || reads%2 == 0 {
				c.lastReads, c.quiet = reads, 0
			}
			if !c.answered.Load() && t.quiet >= relayPulseTime || min(t.quiet, c.quiet) >= relaySilence {
				c.hangUp(errNoPulse)
			}
			c.quiet += pulseInterval
		}
		t.quiet += pulseInterval
		ts.mu.Unlock()
	}
}

// listenToPulse calls beat for each line, until the pulse fails or falls silent.
func listenToPulse(ctx context.Context, other baton.OtherGateway, beat func(line []byte)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(relayPulseTime, func() { cancel(errNoPulse) })
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(other.URL, "/")+"/pulse", nil)
	if err != nil {
		return err
	}
	reply, err := other.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	lines, version := bufio.NewReader(reply.Body), fmt.Appendf(nil, `"version":%q`, other.ModelVersion)
	for {
		line, err := lines.ReadSlice('\n')
		if err != nil {
			return err
		}
		if !bytes.Contains(line, version) {
			return fmt.Errorf("the answer is not the pulse of version %s", other.ModelVersion)
		}
		silence.Reset(relayPulseTime)
		beat(line)
	}
}
