package resume

import (
	"testing"
	"testing/synctest"
	"time"
)

// A gateway that drains or is cut off keeps what comes back to it.
func TestAResumeTriesALateGatewayBeforeTheOneThatSentItAway(t *testing.T) {
	for name, test := range map[string]struct {
		says beat
		late time.Duration
	}{
		"draining": {beat{Draining: true}, 450 * ms},
		"cut off":  {beat{}, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newFake(), newFake()
			a.cutsAfter = 250 * ms
			s := openAt(t, newPool(t, direct(a, b)), b)
			a.with(func() { a.beat, a.cutsAfter = test.says, 0 })
			b.freeze()
			time.AfterFunc(test.late, b.thaw)
			wantWhole(t, s, 1)
			if a.postCount() != 1 {
				t.Errorf("the resume went back to the gateway that is %s", name)
			}
		})
	}
}

func TestAGatewayThatCannotServeIsNoReasonToLeaveALateOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		s := openAt(t, newPool(t, direct(a, b)), b)
		b.with(func() { b.beat = beat{} })
		time.AfterFunc(200*ms, a.freeze)
		time.AfterFunc(2*time.Second, a.thaw)
		wantWhole(t, s, 0)
	})
}
