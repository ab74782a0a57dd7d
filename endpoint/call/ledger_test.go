package call

import (
	"fmt"
	"math"
	"testing"
)

func TestAForgottenReplyMakesARetryUnknown(t *testing.T) {
	t.Parallel()
	for name, later := range map[string]struct{ calls, bytes int }{
		"many replies":  {maxReplies, 0},
		"large replies": {maxReplyBytes/MaxBody + 1, MaxBody},
	} {
		l, body := newLedger(history{}), make([]byte, later.bytes)
		link := l.openLink(caller{}, func() uint64 { return math.MaxUint64 })
		for i := range 1 + later.calls {
			e, _ := l.take(link, request{number: uint64(i + 1), id: fmt.Sprint(i + 1)}, nil)
			l.finish(e, outcome{answered, body})
			l.noteSent(link, uint64(i+1))
		}
		l = newLedger(newLedger(l.history()).history())
		next, last := l.openLink(caller{}, func() uint64 { return 0 }), uint64(1+later.calls)
		retry := func(number uint64) (*entry, bool) {
			return l.take(next, request{id: fmt.Sprint(number), earlier: []position{{link, number}}}, nil)
		}
		if e, runs := retry(1); runs || e.Outcome.Ending != unknown {
			t.Errorf("%s: the forgotten call runs=%v, and ends as %d", name, runs, e.Outcome.Ending)
		}
		if e, runs := retry(last); runs || e.Outcome.Ending != answered {
			t.Errorf("%s: the last call runs=%v, and ends as %d", name, runs, e.Outcome.Ending)
		}
		if _, runs := retry(last + 1); !runs {
			t.Errorf("%s: a call that was never read does not run", name)
		}
	}
}
