package etcd

import (
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/internal/sys/clock"
)

func TestRenewalsShareABatchUntilTheyAreSlow(t *testing.T) {
	const interval = 400 * time.Millisecond
	for _, test := range []struct {
		story     string
		relayed   bool
		latencies []time.Duration
		want      time.Duration // the last renewal's place in the interval
	}{
		{"quick", true, []time.Duration{relay.BatchInterval}, relay.BatchInterval / 4},
		{"slow a moment ago", true, []time.Duration{time.Second, relay.BatchInterval}, interval / 2},
		{"not relayed", false, []time.Duration{0}, interval / 2},
	} {
		r := &rhythm{interval: interval, share: 0.5}
		var next clock.Time
		for _, latency := range test.latencies {
			next = r.next(test.relayed, latency)
		}
		wait := next - clock.Now()
		place := time.Duration(time.Now().Add(wait).UnixNano()) % interval
		if wait > interval || (place-test.want).Abs() > interval/8 {
			t.Errorf("%s: the next renewal is in %v, at %v of its interval", test.story, wait, place)
		}
	}
}
