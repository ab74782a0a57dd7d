package external

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// process is the latest connection to an engine that can be started again.
type process struct {
	starts singleflight.Group

	mu   sync.Mutex
	conn *conn // nil until it is first started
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
	case start := <-p.starts.DoChan("", func() (any, error) { return nil, m.reconnect(p) }):
		return start.Err
	case <-time.After(encodeTimeout):
		return fmt.Errorf("it is still starting after %v", encodeTimeout)
	}
}

func (m *Model) reconnect(p *process) error {
	if m.lifetime.Err() != nil {
		return errClosed
	}
	if last := p.current(); last != nil {
		if last.lifetime.Err() == nil {
			return nil
		}
		slog.Warn("starting the tokenizer again", "error", context.Cause(last.lifetime))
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
