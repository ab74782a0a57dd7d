package steer

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

func TestRequestsThatWereRefusedUnreadCountAsTypicalOnes(t *testing.T) {
	var d demand
	d.observe(0, 0, time.Second)
	d.accepted(wire.Key{1, 2}, 100)
	d.accepted(wire.Key{3, 4}, 300)
	d.refusedUnread(8)
	d.refusedUnread(8) // it is a total, so this adds none
	if got := d.lately(); got.Requests != 10 || got.Prompts != 2000 {
		t.Errorf("got %+v, want 10 requests of 200 positions", got)
	}
}
