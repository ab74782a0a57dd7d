package cli

import (
	"log/slog"
	"os"

	"fernhollow.example/baton/internal/runtime/floodgate"
	"fernhollow.example/baton/internal/runtime/spool"
)

// standardError never blocks, so that a stuck log collector can neither freeze a node nor keep it
// from exiting.
var standardError = spool.NewWriter(os.Stderr, func(lines int) { spool.LogDropped(slog.Default(), lines) })

// logFlags choose what a process logs, on its standard error.
type logFlags struct {
	LogLevel  slog.Level `default:"info" help:"The least that is logged: debug, info, warn or error. Debug is too much for a loaded cluster."`
	LogFormat string     `default:"text" enum:"text,json" help:"text for people, or json for a log collector."`
}

// startLogging also sets the default logger, for the libraries that use it.
func (f *logFlags) startLogging() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	var format slog.Handler = slog.NewTextHandler(standardError, options)
	if f.LogFormat == "json" {
		format = slog.NewJSONHandler(standardError, options)
	}
	slog.SetDefault(slog.New(floodgate.New(format)))
	return slog.Default()
}
