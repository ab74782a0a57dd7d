package spool

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
)

// Logger returns a logger that never blocks, whatever the given one does. flush waits until all
// records are delivered, or for a second if the given logger is stuck.
func Logger(to *slog.Logger) (logger *slog.Logger, flush func()) {
	q := &queue{reportDropped: func(count int) { LogDropped(to, count) }}
	return slog.New(handler{to.Handler(), q}), q.flush
}

// LogDropped marks a gap in a log.
func LogDropped(logger *slog.Logger, lines int) {
	logger.Warn("dropped log lines that were not read in time", "lines", lines)
}

type handler struct {
	slog.Handler
	queue *queue
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	kept := slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
	record.Attrs(func(attr slog.Attr) bool {
		kept.AddAttrs(slog.Attr{Key: attr.Key, Value: snapshot(attr.Value)})
		return true
	})
	h.queue.add(func() {
		_ = h.Handler.Handle(ctx, kept) // slog ignores this error too
	})
	return nil
}

// snapshot turns a value that the caller may change after logging it into text.
func snapshot(value slog.Value) slog.Value {
	value = value.Resolve()
	if value.Kind() != slog.KindAny {
		return value
	}
	if _, isError := value.Any().(error); isError {
		return value
	}
	switch reflect.ValueOf(value.Any()).Kind() {
	case reflect.Pointer, reflect.Map, reflect.Slice:
		return slog.StringValue(fmt.Sprint(value.Any()))
	default:
		return value
	}
}
