package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/model"
)

const (
	// hangLimit is twice the time after which a gateway must fail a generation that is stuck.
	hangLimit = 60 * time.Second
	// dawdleTime is how long a slow reader stops reading.
	dawdleTime = 3 * time.Second
)

var (
	errWrong  = errors.New("wrong token")
	errHung   = fmt.Errorf("no token and no ending for %v", hangLimit)
	errHungUp = errors.New("the client hung up")
)

// request is one generation, and what its client will do.
type request struct {
	prompt, answer []model.Token
	// due is when it should be sent. Counting from there keeps a late sender from hiding a wait.
	due time.Time
	// The client hangs up after cancelAt tokens and dawdles after dawdleAt. 0 is never.
	cancelAt, dawdleAt int
}

func (r *run) newRequest(random *rand.Rand, a Arrival) request {
	q := request{due: r.began.Add(a.At)}
	q.prompt, q.answer = r.scripts.cut(random, a)
	if random.Float64() < r.CancelShare {
		q.cancelAt = 1 + random.IntN(len(q.answer))
	}
	if random.Float64() < r.SlowReaderShare {
		q.dawdleAt = 1 + random.IntN(len(q.answer))
	}
	return q
}

// send plays one request and counts its outcome. It reports whether the cluster served it.
func (r *run) send(ctx context.Context, q request) (served bool) {
	r.open.Add(1)
	defer r.open.Add(-1)
	err := r.stream(ctx, q)
	_, refused := errors.AsType[*client.Refusal](err)
	at, outcomes := time.Since(r.began), &r.outcomes
	switch {
	case err == nil:
		r.count(&outcomes.Completed, at, nil)
		return true
	case errors.Is(err, errWrong):
		r.count(&outcomes.Wrong, at, err)
	case errors.Is(err, errHungUp), ctx.Err() != nil && errors.Is(err, context.Cause(ctx)):
		r.count(&outcomes.Cancelled, at, nil)
		return true
	case refused && !errors.Is(err, client.ErrLost):
		r.count(&outcomes.Refused, at, nil)
	default:
		r.count(&outcomes.Failed, at, err)
	}
	return false
}

func (r *run) stream(ctx context.Context, q request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(hangLimit, func() { cancel(errHung) })
	defer watchdog.Stop()
	s, err := r.generate(ctx, q)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer func() {
		s.Close()
		r.resumes.Add(int64(s.Resumes()))
	}()

	last, seen := q.due, 0
	for s.Next() {
		if err := q.check(s, seen); err != nil {
			return err
		}
		now := time.Now()
		r.countToken(now)
		r.timeWait(q, seen, last, now)
		last, seen = now, seen+1
		watchdog.Reset(hangLimit)
		switch {
		case seen == len(q.answer):
		case seen == q.cancelAt, now.After(r.ends):
			return errHungUp
		case seen == q.dawdleAt:
			Sleep(ctx, dawdleTime)
		}
	}
	switch {
	case s.Err() != nil:
		r.timeWait(q, seen, last, time.Now()) // or the worst waits would be the ones left out
		return fmt.Errorf("%s, after %d tokens: %w", cmp.Or(s.ID(), "a request"), seen, cmp.Or(context.Cause(ctx), s.Err()))
	case seen < len(q.answer):
		return fmt.Errorf("%s ended after %d of %d tokens", s.ID(), seen, len(q.answer))
	}
	return nil
}

func (r *run) generate(ctx context.Context, q request) (*client.Stream, error) {
	return r.Client.Generate(ctx, client.Request{
		Model: r.spec.Name, PromptTokens: q.prompt, MaxTokens: len(q.answer),
		Sampling: &model.Sampling{}, IgnoreEndOfText: true,
	})
}

// check holds the stream's current piece to the answer's token at index.
func (q request) check(s *client.Stream, index int) error {
	switch got := s.Tokens(); {
	case index >= len(q.answer) || len(got) != 1:
		return fmt.Errorf("%w: %s went on after %d tokens, of %d asked for", errWrong, s.ID(), index, len(q.answer))
	case got[0] != q.answer[index]:
		return fmt.Errorf("%w: token %d of %s is %d, want %d", errWrong, index, s.ID(), got[0], q.answer[index])
	}
	return nil
}

func (r *run) countToken(now time.Time) {
	r.tokens.Add(1)
	if !r.ramping(now) && !now.After(r.ends) {
		r.measuredTokens.Add(1)
	}
}

func (r *run) ramping(now time.Time) bool { return now.Before(r.began.Add(r.Ramp)) }

// timeWait records the wait for a request's token at index, or for the error that came instead.
func (r *run) timeWait(q request, index int, since, now time.Time) {
	switch wait := now.Sub(since); {
	case r.ramping(now):
	case q.dawdleAt > 0 && index >= q.dawdleAt: // a slow reader's waits are its own doing
	case index == 0:
		r.first.add(wait)
	default:
		usual := time.Duration(r.spec.Stages) * r.spec.StepDelay
		extra := max(wait-usual, 0)
		r.between.add(wait)
		r.extra.add(extra)
		if r.OnWait != nil {
			r.OnWait(since.Add(usual), extra)
		}
	}
}
