package unix_test

import (
	"testing"

	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/transporttest"
	"fernhollow.example/baton/transport/unix"
)

func TestConformance(t *testing.T) {
	transporttest.Run(t, func(*testing.T) transport.Transport { return unix.New(unix.Config{}) })
}

func TestConformanceWithTLS(t *testing.T) {
	config := unix.Config{Key: key.Generate(), TLS: true}
	transporttest.Run(t, func(*testing.T) transport.Transport { return unix.New(config) })
}
