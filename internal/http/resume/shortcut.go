package resume

import (
	"bytes"

	"fernhollow.example/baton/internal/http/chunk"
)

// This file passes tokens on from the goroutine that reads a shared connection. Waking a stream's own
// goroutine, whose stack and buffers are cold, would cost as much as the write to the client.

// Shortcut takes the tokens that come while [Stream.Next] waits, which then does not return them.
// No method may block.
type Shortcut interface {
	// Begin reports whether it can take events now. If so, End follows the last that came together.
	Begin() bool
	Take(Event)
	End()
}

// intercept returns what it leaves to Next, of some bytes of the reply.
func (s *Stream) intercept(raw []byte) (left []byte) {
	if s.Shortcut == nil || len(s.held) > 0 || !s.events.isBetweenEvents() {
		return raw
	}
	rest := chunk.Unwrap(raw) // part of a chunk cannot pass for one, since events have no carriage returns
	if !bytes.HasPrefix(rest, []byte("id: ")) || !s.Shortcut.Begin() {
		return raw
	}
	for more := true; more; {
		rest, more = s.passToken(rest)
	}
	s.Shortcut.End()
	s.conn.waits.Add(2) // it has spoken, and we wait again
	if len(rest) == 0 {
		return nil
	}
	return chunk.Wrap(bytes.Clone(rest))
}

// passToken gives the shortcut the first of some events, if that is a token's in a gateway's usual spelling.
func (s *Stream) passToken(events []byte) (rest []byte, passed bool) {
	rest, hasCursor := bytes.CutPrefix(events, []byte("id: "))
	cursor, rest, _ := bytes.Cut(rest, []byte("\n"))
	rest, hasData := bytes.CutPrefix(rest, []byte("data: "))
	data, rest, _ := bytes.Cut(rest, []byte("\n"))
	rest, ended := bytes.CutPrefix(rest, []byte("\n"))
	if !hasCursor || !hasData || !ended {
		return events, false
	}
	token, hasToken, _ := decode(data) // Next will meet any error
	if !hasToken {
		return events, false
	}
	s.Shortcut.Take(Event{Data: data, Cursor: cursor, HasToken: true})
	s.noteToken(token, cursor)
	return rest, true
}
