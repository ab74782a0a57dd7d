// Package floodgate keeps a log readable when a thousand processes fail at once. It passes the first
// lines of each message, and replaces the rest with one that counts them.
package floodgate

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	window = 10 * time.Second
	// maxLines is how many lines of one message pass in a window.
	maxLines = 20
	// maxMessages bounds the counters, since libraries put details in their messages. The rest share one.
	maxMessages = 100
	otherwise   = "(various)"
)

// New returns a handler that limits what reaches next. Lines at the debug level all pass.
func New(next slog.Handler) slog.Handler { return handler{next, &gate{log: slog.New(next)}} }

type handler struct {
	slog.Handler
	gate *gate
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.gate}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.gate}
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level > slog.LevelDebug && !h.gate.admit(kind{record.Level, record.Message}) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

type kind struct {
	level   slog.Level
	message string
}

type gate struct {
	log *slog.Logger

	mu    sync.Mutex
	lines map[kind]int // nil between windows
}

func (g *gate) admit(k kind) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.lines == nil {
		g.lines = map[kind]int{}
		time.AfterFunc(window, g.endWindow)
	}
	if g.lines[k] == 0 && len(g.lines) >= maxMessages {
		k.message = otherwise
	}
	g.lines[k]++
	return g.lines[k] <= maxLines
}

func (g *gate) endWindow() {
	g.mu.Lock()
	lines := g.lines
	g.lines = nil
	g.mu.Unlock()
	for k, count := range lines {
		if count > maxLines {
			g.log.Log(context.Background(), k.level, "left out similar lines", "like", k.message, "lines", count-maxLines, "within", window)
		}
	}
}
