package openai

import (
	"io"
	"net/netip"
	"testing"
)

func TestOnlyAGatewaysOwnAddressIsShared(t *testing.T) {
	for _, test := range []struct {
		at, host, url string
		want          bool
	}{
		{"127.0.0.1", "localhost:8080", "", true},
		{"10.0.0.4", "gateways.example:8080", "http://10.0.0.4:8080", true},
		{"fd00::4", "[fd00::4]:8080", "http://[fd00::4]:8080", true},
		{"10.0.0.4", "four.example:8080", "http://four.example:8080", true},
		{"10.0.0.100", "10.0.0.100:8080", "http://10.0.0.4:8080", false},
		{"10.0.0.100", "gateways.example:8080", "http://four.example:8080", false},
		{"10.0.0.4", "10.0.0.4:8080", "", false},
	} {
		if got := isOwnAddress(netip.MustParseAddr(test.at), test.host, test.url); got != test.want {
			t.Errorf("%+v: got %t", test, got)
		}
	}
}

func TestOneKeyCannotHoldEverySharedConnection(t *testing.T) {
	t.Parallel()
	const most = 18
	f := newCluster(t).front(withKeys("greedy", "modest"), func(s *Server) {
		s.connectionLimit = func() int { return 64 * most }
		s.connections.setLimit(64 * most)
	})
	for range most {
		f.share("greedy")
	}
	if f.share("greedy") != nil || f.share("modest") == nil {
		t.Error("the greedy key did not leave the last ones to the other")
	}
}

func TestARemovedKeysSharedConnectionEndsAfterItsStreams(t *testing.T) {
	t.Parallel()
	f := newCluster(t).front(withKeys("old", "kept"))
	session := f.share("old")
	running := session.Open()
	_, _ = io.WriteString(running, "GET /pulse HTTP/1.1\r\nHost: localhost\r\n\r\n")
	pulse := f.answer(running)
	wantSame(t, f.SetKeys([]Key{{Secret: "kept"}}), nil)
	await(t, "the word to open no more", func() bool {
		late := session.Open()
		return late == nil || late.Close() != nil
	})
	_, err := io.CopyN(io.Discard, pulse.Body, 1000)
	wantSame(t, err, nil)
	_ = running.Close()
	<-session.Done()
}
