package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"fernhollow.example/baton/openai"
)

// openKeyFile checks a gateway's --api-keys, which may be empty. It listens for SIGHUP from now on, so
// that one that comes while the gateway starts is not lost. follow lasts through a drain.
func openKeyFile(ctx context.Context, path string) (follow func(*openai.Server), err error) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	if path == "" {
		return func(*openai.Server) {}, nil
	}
	file, err := openai.OpenKeyFile(path)
	return func(server *openai.Server) { server.FollowKeys(context.WithoutCancel(ctx), file, hangups) }, err
}
