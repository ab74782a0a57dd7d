package member

import (
	"context"
	"errors"
	"net"
	"sync"
)

// maxReached is the most addresses that a raftDialer remembers. Only members that move add to them.
const maxReached = 1024

// raftDialer goes back to where a host name last led if the name cannot be looked up, so that a quorum outlasts
// the name service. That is safe for Raft alone, which checks the cluster and the member that it reaches.
type raftDialer struct {
	connect func(ctx context.Context, address string) (net.Conn, error)

	mu      sync.Mutex
	reached map[string]string // IP address and port, by peer address
}

func (d *raftDialer) dial(ctx context.Context, _, address string) (net.Conn, error) {
	conn, err := d.connect(ctx, address)
	if err == nil {
		d.note(address, conn.RemoteAddr().String())
		return conn, nil
	}
	d.mu.Lock()
	last := d.reached[address]
	d.mu.Unlock()
	if _, unresolved := errors.AsType[*net.DNSError](err); unresolved && last != "" {
		return d.connect(ctx, last)
	}
	return nil, err
}

func (d *raftDialer) note(address, reached string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.reached[address]; known || len(d.reached) < maxReached {
		d.reached[address] = reached
	}
}
