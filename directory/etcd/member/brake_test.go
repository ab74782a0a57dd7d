package member

import (
	"testing"
	"time"
)

func TestOnlyAStarvedMemberBrakes(t *testing.T) {
	t.Parallel()
	const began, late = time.Hour, slowCommit + 15*time.Millisecond
	for name, c := range map[string]struct {
		took, used time.Duration
		brakes     bool
	}{
		"a quota of a fifth of a core":  {late, late / 5, true},
		"busy with a fleet's claims":    {late, late * 3 / 2, false},
		"a slow disk, or far from Raft": {slowCommit + 5*time.Millisecond, late / 50, false},
	} {
		var b brake
		now := began + c.took
		if b.noteSlowCommit(began, now, c.used); b.applies(now) != c.brakes || b.applies(now+brakeTime) {
			t.Errorf("%s: it brakes: %v, and later: %v", name, b.applies(now), b.applies(now+brakeTime))
		}
	}
}
