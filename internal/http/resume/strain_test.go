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
			a.unplug() // as it seems to a process that is too late to see its knocks answered
			time.Sleep(300 * ms)
			a.plugIn()
		}()
		wantWhole(t, s, 0)
	})
}
