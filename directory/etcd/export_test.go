package etcd

import (
	"context"
	"time"
)

// CheckAsIfLater is one check by the reaper on duty, made when a revision is five minutes old.
func CheckAsIfLater(ctx context.Context, d *Directory, revision int64) error {
	d.onDuty.Store(true)
	return (&upkeep{dir: d, revision: revision, at: time.Now().Add(-longHistory)}).check(ctx)
}
