package openai

import (
	"context"
	"net/http"
	"time"

	"fernhollow.example/baton/model"
)

// keepAliveGap is the longest that a resumable stream stays silent.
const keepAliveGap = time.Second

// eventStream sends a completion as server-sent events.
type eventStream struct {
	*completion
	w       http.ResponseWriter
	control *http.ResponseController
	buffer  []byte
	began   time.Time
	sentAt  time.Duration // since began, which reads one clock and not two
	broken  bool
}

// sendStream accepts the request, and sends its tokens and its ending.
func sendStream(ctx context.Context, w http.ResponseWriter, c *completion) {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("X-Accel-Buffering", "no") // nginx would hold tokens back
	s := &eventStream{completion: c, w: w, control: http.NewResponseController(w), began: time.Now()}
	if c.chat && len(c.Seen) == 0 {
		s.endEvent(s.reply.appendRole(s.beginEvent()))
	}
	s.send()

	// A timer's own channel would be put on the runtime's heap at every select, so for every token.
	wake := make(chan struct{}, 1)
	poke := func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
	defer context.AfterFunc(ctx, poke)()
	timer := time.AfterFunc(keepAliveGap, poke)
	defer timer.Stop()

	for emit := s.addToken; !s.broken; {
		finish, err := c.advance(emit)
		switch {
		case err != nil:
			s.fail(err)
		case finish != "":
			s.finish(finish)
			return
		case len(s.buffer) > 0:
			s.send()
		}
		select {
		case <-c.generation.Ready():
		case <-wake:
			if ctx.Err() != nil {
				s.broken = true
			} else if c.Resumable {
				timer.Reset(s.keepAlive())
			}
		}
	}
	panic(http.ErrAbortHandler)
}

func (s *eventStream) beginEvent() []byte { return append(s.buffer, "data: "...) }

func (s *eventStream) endEvent(buffer []byte) {
	s.buffer = buffer
	s.buffer = append(s.buffer, "\n\n"...)
}

func (s *eventStream) addToken(token model.Token, text []byte) {
	if s.Resumable {
		s.buffer = append(s.generation.AppendCursor(append(s.buffer, "id: "...), s.count), '\n')
	}
	s.endEvent(s.reply.appendChoice(s.beginEvent(), text, []model.Token{token}, "", s.count))
	if len(s.buffer) >= writeBytes {
		s.send()
	}
}

// keepAlive sends a comment if one is due, and returns the time until the next could be.
func (s *eventStream) keepAlive() time.Duration {
	if silent := time.Since(s.began) - s.sentAt; silent < keepAliveGap {
		return keepAliveGap - silent
	}
	s.buffer = append(s.buffer, ": keep-alive\n\n"...)
	s.send()
	return keepAliveGap
}

// finish leaves the flush to net/http, which adds the end of the body to the same packet.
func (s *eventStream) finish(reason string) {
	s.generation.Close() // after a stop string it is still running, and the write may block
	s.endEvent(s.reply.appendChoice(s.beginEvent(), s.speller.held(), nil, reason, s.count))
	if s.usage {
		s.endEvent(s.reply.appendUsageChunk(s.beginEvent(), s.count))
	}
	s.endEvent(append(s.beginEvent(), "[DONE]"...))
	_, _ = s.w.Write(s.buffer) // there is nothing left to cancel
}

// fail sends the error and cuts the body short: the SDKs take a clean end for success.
func (s *eventStream) fail(err error) {
	s.endEvent(failure(err).appendJSON(s.beginEvent()))
	s.send()
	panic(http.ErrAbortHandler)
}

func (s *eventStream) send() {
	if !s.broken {
		_, err := s.w.Write(s.buffer)
		s.broken = err != nil || s.control.Flush() != nil
	}
	s.buffer, s.sentAt = s.buffer[:0], time.Since(s.began)
}
