package resume

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGatewayKeepsItsStreamsThroughAPauseSuchAsAllHaveHad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, s := onMachines(t, 2*ms)
		go func() {
			for _, k := range []*kernel{b, a} {
				time.Sleep(60 * ms)
				k.freeze()
				time.Sleep(180 * ms)
				k.thaw()
			}
			time.Sleep(60 * ms)
			a.with(func() { a.unseenFor = 500 * ms }) // we are too late to see our knocks answered
			a.freeze()
			time.Sleep(500 * ms)
			a.thaw()
		}()
		wantWhole(t, s, 0)
	})
}

func TestNoStreamMovesForAWaitThatIsShorterThanMovesNowTake(t *testing.T) {
	for name, happens := range map[string]func(*fake){
		"a pause": func(b *fake) { b.freeze(); time.Sleep(600 * ms); b.thaw() },
		"a lag":   func(b *fake) { b.lag(200 * ms); time.Sleep(1200 * ms); b.lag(0) },
	} {
		for answersAfter, moves := range map[time.Duration]bool{10 * ms: true, time.Second: false} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					lost, b, c := newFake(), newFake(), newFake()
					b.gap = time.Second // as at the first
					manyPools(t, 1, 100, lost, b, c)
					c.with(func() { c.beat.Live, c.status = 0, http.StatusTooManyRequests })
					b.with(func() { b.answersAfter = answersAfter })
					lost.kill()
					time.Sleep(answersAfter + b.gap + tick)
					c.refuse(0, "")
					before := c.postCount()
					if happens(b); c.postCount() > before != moves {
						t.Errorf("%d streams moved, where a move took %v", c.postCount()-before, answersAfter)
					}
				})
			})
		}
	}
}
