package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// defaultQuota is etcd's own default. Before version 3.6, etcd does not say what its quota is.
	defaultQuota = 2 << 30
	// nearlyFull is the share of its quota from which a store is short of room.
	nearlyFull = 0.9
	// rescueTimeout is enough to rewrite the largest store that etcd recommends, on every member.
	rescueTimeout = 10 * time.Minute
)

// ErrFull means that etcd has reached its quota, and takes no writes until room is made.
var ErrFull = errors.New("the directory is full (etcd's NOSPACE alarm), so it takes no writes")

func hasSpaceAlarm(status *pb.StatusResponse) bool {
	return slices.ContainsFunc(status.GetErrors(), func(text string) bool {
		return strings.Contains(text, pb.AlarmType_NOSPACE.String())
	})
}

// shareInUse is how much of a member's quota its keys and their history take. It is negative if there is no quota.
func shareInUse(status *pb.StatusResponse) float64 {
	return float64(status.GetDbSizeInUse()) / float64(cmp.Or(status.GetDbSizeQuota(), defaultQuota))
}

// makeRoom does what etcd asks of its operator after a NOSPACE alarm: it drops the history before a
// revision, shrinks each member's file, and turns the alarm off. No key is lost.
func (d *Directory) makeRoom(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, rescueTimeout)
	defer cancel()
	if err := d.compact(ctx, &pb.CompactionRequest{Revision: revision, Physical: true}); err != nil {
		return err
	}
	members, err := d.Members(ctx)
	if err != nil {
		return err
	}
	for _, member := range members {
		// A member that is down raises the alarm again if it comes back full.
		if err := d.defragment(ctx, member.Address); err != nil && status.Code(err) != codes.Unavailable {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
	}
	return d.disarm(ctx)
}

// defragment shrinks one member's file, and fails if that leaves it no room.
func (d *Directory) defragment(ctx context.Context, address string) error {
	member, err := newEndpoint(0, address, d.pool.members[0].tls)
	if err != nil {
		return err
	}
	defer member.conn.Close()
	maintenance := pb.NewMaintenanceClient(member.conn)
	if _, err := maintenance.Defragment(ctx, &pb.DefragmentRequest{}); err != nil {
		return fmt.Errorf("defragment: %w", err)
	}
	after, err := maintenance.Status(ctx, &pb.StatusRequest{})
	if err == nil && after.DbSizeQuota > 0 && shareInUse(after) >= nearlyFull {
		return fmt.Errorf("its keys alone take %.0f%% of its quota", 100*shareInUse(after))
	}
	return err
}

func (d *Directory) disarm(ctx context.Context) error {
	maintenance := pb.NewMaintenanceClient(d.pool.preferred.Load().conn)
	raised, err := maintenance.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET, Alarm: pb.AlarmType_NOSPACE})
	for _, alarm := range raised.GetAlarms() {
		_, offErr := maintenance.Alarm(ctx, &pb.AlarmRequest{
			Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: alarm.MemberID,
		})
		err = errors.Join(err, offErr)
	}
	return err
}
