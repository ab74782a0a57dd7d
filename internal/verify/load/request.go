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
	prompt []model.Token
	output int
	// answer is the right tokens, if they are known beforehand.
	answer []model.Token
	// due is when this try should be sent, and firstDue the first one. Counting from there keeps a
	// late sender from hiding a wait.
	due, firstDue time.Time
	// The client hangs up after cancelAt tokens and dawdles after dawdleAt. 0 is never.
	cancelAt, dawdleAt int
}

// response is what one try got.
type response struct {
	id     string
	tokens []model.Token
	// measured counts the tokens that came between the ramp and the end of the run.
	measured int
	// cached counts the prompt's tokens that the cluster says it did not compute.
	cached int
}

func (r *run) newRequest(random *rand.Rand, at time.Duration, prompt []model.Token, output int) request {
	due := r.began.Add(at)
	q := request{prompt: prompt, output: output, due: due, firstDue: due}
	if random.Float64() < r.CancelShare {
		q.cancelAt = 1 + random.IntN(output)
	}
	if random.Float64() < r.SlowReaderShare {
		q.dawdleAt = 1 + random.IntN(output)
	}
	return q
}

// send plays one request and counts its outcome. It reports whether the cluster served it.
func (r *run) send(ctx context.Context, q request) (tokens []model.Token, served bool) {
	got, err := r.streamWithRetries(ctx, q)
	outcome := &r.outcomes.Failed
	switch {
	case err == nil:
		outcome, served = &r.outcomes.Completed, true
		r.countCompletion(q, got)
	case errors.Is(err, errWrong):
		outcome = &r.outcomes.Wrong
	case errors.Is(err, errHungUp), ctx.Err() != nil && errors.Is(err, context.Cause(ctx)):
		outcome, served, err = &r.outcomes.Cancelled, true, nil
	case refusalIn(err) != nil:
		outcome, err = &r.outcomes.Refused, nil
	}
	r.count(outcome, time.Since(r.began), err)
	r.countOffer(q, outcome == &r.outcomes.Refused)
	if served {
		r.goodTokens.Add(int64(got.measured))
	}
	if q.answer == nil && len(got.tokens) > 0 && outcome != &r.outcomes.Wrong && !r.spec.Inexact {
		r.sample.offer(exchange{prompt: q.prompt, got: got, outcome: outcome, ended: time.Since(r.began)})
	}
	return got.tokens, served
}

func (r *run) stream(ctx context.Context, q request) (response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(hangLimit, func() { cancel(errHung) })
	defer watchdog.Stop()
	s, err := r.Client.Generate(ctx, client.Request{
		Model: r.spec.Name, PromptTokens: q.prompt, MaxTokens: q.output,
		Sampling: &model.Sampling{}, IgnoreEndOfText: true,
	})
	if err != nil {
		return response{}, cmp.Or(context.Cause(ctx), err)
	}
	defer s.Close()
	measured, err := r.read(ctx, q, s, watchdog)
	r.resumes.Add(int64(s.Resumes()))
	return response{id: s.ID(), tokens: s.Seen(), measured: measured, cached: s.CachedTokens()}, err
}

// read takes a stream's tokens, and returns how many came in the measured part of the run.
func (r *run) read(ctx context.Context, q request, s *client.Stream, watchdog *time.Timer) (measured int, err error) {
	last, seen := q.due, 0
	for s.Next() {
		if err := q.check(s, seen); err != nil {
			return measured, err
		}
		now := time.Now()
		r.tokens.Add(1)
		if q.answer != nil {
			r.checkedTokens.Add(1)
		}
		if r.measuring(now) {
			r.measuredTokens.Add(1)
			measured++
		}
		r.timeWait(q, seen, last, now)
		last, seen = now, seen+1
		watchdog.Reset(hangLimit)
		switch {
		case seen == q.output:
		case seen == q.cancelAt, now.After(r.ends):
			return measured, errHungUp
		case seen == q.dawdleAt:
			Sleep(ctx, dawdleTime)
		}
	}
	switch {
	case s.Err() != nil:
		r.timeWait(q, seen, last, time.Now()) // or the worst waits would be the ones left out
		return measured, fmt.Errorf("%s, after %d tokens: %w", cmp.Or(s.ID(), "a request"), seen, cmp.Or(context.Cause(ctx), s.Err()))
	case seen < q.output:
		return measured, fmt.Errorf("%s ended after %d of %d tokens", s.ID(), seen, q.output)
	}
	return measured, nil
}

// check holds the stream's current piece to what is known of the token at index.
func (q request) check(s *client.Stream, index int) error {
	switch got := s.Tokens(); {
	case index >= q.output || len(got) != 1:
		return fmt.Errorf("%w: %s went on after %d tokens, of %d asked for", errWrong, s.ID(), index, q.output)
	case q.answer != nil && got[0] != q.answer[index]:
		return wrongToken(s.ID(), index, got[0], q.answer[index])
	}
	return nil
}

func wrongToken(id string, index int, got, want model.Token) error {
	return fmt.Errorf("%w: token %d of %s is %d, want %d", errWrong, index, id, got, want)
}

func (r *run) countCompletion(q request, got response) {
	r.promptTokens.Add(int64(len(q.prompt)))
	r.cachedTokens.Add(int64(got.cached))
	if r.measuring(time.Now()) {
		r.measuredCompletions.Add(1)
	}
}

func (r *run) countOffer(q request, refused bool) {
	if !r.measuring(q.firstDue) {
		return
	}
	r.offered.add(q)
	if refused {
		r.refused.add(q)
	}
}

func (r *run) measuring(now time.Time) bool { return !r.ramping(now) && !now.After(r.ends) }

func (r *run) ramping(now time.Time) bool { return now.Before(r.began.Add(r.Ramp)) }

// timeWait records the wait for a request's token at index, or for the error that came instead.
func (r *run) timeWait(q request, index int, since, now time.Time) {
	switch wait := now.Sub(since); {
	case r.ramping(now):
	case q.dawdleAt > 0 && index >= q.dawdleAt: // a slow reader's waits are its own doing
	case index == 0:
		r.first.add(wait)
		r.firstWithRetries.add(now.Sub(q.firstDue))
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
