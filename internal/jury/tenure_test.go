package jury

import (
	"testing"
	"time"
)

// The live page and `baton status` show these figures in an outage.
func TestTheTimeLeftOnAJuryCountsDownToTheEndOfTheLease(t *testing.T) {
	tenure := NewTenure(2*time.Second, 0)
	tenure.panels = []panel{{Jury{Key: 1, Jurors: []uint64{7}}, make([]time.Duration, 1)}}
	tenure.takeVoucher(7, 1, time.Hour, time.Hour)
	since, left := tenure.OnJury(time.Hour)
	end := since + left
	if since != time.Hour || end > 6*time.Hour || end < 6*time.Hour-2*time.Minute {
		t.Fatalf("after an hour, it has served for %v and may for %v more", since, left)
	}
	for _, now := range []time.Duration{end - time.Second, end, end + time.Hour} {
		want := max(end-now, 0)
		tenure.takeVoucher(7, 1, now, now)
		if _, left := tenure.OnJury(now); left != want {
			t.Errorf("after %v, %v are left, want %v", now, left, want)
		}
	}
}
