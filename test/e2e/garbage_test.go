package e2e

import (
	"bytes"
	"crypto/rand"
	"net"
	"strings"
	"testing"
	"time"
)

func TestGarbageOnEveryPortDisturbsNothing(t *testing.T) {
	r := newRig(t, shape{gatewayFlags: calm})
	before, traffic := r.status(), r.traffic()
	noise := make([]byte, 64<<10)
	_, _ = rand.Read(noise)
	addresses := []string{strings.TrimPrefix(r.cluster.URLs()[0], "http://")}
	for _, p := range before.All() {
		addresses = append(addresses, p.Address)
	}
	for _, address := range addresses {
		for _, garbage := range [][]byte{nil, {0}, noise, bytes.Repeat([]byte{0xff}, 64), []byte("GET / HTTP/1.1\r\n\r\n")} {
			conn, err := net.Dial("tcp", address)
			must(t, err)
			t.Cleanup(func() { conn.Close() })
			must(t, conn.SetDeadline(time.Now().Add(patience)))
			_, _ = conn.Write(garbage) // the node may hang up first
		}
	}
	wantUndisturbed(t, r, traffic, before)
}
