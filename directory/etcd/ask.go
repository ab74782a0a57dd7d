package etcd

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernhollow.example/baton/directory/etcd/internal/dial"
)

const (
	// patience is how long a member has to answer before the next is asked as well.
	patience = 200 * time.Millisecond
	// tryTimeout ends a try that is of no use if its answer comes late.
	tryTimeout = 3 * time.Second
)

// pace says how hard a call presses the members.
type pace struct {
	// first and later are how long to wait for an answer before asking one more member.
	first, later time.Duration
	// urgent is for renewals, which must get through within a lease of an outage's end. Other calls
	// back off from a member that owes them an answer, or a crowd of them would keep it from answering.
	urgent bool
}

// claimPace is slow, since claims come in crowds and wait in line at every member. Asking all of them
// would treble the line, and each copy of a claim costs a connection and a write.
var claimPace = pace{first: 5 * patience, later: 5 * patience}

type paceKey struct{}

// atPace sets the pace of the transactions that are made under a context.
func atPace(ctx context.Context, p pace) context.Context { return context.WithValue(ctx, paceKey{}, p) }

// paceOf follows the last answer's latency, unless a pace is set. If every call that is slower than patience went to
// all members, a busy directory would get three times the calls.
func (p *pool) paceOf(ctx context.Context) pace {
	if set, ok := ctx.Value(paceKey{}).(pace); ok {
		return set
	}
	wait := min(max(2*time.Duration(p.latency.Load()), patience), 3*patience)
	return pace{first: wait, later: wait}
}

// tries are those of one call at one member. A second is needed only because an election can lose the first.
type tries struct {
	open  int
	last  time.Time
	pause time.Duration // after the last, while any is open
}

// begin counts one more try, unless it is too soon for that. A round is the time to ask all members.
func (t *tries) begin(round time.Duration) bool {
	switch {
	case t.open == 0:
		t.pause = max(t.pause, round/2)
	case time.Since(t.last) < t.pause:
		return false
	default:
		t.pause *= 4
	}
	t.open, t.last = t.open+1, time.Now()
	return true
}

// ask returns the first answer that any member gives. It turns to the next member when one fails
// or is slow, and still listens to the slow one: if the whole directory is slow, giving up on each
// try would mean that none ever succeeds.
func ask[T any](ctx context.Context, p *pool, pace pace, try func(context.Context, *endpoint) (T, error)) (T, error) {
	type outcome struct {
		member *endpoint
		answer T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	next, failures := p.preferred.Load().index, 0
	timer := time.NewTimer(jitter(pace.first))
	defer timer.Stop()
	open, asked := 0, make([]tries, len(p.members))
	round, timeout := pace.later*time.Duration(len(p.members)), dial.Patience
	if pace.urgent {
		round, timeout = 0, tryTimeout
	}
	launch := func() {
		member := p.members[next%len(p.members)]
		if next++; !asked[member.index].begin(round) {
			return
		}
		open++
		go func() {
			tryCtx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			answer, err := try(tryCtx, member)
			select {
			case outcomes <- outcome{member, answer, err}:
			case <-ctx.Done():
			}
		}()
	}

	var none T
	trouble := newTrouble(p)
	for launch(); ; {
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return none, ctx.Err()
			}
			return none, fmt.Errorf("%w: %w", trouble.cause(), ctx.Err())
		case <-timer.C:
			trouble.logIfLong()
			failures = 0
			timer.Reset(jitter(pace.later))
			launch()
		case got := <-outcomes:
			switch {
			case got.err == nil:
				p.preferred.Store(got.member)
				trouble.logEnd()
				return got.answer, nil
			case p.closed.Load():
				return none, errClosed
			case isRefusal(got.err):
				return none, fmt.Errorf("the directory at %s refused: %w", got.member.address, got.err)
			}
			trouble.last[got.member.index] = got.err
			open--
			asked[got.member.index].open--
			if failures++; failures < len(p.members) {
				launch()
			} else if open == 0 {
				timer.Reset(jitter(patience)) // nothing is left to wait for
			}
		}
	}
}

// isRefusal reports whether another try would get the same error.
func isRefusal(err error) bool {
	if errors.Is(err, rpctypes.ErrGRPCAuthOldRevision) {
		return false // the roles were changed while it was under way
	}
	code := status.Code(err)
	return code == codes.InvalidArgument || code == codes.PermissionDenied || code == codes.Unauthenticated
}

// jitter keeps processes that started together from retrying together.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2) }
