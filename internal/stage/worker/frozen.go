package worker

import (
	"context"
	"fmt"
	"time"

	"fernhollow.example/baton/model"
)

// An engine is given up once it has been frozen at so many looks in a row. That leaves a peer over half of the
// 5 s to take over. Looks are counted, and not time, so a pause of the whole machine is no freeze.
const (
	lookEvery   = 250 * time.Millisecond
	frozenLooks = 7
)

// AbandonIfFrozen ends a frozen engine, so that its stage exits. The generations in its call cannot go on elsewhere
// until then, or their steps could run twice. With no peer they have nowhere to go, and it may yet wake.
// It returns when ctx ends, or the engine has.
func AbandonIfFrozen(ctx context.Context, engine model.Freezable, hasPeer func(context.Context) bool) {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for frozen := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-looks.C:
		}
		if frozen++; engine.Frozen() == nil {
			frozen = 0
		}
		if frozen == 0 || frozen%frozenLooks != 0 || !hasPeer(ctx) {
			continue
		}
		if cause := engine.Frozen(); cause != nil {
			engine.Abandon(fmt.Errorf("for %v: %w", time.Duration(frozen)*lookEvery, cause))
			return
		}
	}
}
