package node

import (
	"slices"
	"testing"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

func TestADrainingNodeBecomesAGuestUntilItLeaves(t *testing.T) {
	for leaves, want := range map[bool]string{true: "", false: "guest leaving"} {
		n := start(t, memory.New(0), nil)
		n.Inspect(func(clock.Time) {
			n.leaving, n.config.MayStartAnew = leaves, func(clock.Time) bool { return true }
		})
		_ = n.Announce(t.Context(), func(meta []byte) []byte { return slices.Concat(meta, []byte(" leaving")) }) // it has no lease
		if guest, err := n.Visit("a", []byte("guest"), jury.Invitation{Lease: testLease}); string(guest.Meta) != want {
			t.Errorf("leaving: %t: it is %q, want %q: %v", leaves, guest.Meta, want, err)
		}
	}
}
