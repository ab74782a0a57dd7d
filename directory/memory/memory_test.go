package memory_test

import (
	"testing"
	"time"

	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/directory/memory"
)

func TestConformance(t *testing.T) {
	const lease = 300 * time.Millisecond
	conformance.Run(t, memory.New(lease), lease)
}
