package resume

import (
	"testing"
	"testing/synctest"
	"time"
)

// A draining gateway keeps what comes back to it, and leaves 750 ms after its last cut.
func TestAResumeTriesALateGatewayBeforeTheOneThatDrains(t *testing.T) {
	for _, test := range []struct {
		cutAfter, lateFor time.Duration
		posts             int
	}{
		{250 * ms, 450 * ms, 1},
		{250 * ms, time.Minute, 2},
		{650 * ms, time.Minute, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newFake(), newFake()
			a.cutsAfter = test.cutAfter
			s := openAt(t, newPool(t, direct(a, b)), b)
			a.with(func() { a.beat, a.cutsAfter = beat{Draining: true}, 0 })
			b.freeze()
			defer time.AfterFunc(test.lateFor, b.thaw).Stop()
			wantBetween(t, wantWhole(t, s, 1), 0, 650*ms)
			if a.postCount() != test.posts {
				t.Errorf("%+v: the draining gateway got %d requests", test, a.postCount())
			}
		})
	}
}

// One that has lost its tokenizer says that it does not serve, and still takes resumes.
func TestAFrozenGatewayIsLeftForOneThatTakesOnlyResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		s := openAt(t, newPool(t, direct(a, b)), b)
		b.with(func() { b.beat = beat{} })
		time.AfterFunc(200*ms, a.freeze)
		wantBetween(t, wantWhole(t, s, 1), 0, time.Second)
	})
}
