package openai

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusalsPauseUntilTheCrowdThatFilledTheNetworkHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pause
		refuse := func(perPeriod int, full bool, queue, length time.Duration) bool {
			for range length / cpuWaitPeriod {
				for range perPeriod {
					go p.await(func() {})
				}
				time.Sleep(cpuWaitPeriod)
				p.endPeriod(full, func() time.Duration { return queue })
			}
			return p.applies.Load()
		}
		const crowd, queue = 50, 200 * time.Millisecond
		wantSame(t, refuse(crowd, false, 0, time.Second), false)
		wantSame(t, refuse(1, false, queue, time.Second), false)

		wantSame(t, refuse(0, true, 0, cpuWaitPeriod), true)
		wantSame(t, refuse(crowd, false, 0, 3*pauseMemory), true)
		wantSame(t, refuse(1, false, 0, pauseMemory+time.Second), false)

		wantSame(t, refuse(crowd, false, queue, cpuWaitPeriod), true)
	})
}
