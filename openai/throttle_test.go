package openai

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// path is a client address, which loses a share of what is sent to it.
type path struct {
	samples int // in each period
	loss    float64
}

// offer writes for a period, as fast as the throttle and the demand allow. What passes the
// capacity is lost on every path. It returns the writes a second, and the throttle's wait.
func offer(t *throttle, demand, capacity float64, inLine int, paths ...path) (rate float64, wait time.Duration) {
	end := time.Now().Add(cpuWaitPeriod)
	for ; rate < demand && time.Now().Before(end); rate += 1 / cpuWaitPeriod.Seconds() {
		t.await(inLine)
	}
	time.Sleep(time.Until(end))
	for i, p := range paths {
		host, loss := netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), max(p.loss, 1-capacity/rate)
		for n := 0; n < p.samples && t.begin(host); n++ {
			t.count(host, float64(n+1) <= loss*float64(min(p.samples, hostSamples)))
		}
	}
	return rate, t.endPeriod()
}

func TestTheThrottleFindsTheNetworksRateAndLetsGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, periods = 10_000, 200
		throttle, client, mean := newThrottle(), path{samples: 1000}, 0.0
		for range 40 {
			offer(throttle, 3*capacity, capacity, 0, client)
		}
		for range periods {
			rate, _ := offer(throttle, 3*capacity, capacity, 0, client)
			mean += rate / periods
		}
		if mean < 0.8*capacity || mean > 1.15*capacity {
			t.Errorf("%.0f writes a second into a network that carries %d", mean, capacity)
		}
		for range periods {
			offer(throttle, 3*capacity, 100*capacity, 0, client)
		}
		rate, wait := offer(throttle, 3*capacity, 100*capacity, 0, client)
		wantSame(t, []any{rate, wait, throttle.limited.Load()}, []any{3.0 * capacity, time.Duration(0), false})
	})
}

func TestTheThrottleNeverKeepsAStreamWaitingForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams = 6000
		throttle := newThrottle()
		for range 100 {
			offer(throttle, 60_000, 1, streams, path{samples: 1000})
		}
		began := time.Now()
		for range streams {
			throttle.await(streams)
		}
		if lap := time.Since(began); lap < maxLap/2 || lap >= keepAliveGap {
			t.Errorf("a lap took %v", lap)
		}
	})
}

func TestWhoseLossesMeanAFullNetwork(t *testing.T) {
	well, bad := path{samples: 10}, path{samples: 10, loss: 0.4}
	for name, c := range map[string]struct {
		paths []path
		want  time.Duration
	}{
		"every client's":                     {[]path{bad, bad, bad, bad}, resendWait},
		"the only client's":                  {[]path{{1000, 0.4}}, resendWait},
		"one client's, with nearly all work": {[]path{{1000, 1}, well}, 0},
		"a few clients'":                     {[]path{bad, bad, well, well, well, well}, 0},
		"a few packets of every client":      {[]path{{1000, 0.15}, {1000, 0.15}}, 0},
		"a gateway with hardly any work":     {[]path{{2, 1}}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			throttle, wait := newThrottle(), time.Duration(0)
			for range 20 {
				_, wait = offer(throttle, 5000, 1e9, 0, c.paths...)
			}
			if wait != c.want {
				t.Errorf("%s: the wait is %v, want %v", name, wait, c.want)
			}
		})
	}
}
