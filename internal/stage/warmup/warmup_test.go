package warmup_test

import (
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/model"
)

// device is an engine, and each of its states.
type device struct {
	call, position time.Duration
	positions      int
}

func (d device) Limits() model.Limits                { return model.Limits{Positions: d.positions} }
func (d device) NewState(model.Sampling) model.State { return d }
func (device) Export([]byte, int, int)               {}
func (device) Import([]byte, int) error              { return nil }
func (device) Close()                                {}

func (d device) Run(batch []model.Step) error {
	time.Sleep(d.call)
	for _, step := range batch {
		time.Sleep(time.Duration(step.Count) * d.position)
	}
	return nil
}

func TestThePaceIncludesAShareOfEachCall(t *testing.T) {
	for d, want := range map[device]time.Duration{
		{position: 10 * time.Millisecond}:   10 * time.Millisecond,
		{call: time.Second, positions: 100}: 10 * time.Millisecond,
		{call: time.Second, positions: 1}:   time.Second,
		{call: time.Second}:                 500 * time.Microsecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			pace, _, err := warmup.Run(d, model.Spec{Stages: 1, MaxPositions: 4096, Vocabulary: 16}, 0)
			if err != nil || (pace-want).Abs() > want/10 {
				t.Errorf("%+v has a pace of %v, %v; want about %v", d, pace, err, want)
			}
		})
	}
}

// compiler is a device that takes a minute longer for its first call of each length.
type compiler struct {
	device
	compiled map[int]bool
}

func (c compiler) Run(batch []model.Step) error {
	if !c.compiled[batch[0].Count] {
		c.compiled[batch[0].Count] = true
		time.Sleep(time.Minute)
	}
	return c.device.Run(batch)
}

func TestThePaceLeavesOutCompiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const want = 10 * time.Millisecond
		pace, _, err := warmup.Run(compiler{device{position: want}, map[int]bool{}}, model.Spec{Stages: 1, MaxPositions: 4096, Vocabulary: 16}, 0)
		if err != nil || (pace-want).Abs() > want/10 {
			t.Errorf("the pace is %v, %v; want about %v", pace, err, want)
		}
	})
}
