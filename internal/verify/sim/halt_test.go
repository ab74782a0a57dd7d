package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/known"
)

// wastedOutput returns an error if a position was computed again before the next stage had stepped on it.
// With heirs, it is enough that a process which stays has accepted it.
func (s *script) wastedOutput(leaving []*process, heirs bool) error {
	stepped, used := map[stageOf]int{}, map[stageOf]int{}
	for _, e := range s.record {
		here, before, end := stageOf{e.Generation, e.Stage}, stageOf{e.Generation, e.Stage - 1}, e.From+e.Count
		if (e.Kind == audit.Stepped || e.Kind == audit.Rebuilt) && min(end, stepped[here]) > max(e.From, used[here]) {
			return fmt.Errorf("%v computed position %d again, which no stage had used", e.by, max(e.From, used[here]))
		}
		if e.Kind == audit.Stepped {
			stepped[here] = max(stepped[here], end)
		}
		if e.Kind == audit.Stepped || e.Kind == audit.Accepted && (heirs || e.by.owner != nil) && !slices.Contains(leaving, e.by) {
			used[before] = max(used[before], end)
		}
	}
	return nil
}

// The drains of a whole replica time out, at once or one after another.
func TestDrainsThatTimeOutTogetherWasteNoOutput(t *testing.T) {
	for _, test := range []struct {
		stages      int
		call, apart time.Duration
		heirs       bool // some outputs can only go to one
	}{
		{2, 50 * time.Millisecond, 0, false},
		{4, 150 * time.Millisecond, 0, false},
		{3, 150 * time.Millisecond, 100 * time.Millisecond, true},
		{3, 150 * time.Millisecond, -100 * time.Millisecond, true},
		{3, 700 * time.Millisecond, 0, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(12) {
				s := newSeededScript(t, seed, replicas(2), func(s *setup) {
					s.stages, s.device.callCost = test.stages, test.call
					if seed%2 == 0 {
						wideActivations(s)
					}
					if seed%3 == 0 {
						standbys(s)
					}
				})
				c := s.request(20, 20)
				for range 5 {
					s.runFor(test.call * 2 / 3)
					s.newClient(0, 20, 20)
				}
				s.awaitTokens(c, 3)
				s.runFor(s.upTo(time.Duration(test.stages) * test.call))
				var leaving []*process
				for stage := range test.stages {
					leaving = append(leaving, s.at(c, stage))
					leaving[stage].drainWithin(time.Millisecond + max(time.Duration(stage)*test.apart, time.Duration(stage+1-test.stages)*test.apart))
				}
				redone := s.verdict().RedoneSteps
				s.expect(redone == 0 && c.err == nil, "seed %d: %d steps were redone, and it ended with: %v", seed, redone, c.err)
				if err := s.wastedOutput(leaving, test.heirs); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// A reader has more of a prompt than it can use in time, and behind a large log its heir is slow to catch up.
func TestKnownTimedOutDrainsWasteAPromptsOutputs(t *testing.T) {
	t.Parallel()
	const stages, call = 4, 600 * time.Millisecond
	var verdict error
	for seed := uint64(0); seed < 12 && verdict == nil; seed++ {
		s := newSeededScript(t, seed, replicas(2), wideActivations, func(s *setup) { s.stages, s.device.callCost, s.window = stages, call, 64<<10 })
		s.patient = true
		c := s.request(20, 7)
		for range 4 {
			s.runFor(call * 2 / 3)
			s.newClient(0, 1500, 7)
		}
		s.awaitTokens(c, 1)
		s.runFor(s.upTo(stages * call))
		var leaving []*process
		for stage := range stages {
			leaving = append(leaving, s.at(c, stage))
			leaving[stage].drainWithin(100 * time.Millisecond)
		}
		s.verdict()
		verdict = s.wastedOutput(leaving, true)
	}
	known.Fails(t, "timed-out-drains-repeat-steps", verdict)
}
