package scenes

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"
)

// prepare makes the prompts that clients draw from: most are short, and a few have the given lengths.
func (s *scene) prepare(long ...int) {
	for i := range 60 {
		s.prompts = append(s.prompts, newPrompt(s.random, s.model, 1+s.random.IntN(40<<(i%6)), longestAnswer))
	}
	for _, length := range long {
		s.prompts = append(s.prompts, newPrompt(s.random, s.model, length, longestAnswer))
	}
}

// load starts clients that each send one request after another, until hangUp.
func (s *scene) load(clients int) {
	ctx, cancel := context.WithCancel(context.Background())
	s.loadContext, s.stopLoad = ctx, cancel
	for range clients {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		s.clients.Go(func() {
			var cursor string
			for ctx.Err() == nil {
				r := randomRequest(random, s.prompts)
				if s.cursorsStayHome {
					r.switchEvery, cursor = 0, ""
				}
				if s.fewResumes {
					r.switchEvery = 0
				}
				if random.IntN(15) == 0 {
					r = badRequest(random, cursor, s.twoReleases)
				}
				cursor = s.pursue(ctx, r, random.IntN(len(s.gateways)))
			}
		})
	}
	time.Sleep(3 * time.Second)
}

// hangUp makes every client hang up at once.
func (s *scene) hangUp() {
	s.stopLoad()
	s.clients.Wait()
}

// pursue sees a request through as docs/http.md says, and returns its last cursor.
func (s *scene) pursue(ctx context.Context, r *Request, gateway int) (cursor string) {
	r.apiKey = cmp.Or(r.apiKey, *s.apiKey.Load())
	var seen []uint16
	for refusals := 0; refusals < 3 || len(seen) > 0; {
		a := s.exchange(ctx, r, s.gateways[gateway%len(s.gateways)], seen, cursor)
		r.Attempts = append(r.Attempts, a)
		for _, e := range a.Events {
			if e.Kind == tokenEvent && r.Resumable {
				seen, cursor = append(seen, e.Tokens...), e.Cursor
			}
		}
		turnedAway := a.refused() || a.End == unreachable
		lost := a.End == cut || a.End == silent || a.End == hungUp && r.switchEvery > 0
		resume := r.Resumable && lost && !a.completed() && a.find(errorEvent) == nil
		if ctx.Err() != nil || !turnedAway && !resume {
			break
		}
		if turnedAway {
			refusals++
			time.Sleep(time.Duration(refusals%4) * 100 * time.Millisecond)
		}
		if !s.cursorsStayHome || cursor == "" {
			gateway++
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.Number = len(s.rec.Requests)
	s.rec.Requests = append(s.rec.Requests, r)
	return cursor
}
