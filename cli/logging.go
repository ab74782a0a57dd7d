package cli

import (
	"log/slog"
	"os"

	"fernhollow.example/baton/internal/sys/floodgate"
	"fernhollow.example/baton/internal/sys/spool"
)

// standardError never blocks, so that a stuck log collector can neither freeze a node nor keep it
// from exiting.
var standardError = spool.Stderr

// spoolPrints does the same for what a model in this process prints, until stop is called. The
// runtime still writes a crash to the real standard error.
func spoolPrints() (stop func()) {
	pipe, err := standardError.Pipe()
	if err != nil {
		return func() {} // a process with no descriptors left soon fails with a better message
	}
	os.Stdout, os.Stderr = pipe.File, pipe.File
	return pipe.Close
}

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
