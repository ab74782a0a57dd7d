package member

import (
	"net"
	"testing"
)

// everywhere is a listener on all of a machine's addresses.
type everywhere struct{ net.Listener }

func (everywhere) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv6unspecified, Port: 2379} }

func TestAMemberBehindNATCallsItselfOnLoopback(t *testing.T) {
	m := &Member{cfg: Config{Name: "a", Peers: map[string]string{"a": "outer:2380"}}, clients: &lobby{Listener: everywhere{}}}
	if own, others := m.reaperConfig().Endpoints[0], m.clientAddress(); own != "127.0.0.1:2379" || others != "outer:2379" {
		t.Errorf("its reaper calls %s, and others are told %s", own, others)
	}
}
