package etcd

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

const (
	// shortHistory is how much history embedded members keep at least, and any store that is nearly
	// full. Watchers that fall further behind list again. It is also the time between two checks.
	shortHistory = 5 * time.Second
	// longHistory is the same for an operator's etcd that has room.
	longHistory = 5 * time.Minute
	// leftAlone is the share of its quota up to which an etcd with other users keeps all its history.
	leftAlone = 0.5
)

// upkeep keeps the store from filling up with old revisions, of which every renewal makes one.
type upkeep struct {
	dir *Directory

	// The store had reached the revision at that time. The next compaction drops what came before.
	revision int64
	at       time.Time

	rescuer rescuer
}

// run checks the store until ctx ends. Every reaper runs it, since a full store lets none go on duty.
func (u *upkeep) run(ctx context.Context) {
	var warned time.Time
	for pause := standbyInterval; sleep(ctx, jitter(pause)); pause = shortHistory {
		err := u.check(ctx)
		switch {
		case isRefusal(err) && time.Since(warned) > longHistory:
			warned = time.Now()
			u.dir.log.Warn("etcd does not let baton compact it, so it will fill up: "+
				"give baton's user the root role, or set etcd's --auto-compaction-retention", "error", err)
		case err != nil:
			u.dir.log.Debug("compaction skipped", "error", err) // the next one covers it
		}
	}
}

// rescueIfStuck is for a claim or a watch's first listing, which a full store keeps waiting while no
// reaper may be running. It gives any reaper the time to do it first.
func (u *upkeep) rescueIfStuck(ctx context.Context) {
	for sleep(ctx, shortHistory+jitter(standbyInterval)) {
		if status, err := u.status(ctx); err == nil && hasSpaceAlarm(status) {
			u.rescuer.try(u.dir.closed, u.dir, status.Header.Revision) // the call may be given up meanwhile
		}
	}
}

func (u *upkeep) status(ctx context.Context) (*pb.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	return pb.NewMaintenanceClient(u.dir.pool.preferred.Load().conn).Status(ctx, &pb.StatusRequest{})
}

func (u *upkeep) check(ctx context.Context) error {
	status, err := u.status(ctx)
	if err != nil {
		return err
	}
	if hasSpaceAlarm(status) {
		u.rescuer.try(ctx, u.dir, status.Header.Revision)
		return nil
	}
	u.rescuer = rescuer{}
	asking, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	return u.compactIfDue(asking, status)
}

func (u *upkeep) compactIfDue(ctx context.Context, status *pb.StatusResponse) error {
	embedded, used := u.dir.pool.embedded.Load(), shareInUse(status)
	history := longHistory
	if embedded || used >= nearlyFull {
		history = shortHistory
	}
	if time.Since(u.at) < history {
		return nil
	}
	before := u.revision
	u.revision, u.at = status.Header.Revision, time.Now()
	switch {
	case before == 0:
		// This first call drops nothing. It shows early whether compaction is allowed.
	case !u.dir.onDuty.Load():
		return nil
	case !embedded && used < leftAlone:
		if shared, err := u.dir.isShared(ctx); shared || err != nil {
			return err
		}
	}
	return u.dir.compact(ctx, &pb.CompactionRequest{Revision: before})
}

// isShared reports whether the store's history may be someone else's too. etcd compacts only all of it.
func (d *Directory) isShared(ctx context.Context) (bool, error) {
	reply, err := d.pool.txn(ctx, txn.If().Then(txn.CountOutside(string(d.keys))...))
	if errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return txn.Counted(reply) > 0, nil
}

func (d *Directory) compact(ctx context.Context, request *pb.CompactionRequest) error {
	_, err := pb.NewKVClient(d.pool.preferred.Load().conn).Compact(ctx, request)
	if err != nil && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return fmt.Errorf("compact: %w", err)
	}
	return nil
}
