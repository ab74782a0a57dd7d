package external

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unique"

	"fernhollow.example/baton/model"
)

const (
	// movableWait is how long the parser of a stream that can move waits for an engine. Others wait for startTimeout.
	movableWait = 2 * time.Second
	enginePoll  = 50 * time.Millisecond
	partTokens  = 1024
)

// NewParser implements [model.Interpreter].
func (m *Model) NewParser(prompt []model.Token, fields model.Fields) (model.Parser, error) {
	if !m.described.Parses {
		return nil, nil
	}
	p := &parser{model: m, promptTokens: len(prompt), fields: fields}
	for part := range slices.Chunk(prompt, partTokens) {
		p.prompt = append(p.prompt, unique.Make(string(appendTokens(nil, part))))
	}
	var host *process
	choose := func(bool) *process {
		host = m.parsersHost()
		return host
	}
	if err := m.submit(p.opening(), choose, func(c *conn) error { return p.open(host, c) }); err != nil || p.conn == nil {
		return nil, err
	}
	return p, nil
}

// parsersHost is the parsers' own process. While that is not running, they go first at the tokenizer's.
func (m *Model) parsersHost() *process {
	if m.parsing.running() {
		return &m.parsing
	}
	return &m.main
}

// parser names a parser that another process keeps. If that is lost, the next is given all the tokens again.
type parser struct {
	model        *Model
	prompt       []unique.Handle[string] // as it is sent, in parts that the chats of one document share
	promptTokens int
	fields       model.Fields
	tokens       []model.Token // that have been parsed
	calls        int           // that they took

	// Where the parser is, and its id there.
	host *process
	conn *conn
	id   uint64
}

// opening is the prompt and the fields, as they are sent.
func (p *parser) opening() []byte {
	opening := appendInt(nil, p.promptTokens)
	for _, part := range p.prompt {
		opening = append(opening, part.Value()...)
	}
	return append(opening, object(p.fields)...)
}

func (p *parser) appendID(dst []byte) []byte { return littleEndian.AppendUint64(dst, p.id) }

// open leaves p.conn nil if the engine says that the reply is plain text.
func (p *parser) open(host *process, c *conn) error {
	p.host, p.conn, p.id = host, nil, lastState.Add(1)
	return c.do(call{
		kind: askOpenParser, timeout: encodeTimeout,
		write: func(dst []byte) []byte { return append(p.appendID(dst), p.opening()...) },
		read: func(body []byte) error {
			if len(body) == 1 && body[0] == 1 {
				p.conn = c
			}
			return wantSize(body, 1)
		},
	})
}

func (p *parser) Parse(tokens []model.Token) ([][]model.Delta, error) {
	if len(tokens) == 0 {
		return nil, nil // no tokens would mean a flush
	}
	return p.parse(tokens)
}

func (p *parser) Flush() ([]model.Delta, error) {
	deltas, err := p.parse(nil)
	return slices.Concat(deltas...), err
}

// parse outlasts an engine's restart, unless the reply itself seems to end engines.
func (p *parser) parse(tokens []model.Token) ([][]model.Delta, error) {
	m, began, patience := p.model, time.Now(), startTimeout
	if m.asker.Movable {
		patience = movableWait
	}
	losses := 0
	if m.asker.Accepted && p.calls == 1 { // A resume has read what its client had seen, and is where it was cut.
		losses = m.suspects.losses(p.reply())
	}
	for hung := false; ; time.Sleep(enginePoll) {
		deltas, err := p.parseOnce(tokens, losses, hung)
		hung = endedEngine(err) && errors.Is(err, errNoAnswer)
		if endedEngine(err) {
			losses++
			began = time.Now()    // A hang outlasts the patience, and the next gateway would count from 0.
			if m.asker.Accepted { // It may have ended another gateway's engine already.
				patience = startTimeout
			}
		}
		switch {
		case losses >= maxLosses:
			return nil, errEndsEngines
		case !errors.Is(err, model.ErrEngineLost) || m.givesUp(time.Since(began), patience) || m.lifetime.Err() != nil:
			if losses > 0 && errors.Is(err, model.ErrEngineLost) {
				m.suspects.add(p.reply(), 0) // The resume may come here again.
			}
			p.tokens, p.calls = append(p.tokens, tokens...), p.calls+1
			return deltas, err
		case m.ctx.Err() != nil:
			return nil, m.ctx.Err()
		case !m.main.running():
			m.reviveSoon(&m.main)
		}
	}
}

// givesUp lets a stream outwait its patience while it has nowhere to move.
func (m *Model) givesUp(waited, patience time.Duration) bool {
	if waited > patience && waited <= startTimeout && m.asker.Stranded != nil {
		return !m.asker.Stranded()
	}
	return waited > patience
}

// reply names the reply so far among the suspects.
func (p *parser) reply() []byte {
	return appendTokens(append([]byte{askParse}, p.opening()...), p.tokens)
}

func (p *parser) parseOnce(tokens []model.Token, losses int, hung bool) (deltas [][]model.Delta, err error) {
	m := p.model
	host := m.parsersHost()
	if host != &m.parsing && m.main.running() {
		m.reviveSoon(&m.parsing)
	}
	if hung { // A second hang would hold up every prompt and parser. A crash is over sooner than a copy starts.
		host = m.tokenizerFor(true)
	}
	err = m.inTurn(host, running, 0, func(c *conn) (err error) {
		err = answersBefore(c, losses)
		if err == nil && c != p.conn {
			err = p.move(host, c)
		}
		if err == nil {
			deltas, err = p.ask(c, tokens)
		}
		return err
	})
	return deltas, err
}

// move makes the parser anew on another connection.
func (p *parser) move(host *process, c *conn) error {
	old := *p
	go old.Close()
	err := p.open(host, c)
	if err == nil && len(p.tokens) > 0 {
		_, err = p.ask(c, p.tokens)
	}
	return err
}

func (p *parser) ask(c *conn, tokens []model.Token) ([][]model.Delta, error) {
	deltas := make([][]model.Delta, max(len(tokens), 1))
	err := c.do(call{
		kind: askParse, timeout: encodeTimeout,
		write: func(dst []byte) []byte { return appendTokens(p.appendID(dst), tokens) },
		read:  func(body []byte) error { return readDeltas(body, deltas) },
	})
	return deltas, err
}

func appendTokens(dst []byte, tokens []model.Token) []byte {
	for _, token := range tokens {
		dst = littleEndian.AppendUint32(dst, token)
	}
	return dst
}

func readDeltas(body []byte, deltas [][]model.Delta) error {
	for len(body) > 0 {
		index, kind, text, rest, ok := cutRecord(body)
		if !ok {
			return errors.New("ends within a delta")
		}
		if index >= len(deltas) || kind > int(model.DeltaEnd) {
			return fmt.Errorf("has a delta of kind %d for token %d of %d", kind, index, len(deltas))
		}
		deltas[index], body = append(deltas[index], model.Delta{Kind: model.DeltaKind(kind), Text: string(text)}), rest
	}
	return nil
}

func (p *parser) Close() {
	if p.conn == nil || p.host.line.enter(context.Background(), running, &p.model.asker, 0) != nil {
		return
	}
	defer p.host.line.leave()
	p.conn.noteUnreported("closing a parser", p.conn.do(call{kind: askCloseParser, timeout: encodeTimeout, write: p.appendID}))
}
