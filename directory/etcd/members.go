package etcd

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// statusTimeout is how long a member has to answer before it counts as not serving.
const statusTimeout = 400 * time.Millisecond

// MemberStatus describes one member of the directory.
type MemberStatus struct {
	Name string
	// Address is where the member takes clients.
	Address string
	Leader  bool
	// Serving means that the member answers, votes and knows the leader.
	Serving bool
}

// Members returns the members, sorted by name, or ErrNoQuorum. A member that is joining is missing
// for a moment.
func (d *Directory) Members(ctx context.Context) ([]MemberStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	statuses := make([]*pb.StatusResponse, len(d.pool.members))
	var asking sync.WaitGroup
	for i, member := range d.pool.members {
		asking.Go(func() { statuses[i] = statusOf(ctx, member) })
	}
	listing, err := ask(ctx, d.pool, usualPace, func(ctx context.Context, member *endpoint) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(member.conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	asking.Wait()
	if err != nil {
		return nil, err
	}

	listed := slices.DeleteFunc(listing.Members, func(m *pb.Member) bool { return len(m.ClientURLs) == 0 })
	members := make([]MemberStatus, len(listed))
	for i, member := range listed {
		asking.Go(func() { members[i] = d.describe(ctx, member, statuses) })
	}
	asking.Wait()
	slices.SortFunc(members, func(a, b MemberStatus) int { return strings.Compare(a.Name, b.Name) })
	return members, nil
}

// describe finds a member among the endpoints' statuses, or else asks it at the address that it
// advertises, since a client may have been given only some of the members.
func (d *Directory) describe(ctx context.Context, member *pb.Member, statuses []*pb.StatusResponse) MemberStatus {
	described := MemberStatus{Name: member.Name, Address: hostPort(member.ClientURLs[0])}
	var status *pb.StatusResponse
	asked := slices.ContainsFunc(d.pool.members, func(e *endpoint) bool { return e.address == described.Address })
	if i := slices.IndexFunc(statuses, func(s *pb.StatusResponse) bool { return s.GetHeader().GetMemberId() == member.ID }); i >= 0 {
		status, described.Address = statuses[i], d.pool.members[i].address
	} else if !asked {
		if other, err := newEndpoint(0, described.Address, d.pool.members[0].tls); err == nil {
			status = statusOf(ctx, other)
			_ = other.conn.Close() // fails only if already closed
		}
	}
	described.Serving = status.GetHeader().GetMemberId() == member.ID && status.GetLeader() != 0 && !member.IsLearner
	described.Leader = described.Serving && status.GetLeader() == member.ID
	return described
}

// statusOf returns nil for a member that does not answer.
func statusOf(ctx context.Context, member *endpoint) *pb.StatusResponse {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, _ := pb.NewMaintenanceClient(member.conn).Status(ctx, &pb.StatusRequest{})
	return status
}
