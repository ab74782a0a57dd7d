package etcd

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Every process that meets a full store is ready to make room in it, and only one should. The store takes
// no write, so it holds no lock. But its revision stands still, and it compacts to each revision only once.
// So its last few revisions serve as tickets: one for each round, in case the last winner has died.
// If its operator has compacted those away, the list of alarms is all that can still be written.

const (
	// rounds is how many tickets there are, and ticketSpan the revisions that each uses up.
	rounds     = 3
	ticketSpan = 2
	// placeholderID marks the member ids of alarms that serve as tickets. The round and a random number follow it.
	placeholderID = 0xba7011 << 40
	// roundTime is the length of the first round. Each later one is twice as long, up to longHistory.
	roundTime = 15 * time.Second
	// rescueTimeout is enough to rewrite the largest store that etcd recommends, on every member.
	rescueTimeout = 10 * time.Minute
)

// rescuer is one process's part in that.
type rescuer struct {
	round int
	pause time.Duration
	next  time.Time
}

// try brings a store that is full at a revision back into service, if it is this process's turn.
func (r *rescuer) try(ctx context.Context, d *Directory, revision int64) {
	if time.Now().Before(r.next) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rescueTimeout)
	defer cancel()
	won, err := d.dropHistory(ctx, revision, r.round)
	if won {
		d.log.Error("etcd is full and has raised its NOSPACE alarm, so no lease can be renewed; dropping its history")
		if err = d.makeRoom(ctx, r.round == 0); err == nil {
			d.log.Info("etcd has room again, and its alarm is off")
			*r = rescuer{}
			return
		}
	}
	if err != nil {
		d.log.Error("cannot make room in etcd: compact and defragment it, or raise its --quota-backend-bytes, "+
			"and then disarm the alarm", "error", err)
	}
	r.pause = min(max(2*r.pause, roundTime), longHistory)
	r.round, r.next = r.round+1, time.Now().Add(r.pause)
}

// dropHistory reports whether this process has got a round's ticket, or there are none left for anyone.
func (d *Directory) dropHistory(ctx context.Context, revision int64, round int) (won bool, err error) {
	store := pb.NewKVClient(d.pool.preferred.Load().conn)
	ticket := max(1, revision-ticketSpan*int64(max(0, rounds-round)))
	_, err = store.Compact(ctx, &pb.CompactionRequest{Revision: ticket, Physical: true})
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		_, err = store.Range(ctx, &pb.RangeRequest{Key: []byte(d.keys.format()), Revision: revision - 1})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return d.raisePlaceholder(ctx, round)
		}
		return false, err
	}
	if err == nil { // etcd counts the pages as free only at its next commit, which this brings about
		err = d.compact(ctx, &pb.CompactionRequest{Revision: min(ticket+1, revision), Physical: true})
	}
	return err == nil, err
}

// raisePlaceholder repeats the store's alarm for a member that does not exist, and has the ticket if nobody
// else has done so in this round. Whoever disarms the store clears it with the rest.
func (d *Directory) raisePlaceholder(ctx context.Context, round int) (won bool, err error) {
	if round >= rounds {
		return true, nil
	}
	own := placeholderID | uint64(round)<<32 | uint64(rand.Uint32())
	isRival := func(alarm *pb.AlarmMember) bool { return alarm.MemberID != own && alarm.MemberID>>32 == own>>32 }
	raised, err := d.spaceAlarm(ctx, pb.AlarmRequest_GET, 0)
	if len(raised) == 0 || slices.ContainsFunc(raised, isRival) {
		return false, err
	}
	if _, err = d.spaceAlarm(ctx, pb.AlarmRequest_ACTIVATE, own); err == nil {
		raised, err = d.spaceAlarm(ctx, pb.AlarmRequest_GET, 0)
	}
	if err == nil && !slices.ContainsFunc(raised, isRival) {
		return true, nil
	}
	_, offErr := d.spaceAlarm(ctx, pb.AlarmRequest_DEACTIVATE, own)
	return false, errors.Join(err, offErr)
}

// makeRoom does what etcd asks of its operator after a compaction: it shrinks each member's file, and
// turns the alarm off. No key is lost.
func (d *Directory) makeRoom(ctx context.Context, firstTry bool) error {
	members, err := d.Members(ctx)
	if err != nil {
		return err
	}
	for _, member := range members {
		if !member.Answers {
			continue // it raises the alarm again if it comes back full
		}
		err := d.defragment(ctx, member.Address, firstTry)
		if err != nil && status.Code(err) != codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner) {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
	}
	return d.disarm(ctx)
}

// defragment shrinks one member's file, and fails if it still has no room. That blocks the member for a while,
// so it needs free pages to drop. Only the first try also packs pages that are all in use, but may be half empty.
func (d *Directory) defragment(ctx context.Context, address string, firstTry bool) error {
	member, err := newEndpoint(0, address, d.pool.members[0].tls)
	if err != nil {
		return err
	}
	defer member.conn.Close()
	maintenance := pb.NewMaintenanceClient(member.conn)
	space, err := maintenance.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	if hasFreePages(space) || firstTry && isNearlyFull(space) {
		if _, err := maintenance.Defragment(ctx, &pb.DefragmentRequest{}); err != nil {
			return fmt.Errorf("defragment: %w", err)
		}
		space, err = maintenance.Status(ctx, &pb.StatusRequest{})
	}
	if err == nil && isNearlyFull(space) {
		return fmt.Errorf("its keys alone take %.0f%% of its quota", 100*shareInUse(space))
	}
	return err
}

func (d *Directory) disarm(ctx context.Context) error {
	raised, err := d.spaceAlarm(ctx, pb.AlarmRequest_GET, 0)
	for _, alarm := range raised {
		_, offErr := d.spaceAlarm(ctx, pb.AlarmRequest_DEACTIVATE, alarm.MemberID)
		err = errors.Join(err, offErr)
	}
	return err
}

func (d *Directory) spaceAlarm(ctx context.Context, action pb.AlarmRequest_AlarmAction, member uint64) ([]*pb.AlarmMember, error) {
	maintenance := pb.NewMaintenanceClient(d.pool.preferred.Load().conn)
	reply, err := maintenance.Alarm(ctx, &pb.AlarmRequest{Action: action, Alarm: pb.AlarmType_NOSPACE, MemberID: member})
	return reply.GetAlarms(), err
}
