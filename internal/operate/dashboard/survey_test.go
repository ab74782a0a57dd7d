package dashboard

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/transport"
)

type countedDials struct {
	transport.Transport
	dials atomic.Int64
}

func (c *countedDials) Dial(context.Context, string) (transport.Conn, error) {
	c.dials.Add(1)
	return nil, errors.New("nobody is there")
}

func TestProcessesAreAskedOnlyWhileSomebodyLooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s surveyor
		via, fleet := &countedDials{}, status.Report{Endpoints: []status.Process{{Name: "m/r0/s0", ModelName: "m", Stages: 1, Address: "there"}}}
		// poll asks for the state ten times a second, as many viewers would.
		poll := func(seconds int, looks bool) (dials int64, hasTimes bool) {
			for range 10 * seconds {
				if looks {
					s.lookedAt.Store(time.Now().UnixNano())
				}
				hasTimes = s.latest(via, fleet, "m") != nil
				time.Sleep(100 * time.Millisecond)
			}
			synctest.Wait()
			return via.dials.Swap(0), hasTimes
		}
		for range 2 {
			if dials, hasTimes := poll(60, false); dials > 0 || hasTimes {
				t.Errorf("with nobody looking, there were %d questions, and times: %t", dials, hasTimes)
			}
			if dials, hasTimes := poll(20, true); dials < 20 || dials > 21 || !hasTimes {
				t.Errorf("in a look of 20 s, there were %d questions, and times: %t", dials, hasTimes)
			}
			poll(7, false)
		}
	})
}
