package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"fernhollow.example/baton/directory/etcd/internal/relay"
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
	// Answers means that it is up, whether or not it serves.
	Answers bool
	// Full means that the directory has reached its quota. It still answers reads, but renews no lease.
	Full bool
	// Problem says why the member does not serve, or what threatens it. It is empty if all is well.
	Problem string
	// Started is when its process began, by its own clock. It is zero if the member does not say.
	Started time.Time
}

// report is what one address answered when asked for its status.
type report struct {
	address string
	status  *pb.StatusResponse // nil if there is an error
	err     error
	started time.Time
	// members are those that it knows of. It is asked only if it has no leader.
	members []*pb.Member
}

// Members returns the members, sorted by name. A member that is joining is missing for a moment.
// With no quorum it returns ErrNoQuorum, and the error's text says what is wrong at each address.
// It then still returns the members, if one that is up can name them.
func (d *Directory) Members(ctx context.Context) ([]MemberStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	reports := make([]report, len(d.pool.members))
	var asking sync.WaitGroup
	for i, member := range d.pool.members {
		asking.Go(func() { reports[i] = reportOf(ctx, member) })
	}
	listing, err := ask(ctx, d.pool, d.pool.paceOf(ctx), func(ctx context.Context, member *endpoint) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(member.conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	asking.Wait()
	if errors.Is(err, ErrNoQuorum) {
		known := slices.MaxFunc(reports, func(a, b report) int { return len(a.members) - len(b.members) }).members
		return d.describeAll(context.WithoutCancel(ctx), known, reports), fmt.Errorf("%w (%s): %w", ErrNoQuorum, listProblems(reports), ctx.Err())
	} else if err != nil {
		return nil, err
	}
	return d.describeAll(ctx, listing.Members, reports), nil
}

func (d *Directory) describeAll(ctx context.Context, all []*pb.Member, reports []report) []MemberStatus {
	listed := slices.DeleteFunc(all, func(m *pb.Member) bool { return len(m.ClientURLs) == 0 })
	members := make([]MemberStatus, len(listed))
	var asking sync.WaitGroup
	for i, member := range listed {
		asking.Go(func() { members[i] = describe(member, d.findReport(ctx, member, reports)) })
	}
	asking.Wait()
	slices.SortFunc(members, func(a, b MemberStatus) int { return strings.Compare(a.Name, b.Name) })
	return members
}

// findReport finds a member among the endpoints' reports, or else asks it at the address that it
// advertises, since a client may have been given only some of the members.
func (d *Directory) findReport(ctx context.Context, member *pb.Member, reports []report) report {
	if i := slices.IndexFunc(reports, func(r report) bool { return r.isFrom(member) }); i >= 0 {
		return reports[i]
	}
	address := hostPort(member.ClientURLs[0])
	if i := slices.IndexFunc(reports, func(r report) bool { return r.address == address }); i >= 0 {
		return reports[i]
	}
	other, err := newEndpoint(0, address, d.pool.members[0].tls)
	if err != nil {
		return report{address: address, err: err}
	}
	defer other.conn.Close()
	return reportOf(ctx, other)
}

func describe(member *pb.Member, r report) MemberStatus {
	described := MemberStatus{Name: member.Name, Address: r.address, Full: hasSpaceAlarm(r.status), Problem: r.problem(), Started: r.started}
	described.Answers = r.isFrom(member)
	described.Serving = described.Answers && r.status.GetLeader() != 0 && !member.IsLearner
	described.Leader = described.Serving && r.status.GetLeader() == member.ID
	if !described.Serving && described.Problem == "" {
		described.Problem = "it has no vote yet"
	}
	return described
}

func reportOf(ctx context.Context, member *endpoint) report {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var header metadata.MD
	status, err := pb.NewMaintenanceClient(member.conn).Status(ctx, &pb.StatusRequest{}, grpc.Header(&header))
	r := report{address: member.address, status: status, err: err, started: relay.StartOf(header)}
	if err == nil && status.Leader == 0 {
		listing, _ := pb.NewClusterClient(member.conn).MemberList(ctx, &pb.MemberListRequest{}) // the names are only a help
		r.members = listing.GetMembers()
	}
	return r
}

func (r report) isFrom(member *pb.Member) bool {
	return r.status.GetHeader().GetMemberId() == member.ID
}

// problem is empty for a member in good health.
func (r report) problem() string {
	switch {
	case r.err != nil:
		return explain(r.err)
	case r.status.Leader == 0:
		return "it is up, but cannot reach most of the other members"
	case hasSpaceAlarm(r.status):
		return ErrFull.Error()
	case len(r.status.Errors) > 0:
		return "etcd reports " + strings.Join(r.status.Errors, ", ")
	case isNearlyFull(r.status):
		return fmt.Sprintf("it has used %.0f%% of its quota, and will take no writes once that is reached", 100*shareInUse(r.status))
	}
	return ""
}

func listProblems(reports []report) string {
	var problems []string
	for _, r := range reports {
		if problem := r.problem(); problem != "" {
			problems = append(problems, r.address+": "+problem)
		} else {
			problems = append(problems, r.address+": it is up")
		}
	}
	return strings.Join(problems, "; ")
}
