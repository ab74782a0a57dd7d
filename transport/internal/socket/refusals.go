package socket

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"
)

// A listener or a dialler logs at most refusalsPerWindow refusals in each refusalWindow, and counts the rest.
const (
	refusalWindow     = 10 * time.Second
	refusalsPerWindow = 5
)

type refusalLog struct {
	logger *slog.Logger

	mu       sync.Mutex
	began    time.Time // the present window
	logged   int       // in this window
	unlogged int       // since the last line
}

func (r *refusalLog) add(peer net.Addr, cause error) {
	if errors.Is(cause, io.EOF) || errors.Is(cause, syscall.ECONNRESET) || errors.Is(cause, syscall.EPIPE) {
		return // the peer left by itself, as a health check or a cancelled dial does
	}
	if unlogged, ok := r.admit(); ok {
		r.logger.Warn("refused a connection", "peer", peer, "cause", cause, "others_not_logged", unlogged)
	}
}

func (r *refusalLog) admit() (unlogged int, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.began) > refusalWindow {
		r.began, r.logged = time.Now(), 0
	}
	if r.logged == refusalsPerWindow {
		r.unlogged++
		return 0, false
	}
	r.logged++
	unlogged, r.unlogged = r.unlogged, 0
	return unlogged, true
}
