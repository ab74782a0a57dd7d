package external

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// The pauses after a start that has failed, when no prompt is waiting for it. Parsers can do without their own process.
const restartPause, parsingPause = 250 * time.Millisecond, 10 * time.Second

// process is the latest connection to an engine that can be started again.
type process struct {
	line     line
	starts   singleflight.Group
	pause    time.Duration
	reviving atomic.Bool

	mu   sync.Mutex
	conn *conn // nil until it is first started
}

func (p *process) running() bool {
	c := p.current()
	return c != nil && c.lifetime.Err() == nil
}

func (p *process) current() *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conn
}

func (p *process) close() {
	if c := p.current(); c != nil {
		c.close(errClosed)
	}
}

// revive returns nil once a process has a connection that is not lost. A start that takes too long
// goes on, for later callers.
func (m *Model) revive(p *process) error {
	select {
	case start := <-m.start(p):
		return start.Err
	case <-m.ctx.Done():
		return m.ctx.Err()
	case <-time.After(encodeTimeout):
		return fmt.Errorf("it is still starting after %v", encodeTimeout)
	}
}

// reviveSoon starts a process in the background, unless that is under way or has just failed.
func (m *Model) reviveSoon(p *process) {
	if p.reviving.Swap(true) {
		return
	}
	go func() {
		defer p.reviving.Store(false)
		if start := <-m.start(p); start.Err != nil {
			time.Sleep(p.pause)
		}
	}()
}

func (m *Model) start(p *process) <-chan singleflight.Result {
	return p.starts.DoChan("", func() (any, error) { return nil, m.reconnect(p) })
}

func (m *Model) reconnect(p *process) error {
	if m.lifetime.Err() != nil {
		return errClosed
	}
	if last := p.current(); last != nil {
		if last.lifetime.Err() == nil {
			return nil
		}
		last.reported.Do(func() { slog.Warn("starting the tokenizer again", "error", context.Cause(last.lifetime)) })
	}
	c, described, err := connect(m.lifetime, m.config)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case m.lifetime.Err() != nil:
		err = errClosed
	case !reflect.DeepEqual(described, m.described):
		err = fmt.Errorf("it now describes another model: %+v", described)
	default:
		p.conn = c
		return nil
	}
	c.close(err)
	return err
}
