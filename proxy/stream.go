package proxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"time"

	"fernhollow.example/baton/internal/runtime/resume"
)

// stallLimit is how long a client whose buffers are full may keep its request.
const stallLimit = time.Minute

// eventWriter sends events to a client. Those that came in one read go out in one write, and none
// waits for a later one.
type eventWriter struct {
	*completion
	w       http.ResponseWriter
	control *http.ResponseController
	buffer  []byte
	opened  bool
	armed   time.Time // when the write deadline was last moved
}

// sendStream accepts the request, and sends its events and its ending. A failed write cancels ctx.
func sendStream(ctx context.Context, w http.ResponseWriter, c *completion, events *resume.Stream) {
	maps.Copy(w.Header(), endToEnd(events.Header()))
	if !c.resumable {
		w.Header().Del(resume.StartHeader)
	}
	e := &eventWriter{completion: c, w: w, control: http.NewResponseController(w)}
	events.BeforeWait = e.flush
	for {
		event, err := events.Next()
		switch {
		case err == nil:
			e.add(event)
		case errors.Is(err, io.EOF):
			e.add(resume.Event{Data: []byte("[DONE]")})
			e.write() // net/http adds the end of the body to the same packet
			return
		default:
			e.add(resume.Event{Data: bytes.TrimSpace(explain(ctx, err).Body)})
			e.flush()
			panic(http.ErrAbortHandler) // the SDKs take a clean end for success
		}
	}
}

// add leaves out what only the proxy asked for.
func (e *eventWriter) add(event resume.Event) {
	if event.Comment != nil {
		if e.resumable {
			e.buffer = append(append(e.buffer, event.Comment...), '\n')
		}
		return
	}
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

func (e *eventWriter) flush() {
	if len(e.buffer) > 0 || !e.opened {
		e.write()
		_ = e.control.Flush()
	}
}

func (e *eventWriter) write() {
	if time.Since(e.armed) > time.Second {
		e.armed = time.Now()
		_ = e.control.SetWriteDeadline(e.armed.Add(stallLimit))
	}
	_, _ = e.w.Write(e.buffer)
	e.buffer, e.opened = e.buffer[:0], true
}
