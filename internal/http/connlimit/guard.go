package connlimit

import (
	"context"
	"net"
	"net/http"
	"time"
)

// lingerTime is how long a client may go on sending what will not be read. Closing at once
// could lose it the answer.
const lingerTime = 2 * time.Second

// net/http discards a body of up to leastDiscard. A larger one is discarded up to maxDiscard.
const leastDiscard, maxDiscard = 256 << 10, 64 << 20

type connKey struct{}

// limited is a [*Conn], or what embeds one.
type limited interface{ limited() *Conn }

func (c *Conn) limited() *Conn { return c }

// Guard bounds what one connection can cost a server that serves a listener from [Limiter.Listen].
// It wraps the server's Handler and ConnContext, and sets its ConnState.
//
// A connection is unpinned after each request. One that sends a request before it has the last answer
// is closed after that answer: its goroutine would never wait, so a few could take the CPU.
func Guard(server *http.Server) {
	handler, connContext := server.Handler, server.ConnContext
	server.MaxHeaderBytes = MaxHeadBytes + resumeBytes
	server.DisableGeneralOptionsHandler = true // or "OPTIONS *" would go round the guard
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		return context.WithValue(ctx, connKey{}, conn.(limited).limited())
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			conn.(limited).limited().head.expect()
		}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := Of(r)
		defer c.Unpin()
		followed := c.head.end()
		c.pipelines.Store(r.ContentLength == 0 && (followed || c.hasUnread()))
		if c.pipelines.Load() || r.ContentLength != 0 || c.limiter.Crowded() {
			w.Header().Set("Connection", "close") // or net/http would wait for the body before it answers
		}
		if c.head.needsResumeRoom() && r.Header.Get("Last-Event-ID") == "" {
			w.Header().Set("Connection", "close")
			http.Error(w, "431 Request Header Fields Too Large", http.StatusRequestHeaderFieldsTooLarge)
		} else {
			handler.ServeHTTP(w, r)
		}
		if w.Header().Get("Connection") == "close" {
			c.sending.Store(r.ContentLength > leastDiscard)
			_ = c.SetReadDeadline(time.Now().Add(lingerTime))
		}
	})
}

// Of returns the connection of a request to a guarded server, or else nil.
func Of(r *http.Request) *Conn {
	c, _ := r.Context().Value(connKey{}).(*Conn)
	return c
}

// KeepAlive lets the connection of a request with a body serve another, if there is room.
// The body must have been read, or have a deadline.
func KeepAlive(w http.ResponseWriter, r *http.Request) {
	if c := Of(r); c != nil && !c.pipelines.Load() && !c.limiter.Crowded() {
		w.Header().Del("Connection")
	}
}
