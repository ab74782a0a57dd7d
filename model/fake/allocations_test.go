//go:build !race

// Under the race detector, crypto/sha256 itself allocates when it saves its state.

package fake_test

import (
	"testing"

	"fernhollow.example/baton/model/fake"
)

func TestStepAllocatesNothing(t *testing.T) {
	step := stepper(t, fake.Defaults())
	step()
	if allocations := testing.AllocsPerRun(100, step); allocations != 0 {
		t.Errorf("a step makes %v allocations", allocations)
	}
}
