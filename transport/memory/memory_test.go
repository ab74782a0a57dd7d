package memory_test

import (
	"testing"

	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/memory"
	"fernhollow.example/baton/transport/transporttest"
)

func TestConformance(t *testing.T) {
	transporttest.Run(t, func(*testing.T) transport.Transport { return memory.New() })
}
