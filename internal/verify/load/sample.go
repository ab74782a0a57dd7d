package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/model"
)

// maxSampleTokens bounds a sample's prompts and answers.
const maxSampleTokens = 8 << 20

// An exchange is a prompt and the tokens that came for it, which are yet to be checked.
type exchange struct {
	prompt []model.Token
	got    response
	// outcome is the counter that has the request, until its tokens prove wrong.
	outcome *int64
	ended   time.Duration
	// lot is random. The exchanges with the lowest are kept, and checked first.
	lot uint64
}

func (e exchange) size() int { return len(e.prompt) + len(e.got.tokens) }

// A sample holds all of a run's exchanges, or as many as fit with the same chance for each.
// It is safe for concurrent use.
type sample struct {
	mu        sync.Mutex
	exchanges []exchange
	tokens    int
	halvings  int
}

func (s *sample) offer(e exchange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e.lot = rand.Uint64()
	if s.leavesOut(e) {
		return
	}
	s.exchanges = append(s.exchanges, e)
	s.tokens += e.size()
	for s.tokens > maxSampleTokens && len(s.exchanges) > 1 {
		s.halve()
	}
}

func (s *sample) leavesOut(e exchange) bool { return e.lot > math.MaxUint64>>s.halvings }

func (s *sample) halve() {
	s.halvings++
	s.exchanges = slices.DeleteFunc(s.exchanges, s.leavesOut)
	s.tokens = 0
	for _, e := range s.exchanges {
		s.tokens += e.size()
	}
}

// checkSample runs the model on the sample, on all cores, until CheckTime is up. The traffic must have ended.
func (r *run) checkSample() error {
	exchanges := r.sample.exchanges
	if len(exchanges) == 0 || r.CheckTime <= 0 {
		return nil
	}
	fmt.Fprintf(r.Progress, "checking answers for up to %v\n", r.CheckTime)
	slices.SortFunc(exchanges, func(a, b exchange) int { return cmp.Compare(a.lot, b.lot) })
	deadline := time.Now().Add(r.CheckTime)
	var taken atomic.Int64
	var workers sync.WaitGroup
	errs := make([]error, runtime.GOMAXPROCS(0))
	for i := range errs {
		workers.Go(func() {
			for errs[i] == nil && time.Now().Before(deadline) {
				next := int(taken.Add(1)) - 1
				if next >= len(exchanges) {
					return
				}
				errs[i] = r.checkExchange(exchanges[next])
			}
		})
	}
	workers.Wait()
	return errors.Join(errs...)
}

// checkExchange counts the tokens as right, or the request as wrong. An error is the local model's.
func (r *run) checkExchange(e exchange) error {
	tokens := e.got.tokens
	want, err := rightAnswer(r.Model, e.prompt, len(tokens))
	if err != nil {
		return fmt.Errorf("computing the right answer: %w", err)
	}
	for i, token := range tokens {
		if token != want[i] {
			r.uncount(e.outcome)
			r.count(&r.outcomes.Wrong, e.ended, wrongToken(e.got.id, i, token, want[i]))
			return nil
		}
		r.checkedTokens.Add(1)
	}
	return nil
}
