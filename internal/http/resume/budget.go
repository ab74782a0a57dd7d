package resume

import (
	"context"
	"maps"
	"slices"
	"time"
)

// This file keeps streams that no gateway has taken from asking so often that none can recover. A stream's first search
// is free, so a failover waits for nothing. Later ones share the pool's budget: a few streams ask for all, and each
// that is accepted lets more go. See journal/a-cold-start-under-load.md.

const (
	// triesPerTick is what the budget earns with time. A search costs a try for each gateway, since it may ask them all.
	triesPerTick = 20
	// searchesEarned is what it earns with each resume that is accepted.
	searchesEarned = 4
	// spareSearches is the most that it saves up.
	spareSearches = 16
	// unableTime is how long no resume asks a gateway that has just refused one, if its pulse agrees.
	unableTime = 250 * time.Millisecond
)

// kin is the same for streams that gateways are likely to refuse alike. Each has its own line, so that a refusal of
// one key, version or cell does not hold up the others.
type kin struct{ key, model, tier, version, cell string }

func (s *Stream) kin(lost *connection) kin {
	k := kin{key: s.generation.Header.Get("Authorization"), model: s.generation.Model, tier: s.generation.Tier}
	if lost != nil {
		k.version, k.cell = lost.version, lost.cell
	}
	return k
}

// budget is guarded by the watch's lock. Its zero value is ready.
type budget struct {
	tries int
	lines map[kin]*line
	order []kin // the keys of lines, from the one whose turn is next
	// unable has the gateways that no resume asks for now.
	unable map[*gateway]recentRefusal
}

// line has the streams of one kin that wait to search again.
type line struct {
	waiting []applicant
	// movedAt is when one of the kin was last accepted. A stream's patience does not count the time until then.
	movedAt time.Duration
}

// applicant is such a stream. Its times are by the watch's clock.
type applicant struct {
	ctx              context.Context
	cameAt, deadline time.Duration
	answer           chan<- turn
}

// turn ends a wait in line, of which some time is excused.
type turn struct {
	granted bool
	excused time.Duration
}

func (l *line) excuses(a applicant) time.Duration { return max(l.movedAt-a.cameAt, 0) }

// awaitBudget says whether a stream may search again. It gives up at the deadline, or when ctx ends.
func (w *watch) awaitBudget(ctx context.Context, k kin, deadline time.Duration) turn {
	answer, b := make(chan turn, 1), &w.budget
	w.mu.Lock()
	if b.lines == nil {
		b.lines = map[kin]*line{}
	}
	if b.lines[k] == nil {
		b.lines[k], b.order = &line{}, append(b.order, k)
	}
	b.lines[k].waiting = append(b.lines[k].waiting, applicant{ctx, w.clock, deadline, answer})
	w.spendBudget()
	w.mu.Unlock()
	select {
	case t := <-answer:
		return t
	case <-ctx.Done():
		return turn{}
	}
}

// noteResumed lets more streams search. The accepted one's kin go first, as the likeliest to be accepted too.
func (w *watch) noteResumed(k kin) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.budget.tries += searchesEarned * w.searchCost()
	if l := w.budget.lines[k]; l != nil {
		l.movedAt = w.clock
		for range min(searchesEarned, len(l.waiting)) {
			w.grantSearch(l)
		}
	}
	w.spendBudget()
}

// refillBudget is called at every tick.
func (w *watch) refillBudget() {
	for _, l := range w.budget.lines {
		l.waiting = slices.DeleteFunc(l.waiting, func(a applicant) bool {
			over := w.clock >= a.deadline+l.excuses(a) || a.ctx.Err() != nil
			if over {
				a.answer <- turn{excused: l.excuses(a)}
			}
			return over
		})
	}
	maps.DeleteFunc(w.budget.unable, func(g *gateway, e recentRefusal) bool { return w.clock >= e.until || !g.saysUnable() })
	w.budget.tries += triesPerTick
	w.spendBudget()
}

// spendBudget serves the lines in turn, for as long as the budget lasts.
func (w *watch) spendBudget() {
	b := &w.budget
	for len(b.order) > 0 && b.tries >= w.searchCost() {
		k := b.order[0]
		b.order = b.order[1:]
		l := b.lines[k]
		if len(l.waiting) > 0 {
			w.grantSearch(l)
		}
		if len(l.waiting) > 0 {
			b.order = append(b.order, k)
		} else {
			delete(b.lines, k)
		}
	}
	b.tries = min(b.tries, spareSearches*w.searchCost())
}

// grantSearch lets the first stream of a line go.
func (w *watch) grantSearch(l *line) {
	first := l.waiting[0]
	first.answer <- turn{true, l.excuses(first)}
	l.waiting = l.waiting[1:]
	w.budget.tries -= w.searchCost()
}

// searchCost is how many gateways a search may ask.
func (w *watch) searchCost() int { return max(len(w.gateways)-len(w.budget.unable), leastTries) }

// recentRefusal is a gateway's answer to a resume, which its pulse bore out.
type recentRefusal struct {
	answer error
	until  time.Duration
}

// saysUnable reports whether the gateway's pulse is down, or says that it serves nobody.
func (g *gateway) saysUnable() bool { return g.state != unknown && !g.beat.Ready && !g.beat.Serving }

// noteUnable lets one resume's answer stand for all others for a moment. It does not stand for long, since a gateway
// that takes no new request may yet take a resume.
func (b *budget) noteUnable(g *gateway, answer error, now time.Duration) {
	if b.unable == nil {
		b.unable = map[*gateway]recentRefusal{}
	}
	b.unable[g] = recentRefusal{answer, now + unableTime}
}

// provedUnable reports whether the search is a resume's, and need not ask a gateway.
func (s *search) provedUnable(g *gateway) bool {
	_, proved := s.budget.unable[g]
	return proved && s.resuming() && g.saysUnable()
}

// answerOfUnasked returns the most telling answer of the gateways that a resume has left out, or nil.
func (s *search) answerOfUnasked() (answer error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for g, e := range s.budget.unable {
		if s.provedUnable(g) && s.mayAsk(g) && (answer == nil || classify(e.answer) > classify(answer)) {
			answer = e.answer
		}
	}
	return answer
}
