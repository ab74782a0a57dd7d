package node

import (
	"slices"
	"testing"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

func TestADrainingNodeBecomesAGuestOnlyToFinishItsWork(t *testing.T) {
	for work, want := range []string{"", "guest leaving"} {
		n := start(t, memory.New(0), nil)
		n.Inspect(func(clock.Time) {
			n.config.Load, n.config.MayStartAnew = func() int { return work }, func(clock.Time) bool { return true }
		})
		_ = n.Announce(t.Context(), func(meta []byte) []byte { return slices.Concat(meta, []byte(" leaving")) }) // it has no lease
		if guest, err := n.Visit("a", []byte("guest"), jury.Invitation{Lease: testLease}); string(guest.Meta) != want {
			t.Errorf("with %d streams, it is %q, want %q: %v", work, guest.Meta, want, err)
		}
	}
}
