// Package dial connects to a directory's member, and tells a broken path from a slow member.
//
// A TLS handshake costs a member as much as dozens of renewals. If clients hung up on a member
// because it was slow, their handshakes alone would keep it slow, for good. So only the member's
// kernel has to answer quickly, which it does however short of CPU the member is.
package dial

import (
	"context"
	"net"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/sys/hosts"
)

const (
	// Patience is how long either end waits for a process whose kernel still answers. It is not
	// endless, since that kernel may be a proxy's.
	Patience = 30 * time.Second
	// Window is how many bytes gRPC may have in flight. With no fixed size, it pings after every message to find one.
	Window = 1 << 20
	// pathTimeout is how long the kernel at the other end has. After it a new connection, which
	// has not backed off, is the quickest way to learn that the path works again.
	pathTimeout = 2 * time.Second
)

// Member returns a TCP connection that fails within a few seconds once its path is broken.
func Member(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{
		Timeout:         pathTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: pathTimeout, Interval: time.Second, Count: 2},
		Control: func(_, _ string, conn syscall.RawConn) error {
			return conn.Control(func(fd uintptr) {
				_ = limitResending(int(fd), pathTimeout) // without it, Patience ends the wait
			})
		},
	}
	return hosts.Dialer{Dialer: dialer}.DialContext(ctx, "tcp", address)
}
