package external_test

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

func TestAFrozenEngineIsToldFromASlowOne(t *testing.T) {
	const maySleep, neverSleeps = 1, 2 // as halting.py reads its size
	for name, test := range map[string]struct {
		order           byte
		size            int
		frozen, crashed bool
	}{
		"stopped":            {order: 'T', size: maySleep, frozen: true},
		"deadlocked":         {order: 'S', size: neverSleeps, frozen: true, crashed: true},
		"waits for a device": {order: 'S', size: maySleep},
		"computes":           {order: 'R', size: neverSleeps},
		"waits for a worker": {order: 'W', size: neverSleeps},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			engine := pythonEngine(t, "halting.py", test.size)
			watched, batch, ended := engine.(model.Freezable), filledSteps(engine, 1, test.size), make(chan error)
			if err := errors.Join(watched.Frozen(), watched.Frozen(), watched.Frozen()); err != nil {
				t.Errorf("between calls, %v", err)
			}
			batch[0].In[0] = test.order
			go func() { ended <- engine.Run(batch) }()
			looks, inARow := 20, 0
			if test.frozen {
				looks *= 100
			}
			for ; looks > 0 && inARow < 5; looks-- {
				time.Sleep(20 * time.Millisecond)
				if inARow++; watched.Frozen() == nil {
					inARow = 0
				}
			}
			cause := watched.Frozen()
			if (inARow == 5) != test.frozen {
				t.Errorf("it is %v", cause)
			}
			watched.Abandon(errors.Join(cause, errors.New("the test is over")))
			if err := <-ended; !errors.Is(err, model.ErrEngineLost) || errors.Is(err, model.ErrEngineCrashed) != test.crashed {
				t.Errorf("the call ended with %v", err)
			}
		})
	}
}
