package openai

import (
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// thinCable carries so many tokens a second, however few writes they share, for streams that make ten a second each.
type thinCable struct {
	throttle *throttle
	capacity float64
	loss     float64 // of writes, at any load
	taken    []int
	next     int
	began    time.Time
}

func newThinCable(capacity float64, streams int) *thinCable {
	c := &thinCable{throttle: newThrottle(), capacity: capacity, taken: make([]int, streams), began: time.Now()}
	c.throttle.ration.streams.Store(int64(streams))
	return c
}

// untilOpen runs until new requests are taken again, or for a minute, and returns how long that took.
func (c *thinCable) untilOpen() time.Duration {
	began := time.Now()
	for time.Since(began) < time.Minute && (c.throttle.ration.crowded.Load() || time.Since(c.throttle.fullAt) < fullMemory) {
		c.run(cpuWaitPeriod)
	}
	return time.Since(began)
}

// run writes for some time, and returns the tokens a second.
func (c *thinCable) run(length time.Duration) (mean float64) {
	t := c.throttle
	for range length / cpuWaitPeriod {
		tokens := 0
		for end, lap := time.Now().Add(cpuWaitPeriod), 0; time.Now().Before(end); lap++ {
			if lap == len(c.taken) {
				time.Sleep(time.Until(end))
				break
			}
			t.await(len(c.taken))
			waiting := int(10*time.Since(c.began).Seconds()) - c.taken[c.next]
			sent := min(waiting, t.ration.most())
			t.ration.count(sent, sent < waiting)
			c.taken[c.next] += sent
			c.next, tokens = (c.next+1)%len(c.taken), tokens+sent
		}
		rate := float64(tokens) / cpuWaitPeriod.Seconds()
		for n := range hostSamples {
			t.count(netip.Addr{}, float64(n+1) <= max(1-c.capacity/rate, c.loss)*hostSamples)
		}
		t.endPeriod()
		mean += rate / float64(length/cpuWaitPeriod)
	}
	return mean
}

func TestANetworkThatIsShortOfBytesGetsOnlyWhatItCarries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newThinCable(4000, 1400)
		c.run(10 * time.Second)
		if rate := c.run(30 * time.Second); rate < 0.6*c.capacity || rate > 1.05*c.capacity {
			t.Errorf("%.0f tokens a second into a network that carries %.0f", rate, c.capacity)
		}
		wantSame(t, c.throttle.ration.crowded.Load(), true)

		c.capacity = 1e9
		c.run(time.Minute)
		wantSame(t, []bool{c.throttle.ration.applies(), c.throttle.ration.crowded.Load()}, []bool{false, false})
	})
}

func TestAGatewayOpensSoonAfterItsNetworkRecovers(t *testing.T) {
	for name, trouble := range map[string]struct {
		before, after float64 // the loss at any load
		outages       int
		length        time.Duration
	}{
		"no steady loss":           {0, 0, 1, 4 * time.Second},
		"a little steady loss":     {0.04, 0.04, 1, 4 * time.Second},
		"much steady loss":         {0.15, 0.15, 1, 4 * time.Second},
		"a loss that stays behind": {0, 0.15, 1, 4 * time.Second},
		"a short outage":           {0.04, 0.04, 1, time.Second},
		"a long outage":            {0.04, 0.04, 1, 30 * time.Second},
		"two outages":              {0.04, 0.04, 2, 4 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newThinCable(1e9, 500)
			c.loss = trouble.before
			c.run(10 * time.Second)
			for range trouble.outages {
				c.run(2 * time.Second)
				c.loss = 0.7
				c.run(trouble.length)
				c.loss = trouble.after
			}
			wantSame(t, c.throttle.ration.crowded.Load(), true)
			if took := c.untilOpen(); took > 10*time.Second {
				t.Errorf("%s: new requests were refused for %v more", name, took)
			}
			c.run(10 * time.Second)
			if c.throttle.limited.Load() {
				t.Errorf("%s: writes are still limited", name)
			}
		})
	}
}

func TestANetworkThatHasShrunkIsNotFloodedAgainAndAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newThinCable(1e9, 1400)
		c.run(20 * time.Second)
		c.capacity = 4000
		c.run(20 * time.Second)
		for range 60 {
			if rate := c.run(time.Second); rate < 0.7*c.capacity || rate > 1.3*c.capacity {
				t.Fatalf("%.0f tokens a second into a network that carries %.0f", rate, c.capacity)
			}
		}
	})
}

func TestARationFallsForAQueueBeforeAnyLoss(t *testing.T) {
	r := &ration{rate: 4000}
	r.queue.Store(int64(2 * maxQueue))
	r.adjust(0, false, true, cpuWaitPeriod, time.Now())
	wantSame(t, r.rate < 4000, true)
}

func TestRationedStreamsAreWholeAndOnlyResumesJoinThem(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	const long = everything + `,"max_tokens":100,"ignore_eos":true` // too long for the keep-alive timer to send it
	events := c.front().post(ask(long)).events()
	f := c.front(func(s *Server) {
		throttle := s.writers.throttle
		throttle.judgedAt = time.Now().Add(time.Hour) // so that this lasts
		throttle.rate, throttle.ration.rate, throttle.ration.writes = 50, 50, 50
		throttle.limited.Store(true)
		throttle.ration.perWrite.Store(1)
		throttle.ration.crowded.Store(true)
	})
	await(t, "the server to take stock", f.pause.applies.Load)
	began := time.Now()
	f.post(ask(everything)).wantError(http.StatusTooManyRequests, "overloaded")
	wantSame(t, time.Since(began) >= refusalPause, true)
	f.get("/ready").wantError(http.StatusTooManyRequests, "overloaded")
	resume := askf(long+`,"seen_token_ids":%v`, summarize(t, events[0]).tokens)
	cursor := cursorLine.FindStringSubmatch(events[0])[1]
	rest := f.answer(f.dial(from("key\r\n"+cursorHeader+": "+cursor, postOf(resume)))).events()
	wantSame(t, transcript(t, rest...), transcript(t, events[1:]...))
}
