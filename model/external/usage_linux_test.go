package external_test

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/cputime"
	"fernhollow.example/baton/model"
)

func TestAnEnginesOwnCPUAndMemoryCanBeRead(t *testing.T) {
	t.Parallel()
	engine := pythonEngine(t, "halting.py", 1)
	pids := engine.(interface{ Processes() []int }).Processes()
	before, _ := cputime.Of(pids)
	batch, ended := filledSteps(engine, 1, 1), make(chan error)
	batch[0].In[0] = 'R' // it computes until it is given up
	go func() { ended <- engine.Run(batch) }()
	usage, all := before, true
	for began := time.Now(); usage.Ran-before.Ran < 50*time.Millisecond && time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		usage, all = cputime.Of(pids)
	}
	if usage.Ran-before.Ran < 50*time.Millisecond || usage.Resident < 1<<20 || !all {
		t.Errorf("the processes %v had used %+v, and now %+v", pids, before, usage)
	}
	engine.(model.Freezable).Abandon(errors.New("the test is over"))
	if err := <-ended; !errors.Is(err, model.ErrEngineLost) {
		t.Errorf("the call ended with %v", err)
	}
}
