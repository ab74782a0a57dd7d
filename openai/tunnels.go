package openai

import (
	"net"
	"sync"
	"sync/atomic"
)

// tunnels counts the connections by which other gateways reach the server over the cluster's transport.
// One may still hold the end of a reply when the server has closed its side.
type tunnels struct{ open atomic.Int64 }

func (t *tunnels) dial(server net.Addr) (net.Conn, error) {
	conn, err := net.DialTimeout(server.Network(), server.String(), relayPulseTime)
	if err != nil {
		return nil, err
	}
	t.open.Add(1)
	return tunnel{conn, sync.OnceFunc(func() { t.open.Add(-1) })}, nil
}

type tunnel struct {
	net.Conn
	closed func()
}

func (t tunnel) Close() error {
	defer t.closed()
	return t.Conn.Close()
}
