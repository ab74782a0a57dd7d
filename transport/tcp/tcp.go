// Package tcp is the default data plane: frames over plain TCP, or over TLS on request.
//
// Send puts frames on the wire from the caller's goroutine with one system call, and Receive
// returns them in place. An idle connection holds no buffer and no goroutine.
//
// On Linux, a connection that carries many large frames within one machine passes them through shared
// memory, if both processes are of one user and one container. That takes 4 MiB for each, and at most
// 32 MiB for all that a transport sends. A frozen or killed peer can neither block nor spoil them.
//
// AwaitExit keeps a silent side connection, which the kernel closes when the listener's process ends.
// It works through routers, NAT and firewalls. It notices a proxy that ends TCP connections itself,
// and then does not vouch for exits.
package tcp

import (
	"log/slog"

	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/internal/socket"
)

// Config says who may connect. Both ends must have the same Key and TLS.
type Config struct {
	// Key makes both ends prove that they hold it before any frame counts.
	// Without one, Listen takes only loopback addresses.
	Key *key.Key
	// TLS encrypts frames and guards them against tampering. It needs a Key.
	TLS bool
	// Logger hears of refused connections. The default is [slog.Default].
	Logger *slog.Logger
}

// New returns a TCP transport.
func New(config Config) transport.Transport {
	return socket.New(socket.Config{Key: config.Key, TLS: config.TLS, Logger: config.Logger})
}
