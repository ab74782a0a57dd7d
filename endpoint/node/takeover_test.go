package node

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/known"
)

// The guest sends its notice as the move ends, and that takes 10 ms. A slow machine only makes it take longer.
func TestKnownAMoveMissesAGuestThatHasJustBegun(t *testing.T) {
	notify := func(served time.Duration) error {
		verdict := errors.New("the guest is left to run")
		n := &Node{ctx: t.Context()}
		n.move.Store(&move{name: "a", endedAt: clock.Now() - 10*time.Millisecond, approve: func(directory.Record) error {
			verdict = nil
			return ErrNotYet
		}})
		notice, _ := json.Marshal(guestNotice{directory.Record{Name: jury.GuestName("a", 1, 1)}, served}) // plain fields cannot fail
		if err := n.takeGuestNotice(string(notice)); err != nil && !errors.Is(err, ErrNotYet) {
			t.Fatal(err)
		}
		return verdict
	}
	if err := notify(time.Hour); err != nil {
		t.Errorf("after an hour's service, %v", err)
	}
	known.Fails(t, "replace-leaves-new-guest", notify(5*time.Millisecond))
}
