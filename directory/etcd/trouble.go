package etcd

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernhollow.example/baton/key"
)

const (
	// complainAfter is how long a call may go unanswered before that is logged. It outlasts an election.
	complainAfter = 1500 * time.Millisecond
	// complainEvery is the least time between two such lines from one client.
	complainEvery = 10 * time.Second
)

const noAnswer = "no answer"

// trouble is why one call has had no answer so far.
type trouble struct {
	pool   *pool
	began  time.Time
	last   []error // by member
	logged bool
}

func newTrouble(p *pool) *trouble {
	return &trouble{pool: p, began: time.Now(), last: make([]error, len(p.members))}
}

// cause is ErrFull or ErrNoQuorum, with what each member said last.
func (t *trouble) cause() error {
	if slices.ContainsFunc(t.last, func(err error) bool { return errors.Is(err, rpctypes.ErrGRPCNoSpace) }) {
		return ErrFull
	}
	answers := make([]string, len(t.last))
	for i, err := range t.last {
		answers[i] = t.pool.members[i].address + ": " + explain(err)
	}
	return fmt.Errorf("%w (%s)", ErrNoQuorum, strings.Join(answers, "; "))
}

// logIfLong gives the cause of a long wait, since a wrong address or key looks like an outage.
func (t *trouble) logIfLong() {
	if waited := time.Since(t.began); waited >= complainAfter {
		t.pool.complaints.Do(func() {
			t.logged = true
			t.pool.log.Warn("waiting for the directory", "for", waited.Round(100*time.Millisecond), "cause", t.cause())
		})
	}
}

func (t *trouble) logEnd() {
	if t.logged {
		t.pool.log.Info("the directory answers again", "after", time.Since(t.began).Round(100*time.Millisecond))
	}
}

// explain puts a member's error, or its silence, in a few words.
func explain(err error) string {
	if err == nil || status.Code(err) == codes.DeadlineExceeded {
		return noAnswer
	}
	text := status.Convert(err).Message()
	if strings.HasPrefix(text, "connection error") && strings.Contains(text, "connection refused") {
		return "connection refused" // gRPC buries this under four prefixes
	}
	return cmp.Or(key.Explain(text), noAnswer)
}
