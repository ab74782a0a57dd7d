package member_test

import (
	"io"
	"net"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/internal/conformance"
)

// cable carries TCP connections to members.
type cable struct {
	mu    sync.Mutex
	conns []*net.TCPConn
}

// to returns an address that leads to another.
func (c *cable) to(t *testing.T, address string) string {
	t.Helper()
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			go c.carry(t, near, address)
		}
	}()
	return listener.Addr().String()
}

func (c *cable) carry(t *testing.T, near *net.TCPConn, address string) {
	t.Helper()
	defer near.Close()
	far, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	c.mu.Lock()
	c.conns = append(c.conns, near, far.(*net.TCPConn))
	c.mu.Unlock()
	ended := make(chan struct{}, 2)
	for _, way := range [][2]net.Conn{{near, far}, {far, near}} {
		go func() {
			_, _ = io.Copy(way[0], way[1])
			ended <- struct{}{}
		}()
	}
	<-ended
}

// deafen drops all packets of the present connections, as if TCP had backed off. New ones work.
func (c *cable) deafen() {
	c.mu.Lock()
	defer c.mu.Unlock()
	keepNothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, conn := range c.conns {
		_ = conn.SetKeepAlive(false)
		_ = must(conn.SyscallConn()).Control(func(fd uintptr) { // one that has ended needs none
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing)
		})
	}
}

func TestRaftLeavesConnectionsThatACutHasSilenced(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 3, nil)
	var between cable
	for _, one := range members {
		one.Peers[one.Name] = between.to(t, one.PeerAddress)
	}
	for _, one := range members {
		start(t, one)
	}
	dir := open(t, endpoints, nil)
	awaitServing(t, dir, 3)
	between.deafen()
	conformance.Claim(t, dir, directory.Record{Name: "a"})
	awaitServing(t, dir, 3)
}
