package external

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"fernhollow.example/baton/model"
)

// CheckFields implements [model.Interpreter].
func (m *Model) CheckFields(fields model.Fields) error {
	if !m.described.interprets() {
		return nil
	}
	request := call{kind: askCheckFields, timeout: encodeTimeout, write: func(dst []byte) []byte { return append(dst, object(fields)...) }}
	return m.persist(&m.main, func(c *conn) error { return c.do(request) })
}

// EncodeRequest implements [model.Interpreter].
func (m *Model) EncodeRequest(messages []model.ChatMessage, fields model.Fields) ([]model.Token, error) {
	request := chatRequest{Messages: make([]chatMessage, len(messages)), Fields: json.RawMessage(object(fields))}
	for i, message := range messages {
		request.Messages[i] = chatMessage{Role: message.Role, Content: message.Content}
	}
	if !m.described.interprets() {
		return m.encode(askEncodeChat, appendJSON(request.Messages))
	}
	for i, message := range messages {
		sent := &request.Messages[i]
		sent.Reasoning, sent.ToolCallID = message.Reasoning, message.ToolCallID
		for _, c := range message.ToolCalls {
			sent.ToolCalls = append(sent.ToolCalls, toolCall{ID: c.ID, Type: "function", Function: function{c.Name, c.Arguments}})
		}
	}
	return m.encode(askEncodeRequest, appendJSON(request))
}

func object(fields model.Fields) model.Fields {
	if fields == "" {
		return "{}"
	}
	return fields
}

// NewParser implements [model.Interpreter].
func (m *Model) NewParser(prompt []model.Token, fields model.Fields) (model.Parser, error) {
	if !m.described.Parses {
		return nil, nil
	}
	p := &parser{model: m, id: lastState.Add(1), prompt: prompt, fields: fields}
	if err := m.persist(&m.main, p.open); err != nil || p.conn == nil {
		return nil, err
	}
	return p, nil
}

// parser names a parser that the other process keeps. If that is lost, the next is given all the tokens again.
type parser struct {
	model  *Model
	id     uint64
	prompt []model.Token
	fields model.Fields
	tokens []model.Token // that have been parsed
	conn   *conn         // whose engine has the parser
}

func (p *parser) appendID(dst []byte) []byte { return littleEndian.AppendUint64(dst, p.id) }

// open leaves p.conn alone if the engine says that the reply is plain text.
func (p *parser) open(c *conn) error {
	return c.do(call{
		kind: askOpenParser, timeout: encodeTimeout,
		write: func(dst []byte) []byte {
			return append(appendTokens(appendInt(p.appendID(dst), len(p.prompt)), p.prompt), object(p.fields)...)
		},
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

func (p *parser) parse(tokens []model.Token) (deltas [][]model.Delta, err error) {
	err = p.model.persist(&p.model.main, func(c *conn) (err error) {
		if c != p.conn {
			err = p.restore(c)
		}
		if err == nil {
			deltas, err = p.ask(c, tokens)
		}
		return err
	})
	p.tokens = append(p.tokens, tokens...)
	return deltas, err
}

func (p *parser) restore(c *conn) error {
	err := p.open(c)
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
	p.conn.noteUnreported("closing a parser", p.conn.do(call{kind: askCloseParser, timeout: encodeTimeout, write: p.appendID}))
}
