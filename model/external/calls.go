package external

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"fernhollow.example/baton/model"
)

// This file takes a request's calls to a process, through that one's line and its restarts.

// For implements [model.QueuedTokenizer].
func (m *Model) For(ctx context.Context, asker model.Asker) model.Tokenizer {
	view := &Model{shared: m.shared, ctx: ctx, asker: asker, class: fresh}
	if asker.Accepted {
		view.class = resuming
	}
	return view
}

// Ready implements [model.QueuedTokenizer].
func (m *Model) Ready() error {
	if c := m.main.current(); c.lifetime.Err() != nil {
		m.reviveSoon(&m.main)
		return context.Cause(c.lifetime)
	}
	return nil
}

// inTurn runs calls on a process's present connection.
func (m *Model) inTurn(p *process, kind class, bytes int, calls func(*conn) error) error {
	if err := p.line.enter(m.ctx, kind, &m.asker, bytes); err != nil {
		return err
	}
	defer p.line.leave()
	return calls(p.current())
}

// submit runs a call about a request's input. If the engine was lost before it had the input, it
// tries once more with a new one, since a tokenizer keeps nothing that cannot be made again.
func (m *Model) submit(input []byte, choose func(suspect bool) *process, try func(*conn) error) (err error) {
	guarded := func(c *conn) error {
		// Only now, since copies of the input may have gone before it.
		losses := m.suspects.losses(input)
		if losses >= maxLosses {
			return errEndsEngines
		}
		if err := answersBefore(c, losses); err != nil {
			return err
		}
		err := try(c)
		if losses > 0 && !errors.Is(err, model.ErrEngineLost) {
			m.suspects.clear(input)
		}
		if endedEngine(err) && m.suspects.add(input, losses) >= maxLosses {
			return errEndsEngines
		}
		return err
	}
	attempts := func() {
		losses := m.suspects.losses(input)
		if losses >= maxLosses {
			err = errEndsEngines
			return
		}
		p := choose(losses > 0)
		err = m.inTurn(p, m.class, len(input), guarded)
		if !errors.Is(err, model.ErrEngineLost) {
			return
		}
		if failure := m.revive(p); failure != nil {
			err = fmt.Errorf("%w; starting it again: %w", err, failure)
		} else if !endedEngine(err) {
			err = m.inTurn(choose(m.suspects.losses(input) > 0), m.class, len(input), guarded)
		}
	}
	if m.asker.Aside == nil {
		attempts()
	} else {
		m.asker.Aside(attempts)
	}
	return err
}

// ask has a tokenizer answer a request whose body is some input.
func (m *Model) ask(kind byte, input []byte, read func(body []byte) error) error {
	request := call{kind: kind, timeout: encodeTimeout, write: func(dst []byte) []byte { return append(dst, input...) }, read: read}
	choose := func(suspect bool) *process {
		long := len(input) > longPromptBytes
		if long && m.asker.Accepted && !m.long.running() { // a start may take longer than a resume can wait
			m.reviveSoon(&m.long)
			long = false
		}
		return m.tokenizerFor(suspect || long)
	}
	return m.submit(input, choose, func(c *conn) error { return c.do(request) })
}

// tokenizerFor keeps long and suspect prompts out of the way of the others, unless no second process can be had.
func (m *Model) tokenizerFor(apart bool) *process {
	if !apart {
		return &m.main
	}
	if err := m.revive(&m.long); err != nil {
		slog.Warn("short prompts wait for a long one, which has no tokenizer of its own", "error", err)
		return &m.main
	}
	return &m.long
}
