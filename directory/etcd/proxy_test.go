package etcd_test

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// proxy forwards connections to one member, and can go silent as a pulled cable does.
type proxy struct {
	address  string
	gate     sync.RWMutex
	door     sync.Mutex // new connections wait while it is held
	accepted atomic.Int64
	first    atomic.Value // net.Conn
}

func (b bed) proxy(target string) *proxy {
	b.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	b.must(err)
	b.Cleanup(func() { listener.Close() })
	p := &proxy{address: listener.Addr().String()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.accepted.Add(1)
			p.first.CompareAndSwap(nil, client)
			p.door.Lock()
			member, err := net.Dial("tcp", target)
			p.door.Unlock()
			if err != nil {
				client.Close()
				continue
			}
			go p.forward(client, member)
			go p.forward(member, client)
		}
	}()
	return p
}

// cut holds back all bytes until the function that it returns is called.
func (p *proxy) cut() (mend func()) {
	p.gate.Lock()
	return sync.OnceFunc(p.gate.Unlock)
}

func (p *proxy) forward(to io.WriteCloser, from io.Reader) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		p.gate.RLock()
		_, err = to.Write(buffer[:n])
		p.gate.RUnlock()
		if err != nil {
			return
		}
	}
}
