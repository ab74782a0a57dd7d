package member

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newZapLogger passes etcd's errors on, each message at most once in ten seconds. Its warnings,
// of which an absent peer causes many a second, appear only at the debug level.
// When etcd gives up, it calls lastWords with the error, if there is one, and then ends the process.
func newZapLogger(log *slog.Logger, lastWords func(error)) *zap.Logger {
	core := zapCore{zapcore.ErrorLevel, log, lastWords}
	if log.Enabled(context.Background(), slog.LevelDebug) {
		core.LevelEnabler = zapcore.WarnLevel
	}
	return zap.New(zapcore.NewSamplerWithOptions(core, 10*time.Second, 1, 0))
}

// routine are the errors that etcd reports when all is well.
var routine = []string{
	"failed to update storage version",
	"rejecting promote learner: learner is not ready",
	"unexpected error during readonly txn", // the client has had its answer from another member
}

type zapCore struct {
	zapcore.LevelEnabler
	log       *slog.Logger
	lastWords func(error)
}

func (c zapCore) With(fields []zapcore.Field) zapcore.Core {
	return zapCore{c.LevelEnabler, c.log.With(attributes(fields)...), c.lastWords}
}

func (c zapCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c zapCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelError
	if entry.Level < zapcore.ErrorLevel || slices.Contains(routine, entry.Message) {
		level = slog.LevelDebug
	}
	c.log.Log(context.Background(), level, "etcd: "+entry.Message, attributes(fields)...)
	if entry.Level >= zapcore.PanicLevel {
		var cause error
		for _, field := range fields {
			if err, ok := field.Interface.(error); ok {
				cause = err
			}
		}
		c.lastWords(cause)
	}
	return nil
}

func (zapCore) Sync() error { return nil }

func attributes(fields []zapcore.Field) []any {
	var all []any
	for _, field := range fields {
		values := zapcore.NewMapObjectEncoder()
		field.AddTo(values)
		all = append(all, slog.Any(field.Key, values.Fields[field.Key]))
	}
	return all
}
