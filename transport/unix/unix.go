// Package unix is a data plane that uses Unix sockets between processes on one host, and TCP for
// the rest.
//
// Addresses stay host:port. A dialler connects over TCP and learns the name of the listener's Unix
// socket. If it can reach that socket, it repeats the handshake there and drops the TCP connection.
// So there is nothing to configure, the same peers are let in as with package tcp, and the two
// transports can be mixed in one cluster.
package unix

import (
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/internal/socket"
	"fernhollow.example/baton/transport/tcp"
)

// Config says who may connect, over either kind of socket.
type Config = tcp.Config

// New returns a transport that prefers Unix sockets.
func New(config Config) transport.Transport {
	return socket.New(socket.Config{Key: config.Key, TLS: config.TLS, Logger: config.Logger, Local: true})
}
