package openai

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/http/chunk"
	"fernhollow.example/baton/internal/http/keepalive"
	"fernhollow.example/baton/internal/http/lastchunk"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

const keepAliveGap = keepalive.ResumableGap

// timerGrain is how far apart the streams' timers fire. Each that fires alone wakes the process, which costs more than a token.
const timerGrain = 100 * time.Millisecond

// inStep shortens a wait of at least timerGrain, so that it ends together with others.
func inStep(wait time.Duration) time.Duration { return wait - (clock.Now()+wait)%timerGrain }

// eagerTokens is the most that a shared writer formats for a stream at once. It cannot wait, so what the socket
// does not take stays in memory, at hundreds of times the tokens' size.
const eagerTokens = 64

const dataField = "data: "

// eventStream sends a completion as server-sent events. The shared [writers] send its tokens while
// the socket takes them at once. The request's own goroutine does all that may block: the opening,
// the ending, and whatever is for a client that is behind.
type eventStream struct {
	wake     chan struct{} // the request's goroutine
	writers  *writers
	rejoined atomic.Bool // it has put itself in their line

	mu sync.Mutex // held by whoever is writing
	*completion
	w      http.ResponseWriter
	conn   *connection
	buffer []byte
	gap    time.Duration // the longest silence
	began  time.Time
	sentAt time.Duration // since began, which reads one clock and not two

	// Any of these ends the stream.
	reason string
	err    error
	broken bool

	last piece // the ending's
}

// sendStream accepts the request, and sends some opening lines, its tokens and its ending.
func sendStream(ctx context.Context, w http.ResponseWriter, c *completion, opening []byte, writers *writers) {
	setStreamHeaders(w, "text/event-stream")
	if c.Resumable {
		w.Header().Set(startHeader, string(c.generation.AppendCursor(nil, c.count)))
	}
	s := &eventStream{
		wake: make(chan struct{}, 1), completion: c, writers: writers,
		w: w, conn: connectionOf(ctx), buffer: opening, began: time.Now(),
	}
	if s.gap = s.conn.all.plainGap; c.Resumable {
		s.gap = keepAliveGap
	}
	s.mu.Lock() // and not released at the end, which keeps the writers off a finished reply
	if c.chat && len(c.Seen) == 0 {
		s.endEvent(s.reply.appendRole(s.beginEvent()))
	}
	s.open()
	if c.Resumable && c.parses() {
		c.reader.during = s.keepAliveDuring
	}

	writers.throttle.ration.streams.Add(1)
	defer writers.throttle.ration.streams.Add(-1)
	baton.Announce(c.generation, writers.line, s)
	defer context.AfterFunc(ctx, s.poke)()
	defer writers.silences.watch(s)()
	for s.sendNews(); !s.ended(); s.sendNews() {
		s.keepAlive()
		s.mu.Unlock()
		select {
		case <-s.wake:
		case <-c.generation.Ready(): // the writers' line was full
		}
		s.mu.Lock()
		s.broken = s.broken || ctx.Err() != nil || s.conn.writeBacklog() != nil
	}
	switch {
	case s.broken:
		panic(http.ErrAbortHandler)
	case errors.Is(s.err, baton.ErrCutOff):
		// There is no error event, as if the gateway had died, so that the client resumes.
		s.noteEnding(s.err)
		if s.Resumable && errors.Is(s.err, owner.ErrSuperseded) {
			s.buffer = append(s.buffer, keepalive.Superseded+"\n"...)
		}
		s.send()
		panic(http.ErrAbortHandler)
	case s.err != nil:
		s.noteEnding(s.err)
		s.fail()
	default:
		s.finish()
	}
}

func setStreamHeaders(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("X-Accel-Buffering", "no") // nginx would hold lines back
}

func (s *eventStream) poke() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *eventStream) ended() bool { return s.reason != "" || s.err != nil || s.broken }

// sendNews sends the new tokens. The last ones stay in the buffer, to share the ending's write.
func (s *eventStream) sendNews() {
	if s.ended() {
		return
	}
	before, most := s.count, s.writers.throttle.ration.most()
	rationed := !s.conn.eager || most <= eagerTokens
	if !rationed {
		most = eagerTokens
	}
	reason, last, err := s.advance(most, s.addToken)
	s.reason, s.err = reason, err
	s.writers.throttle.ration.count(s.count-before, s.hasMore && rationed)
	if s.hasMore && !s.ended() {
		s.writers.rejoin(s)
	}
	if reason != "" {
		s.last = last
	}
	if len(s.buffer) > 0 && !s.ended() {
		s.send()
	}
}

// trySendNews never blocks. It leaves what it cannot do to the request's goroutine.
func (s *eventStream) trySendNews() {
	t := s.writers.throttle
	if !s.mu.TryLock() {
		s.poke()
		return
	}
	defer s.mu.Unlock()
	if s.parses() {
		t.sample(s.conn)
		s.poke()
		return
	}
	if len(s.conn.backlog) == 0 {
		t.sample(s.conn)
		s.conn.eager = true
		s.sendNews()
		s.conn.eager = false
	}
	if len(s.conn.backlog) > 0 || s.ended() {
		s.poke()
	}
}

// tryKeepAlive is [eventStream.keepAlive] for any goroutine, and never blocks.
func (s *eventStream) tryKeepAlive() time.Duration {
	if !s.mu.TryLock() {
		return inStep(timerGrain)
	}
	defer s.mu.Unlock()
	switch silent := s.silence(); {
	case silent < min(s.gap, keepAliveGap)-timerGrain: // tokens that wait in line must not pass the throttle
		return inStep(s.gap - silent)
	case s.parses() || len(s.conn.backlog) > 0 || s.ended():
		s.poke()
		return inStep(max(s.gap-silent, timerGrain))
	}
	s.conn.eager = true
	defer func() {
		if s.conn.eager = false; len(s.conn.backlog) > 0 || s.ended() {
			s.poke()
		}
	}()
	if s.sendNews(); s.ended() {
		return keepAliveGap
	}
	return s.keepAlive()
}

func (s *eventStream) beginEvent() []byte { return append(s.buffer, dataField...) }

func (s *eventStream) endEvent(buffer []byte) {
	if s.response != nil {
		events, err := s.response.Append(s.buffer, buffer[len(s.buffer)+len(dataField):])
		s.buffer, s.broken = events, s.broken || err != nil
		return
	}
	s.buffer = buffer
	s.buffer = append(s.buffer, "\n\n"...)
}

func (s *eventStream) addToken(token model.Token, next piece) {
	if s.Resumable {
		s.buffer = append(s.generation.AppendCursor(append(s.buffer, "id: "...), s.count), '\n')
	}
	s.endEvent(s.reply.appendChoice(s.beginEvent(), next, []model.Token{token}, "", s.count))
	if len(s.buffer) >= writeBytes {
		s.send()
	}
}

func (s *eventStream) silence() time.Duration { return time.Since(s.began) - s.sentAt }

// keepAlive sends a comment or an empty event if one is due, and returns the time until the next could be.
func (s *eventStream) keepAlive() time.Duration {
	if silent := s.silence(); silent < s.gap-timerGrain {
		return inStep(s.gap - silent)
	}
	switch {
	case s.Resumable:
		s.buffer = append(s.buffer, keepalive.Comment...)
	case s.response != nil:
		s.buffer = s.response.AppendFiller(s.buffer)
	default:
		s.endEvent(s.reply.appendChoice(s.beginEvent(), piece{}, nil, "", s.count))
	}
	if s.Resumable && (s.KeepsStartCursor || s.Stays) {
		s.buffer = append(s.generation.AppendCursor(append(s.buffer, keepalive.CursorPrefix...), s.count), '\n')
	}
	s.send()
	return inStep(s.gap)
}

// keepAliveDuring sends comments while the request's goroutine waits for its parser.
func (s *eventStream) keepAliveDuring(call func()) {
	returned, stopped := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(keepAliveGap-s.silence(), func() {
		defer close(stopped)
		for {
			select {
			case <-time.After(s.keepAlive()):
			case <-returned:
				return
			}
		}
	})
	defer func() {
		if !timer.Stop() {
			close(returned)
			<-stopped
		}
	}()
	call()
}

// finish leaves the flush to net/http, which adds the end of the body to the same packet.
func (s *eventStream) finish() {
	s.generation.Complete() // after a stop string it is still running, and the write may block
	last := s.reply.appendChoice(nil, s.last, nil, s.reason, s.count)
	if first, rest := lastchunk.Split(last); rest != nil && !s.Resumable && s.response == nil {
		s.endEvent(append(s.beginEvent(), first...))
		last = rest
	}
	s.endEvent(append(s.beginEvent(), last...))
	if s.usage {
		s.endEvent(s.reply.appendUsageChunk(s.beginEvent(), s.count))
	}
	s.endEvent(append(s.beginEvent(), "[DONE]"...))
	s.noteSent()
	s.hold(cap(s.buffer))
	if _, err := s.w.Write(s.buffer); err == nil {
		s.noteEnding(nil)
	}
}

// fail sends the error and cuts the body short: the SDKs take a clean end for success.
func (s *eventStream) fail() {
	s.endEvent(failure(s.err).appendJSON(s.beginEvent()))
	s.send()
	panic(http.ErrAbortHandler)
}

// open sends the headers and what is in the buffer, and leaves net/http's own buffers empty.
func (s *eventStream) open() {
	s.hold(cap(s.buffer))
	_, err := s.w.Write(s.buffer)
	s.broken = err != nil || http.NewResponseController(s.w).Flush() != nil
	s.emptyBuffer()
}

// send writes the buffer as a chunk of the body, which over HTTP/1.1 is always chunked.
func (s *eventStream) send() {
	if len(s.buffer) > 0 && !s.broken {
		s.noteSent()
		s.buffer = chunk.Wrap(s.buffer)
		s.hold(cap(s.buffer))
		_, err := s.conn.Write(s.buffer)
		s.broken = err != nil
	}
	s.emptyBuffer()
	s.sentAt = time.Since(s.began)
}

func (s *eventStream) emptyBuffer() {
	s.buffer = chunk.Reuse(s.buffer)
	s.hold(cap(s.buffer) + cap(s.conn.backlog))
}
