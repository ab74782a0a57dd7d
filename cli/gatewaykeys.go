package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"fernhollow.example/baton/openai"
)

// keyFile is a gateway's --api-keys, which SIGHUP reads again.
type keyFile struct {
	path    string
	keys    []openai.Key
	hangups chan os.Signal
}

// openKeyFile listens for SIGHUP from now on, so that one that comes while the gateway starts is not lost.
// The path may be empty.
func openKeyFile(path string) (f *keyFile, err error) {
	f = &keyFile{path: path, hangups: make(chan os.Signal, 1)}
	signal.Notify(f.hangups, syscall.SIGHUP)
	if path != "" {
		f.keys, err = openai.LoadKeys(path)
	}
	return f, err
}

// serve gives the server its keys, now and at each SIGHUP for the life of the process.
func (f *keyFile) serve(server *openai.Server, logger *slog.Logger) error {
	if f.path == "" {
		return nil
	}
	if err := server.SetKeys(f.keys); err != nil {
		return err
	}
	go func() {
		for range f.hangups {
			f.reload(server, logger)
		}
	}()
	return nil
}

func (f *keyFile) reload(server *openai.Server, logger *slog.Logger) {
	keys, err := openai.LoadKeys(f.path)
	if err == nil {
		err = server.SetKeys(keys)
	}
	if err != nil {
		logger.Error("keeping the old API keys", "error", err)
		return
	}
	logger.Info("read the API keys again", "keys", len(keys))
}
