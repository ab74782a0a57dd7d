package proxy

import (
	"bytes"
	"time"

	"fernhollow.example/baton/internal/http/chunk"
	"fernhollow.example/baton/internal/http/resume"
)

// shortcut is an event writer as the reader of a shared connection sees it. It serves a client only while that keeps up.
// The request's goroutine has flushed before it waits, so net/http holds no earlier bytes.
type shortcut eventWriter

func (s *shortcut) Begin() bool { return s.mu.TryLock() }

func (s *shortcut) Take(event resume.Event) { (*eventWriter)(s).appendEvent(event) }

func (s *shortcut) End() {
	var rest []byte
	if len(s.buffer) > 0 {
		s.buffer = chunk.Wrap(s.buffer)
		rest, s.buffer = s.buffer[s.conn.TryWrite(s.buffer):], s.buffer[:0]
		s.sentAt = time.Now()
	}
	if len(rest) == 0 {
		s.mu.Unlock()
	} else {
		go s.finishWrite(bytes.Clone(rest))
	}
}

// finishWrite keeps the lock until the client has taken the rest of a chunk, so later events wait behind it.
func (s *shortcut) finishWrite(rest []byte) {
	defer s.mu.Unlock()
	(*eventWriter)(s).beforeWrite()
	if _, err := s.conn.Write(rest); err != nil {
		_ = s.conn.Close() // which ends the request
	}
}
