package openai

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/http/connlimit"
)

// usualStart is how long clients stay in the listener's queue. Most starts are over by then, and so refuse nobody.
const usualStart = 700 * time.Millisecond

// RefuseWhileStarting answers every request on a listener but /livez with 503, from a moment
// after the call until stop is called.
// A gateway can wait long for its name or the directory, and clients would hang in the listener's queue.
// The listener stays open, for [Server.Serve].
func RefuseWhileStarting(listener *net.TCPListener, logger *slog.Logger) (stop func()) {
	refusal := explain(fmt.Errorf("%w: this gateway is starting, and waits for its engine, the directory or its name", baton.ErrNoLiveStage))
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/livez" || answerProbe(w, r, func() error { return nil }) != nil {
				refusal.write(w)
			}
		}),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       headerTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	connlimit.Guard(server)
	server.SetKeepAlivesEnabled(false)
	stopped := make(chan struct{})
	refusing := time.AfterFunc(usualStart, func() {
		defer close(stopped)
		_ = server.Serve(newConnections(logger).limit(borrowed{listener}, nil)) // it ends at stop
	})
	return func() {
		if refusing.Stop() {
			return
		}
		_ = listener.SetDeadline(time.Now())
		<-stopped
		_ = listener.SetDeadline(time.Time{})
	}
}

// borrowed is a listener that is never closed, and seems so once its deadline has passed.
type borrowed struct{ net.Listener }

func (borrowed) Close() error { return nil }

func (b borrowed) Accept() (net.Conn, error) {
	conn, err := b.Listener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, net.ErrClosed
	}
	return conn, err
}
