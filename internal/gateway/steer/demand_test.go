package steer

import (
	"testing"
	"time"
)

func TestRequestsThatWereRefusedUnreadCountAsTypicalOnes(t *testing.T) {
	var d demand
	d.observe(0, 0, 0, true, time.Second)
	for range 4 {
		d.accepted(100)
		d.accepted(300)
	}
	d.refusedUnread(2)
	d.refusedUnread(2) // it is a total, so this adds none
	if got := d.lately(); got.Requests != 10 || got.Prompts != 2000 {
		t.Errorf("got %+v, want 10 requests of 200 positions", got)
	}
	d.refusedUnread(1000)
	if got := d.lately(); got.Requests != 16 || got.Prompts != 3200 {
		t.Errorf("after a flood got %+v, want twice the 8 that were accepted", got)
	}
}
