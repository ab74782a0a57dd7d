package proxy

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"fernhollow.example/baton/internal/http/chunk"
	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/http/keepalive"
	"fernhollow.example/baton/internal/http/lastchunk"
	"fernhollow.example/baton/internal/http/resume"
)

const (
	// stallLimit is how long a client whose buffers are full may keep its request.
	stallLimit = time.Minute
	// done is the data of a stream's last event.
	done = "[DONE]"
)

// eventWriter sends events to a client. Those that came in one read go out in one write, and none
// waits for a later one.
type eventWriter struct {
	*completion
	events *resume.Stream
	buffer []byte

	mu      sync.Mutex // held by whoever is writing
	w       http.ResponseWriter
	conn    *connlimit.Conn
	control *http.ResponseController
	sentAt  time.Time
	armed   time.Time // when the write deadline was last moved
	// unsent means that a response has events in the buffer, which no filler may overtake.
	unsent bool
}

// sendStream accepts the request, and sends its events and its ending. A failed write cancels ctx.
// gap is the longest silence of a stream that is not resumable.
func sendStream(w http.ResponseWriter, r *http.Request, c *completion, events *resume.Stream, gap time.Duration) {
	ctx := r.Context()
	maps.Copy(w.Header(), endToEnd(events.Header()))
	if !c.resumable {
		w.Header().Del(resume.StartHeader)
	}
	e := &eventWriter{completion: c, events: events, w: w, conn: connlimit.Of(r), control: http.NewResponseController(w)}
	e.send(nil)
	events.BeforeWait = e.flush
	// A response's events take so long to make that other streams must not wait for them. A choice has no connection.
	if c.response == nil && e.conn != nil {
		events.Shortcut = (*shortcut)(e)
	}
	if c.resumable {
		gap = keepalive.ResumableGap
	}
	if c.resumable && r.Header.Get(resume.StartHeader) != "" {
		events.OnRenewal = e.addRenewal
	}
	stop := sync.OnceFunc(e.keepAlive(gap))
	defer stop()
	err := e.addAll(events)
	stop() // nothing may follow the ending
	if err != nil {
		if c.resumable && errors.Is(err, resume.ErrSuperseded) { // as from a gateway, so a client that still reads will resume
			e.buffer = append(e.buffer, keepalive.Superseded+"\n"...)
		} else {
			_ = e.add(resume.Event{Data: bytes.TrimSpace(explain(ctx, err).Body)}) // the cut says it too
		}
		e.flush()
		panic(http.ErrAbortHandler) // the SDKs take a clean end for success
	}
	e.hold(events, cap(e.buffer))
	e.write(e.buffer) // net/http adds the body's end to the same packet, so the client keeps its connection
}

func (e *eventWriter) addAll(events *resume.Stream) error {
	for {
		event, err := events.Next()
		if errors.Is(err, io.EOF) {
			return e.add(resume.Event{Data: []byte(done)})
		}
		if err == nil {
			err = e.add(event)
		}
		if err != nil {
			return err
		}
	}
}

// add leaves out what only the proxy asked for.
func (e *eventWriter) add(event resume.Event) (err error) {
	if e.response != nil {
		e.mu.Lock() // a filler is an event of the response too
		defer e.mu.Unlock()
		e.buffer, err = e.appendResponseEvents(e.buffer, event.Data)
		e.unsent = len(e.buffer) > 0
		return err
	}
	if !e.resumable && !event.HasToken {
		if first, rest := lastchunk.Split(event.Data); rest != nil {
			e.appendEvent(resume.Event{Data: first})
			event.Data = rest
		}
	}
	e.appendEvent(event)
	return nil
}

func (e *eventWriter) appendEvent(event resume.Event) {
	if e.resumable && len(event.Cursor) > 0 {
		e.buffer = append(append(append(e.buffer, "id: "...), event.Cursor...), '\n')
	}
	e.buffer = append(e.buffer, "data: "...)
	if before, _, after, found := resume.CutTokenIDs(event.Data); found && !e.tokenIDs {
		e.buffer = append(append(e.buffer, before...), after...)
	} else {
		e.buffer = append(e.buffer, event.Data...)
	}
	e.buffer = append(e.buffer, "\n\n"...)
}

func (e *eventWriter) addRenewal(cursor []byte) {
	e.buffer = append(append(append(e.buffer, keepalive.CursorPrefix...), cursor...), '\n')
}

func (e *eventWriter) flush() {
	if len(e.buffer) > 0 {
		e.hold(e.events, cap(e.buffer))
		e.send(e.buffer)
		e.buffer = chunk.Reuse(e.buffer)
	}
	e.hold(e.events, cap(e.buffer))
}

func (e *eventWriter) send(lines []byte) {
	e.write(lines)
	e.mu.Lock()
	defer e.mu.Unlock()
	_ = e.control.Flush()
}

func (e *eventWriter) write(lines []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.beforeWrite()
	_, _ = e.w.Write(lines)
	e.unsent = false
}

// beforeWrite moves the deadline at most once a second.
func (e *eventWriter) beforeWrite() {
	e.sentAt = time.Now()
	if e.sentAt.Sub(e.armed) > time.Second {
		e.armed = e.sentAt
		_ = e.control.SetWriteDeadline(e.armed.Add(stallLimit))
	}
}

// keepAlive fills silences until stop returns. The gateway's own would not do: they
// cease just when the client should stay and let the proxy resume.
func (e *eventWriter) keepAlive(gap time.Duration) (stop func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	var timer *time.Timer // nil once it is stopped
	timer = time.AfterFunc(gap, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		if timer == nil {
			return
		}
		if time.Since(e.sentAt) >= gap {
			e.beforeWrite()
			_, _ = e.w.Write(e.filler())
			_ = e.control.Flush()
		}
		timer.Reset(gap - time.Since(e.sentAt))
	})
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		timer.Stop()
		timer = nil
	}
}
