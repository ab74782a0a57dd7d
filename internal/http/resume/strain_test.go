package resume

import (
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
