package tcp_test

import (
	"testing"

	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
	"fernhollow.example/baton/transport/transporttest"
)

func TestConformance(t *testing.T) {
	for name, config := range map[string]tcp.Config{
		"open": {},
		"key":  {Key: key.Generate()},
		"tls":  {Key: key.Generate(), TLS: true},
	} {
		t.Run(name, func(t *testing.T) {
			transporttest.Run(t, func(*testing.T) transport.Transport { return tcp.New(config) })
		})
	}
}
