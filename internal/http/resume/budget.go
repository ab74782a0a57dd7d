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
	lines map[kin][]applicant
	order []kin // the keys of lines, from the one whose turn is next
	// unable has the gateways that no resume asks for now.
	unable map[*gateway]excuse
}

// applicant is a stream that waits to search again.
type applicant struct {
	ctx      context.Context
	deadline time.Duration // by the watch's clock
	granted  chan<- bool
}

// awaitBudget reports whether a stream may search again. It gives up at the deadline, or when ctx ends.
func (w *watch) awaitBudget(ctx context.Context, k kin, deadline time.Duration) bool {
	granted, b := make(chan bool, 1), &w.budget
	w.mu.Lock()
	if b.lines == nil {
		b.lines = map[kin][]applicant{}
	}
	if _, listed := b.lines[k]; !listed {
		b.order = append(b.order, k)
	}
	b.lines[k] = append(b.lines[k], applicant{ctx, deadline, granted})
	w.spendBudget()
	w.mu.Unlock()
	select {
	case ok := <-granted:
		return ok
	case <-ctx.Done():
		return false
	}
}

// noteResumed lets more streams search. The accepted one's kin go first, as the likeliest to be accepted too.
func (w *watch) noteResumed(k kin) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.budget.tries += searchesEarned * w.searchCost()
	for range min(searchesEarned, len(w.budget.lines[k])) {
		w.grantSearch(k)
	}
	w.spendBudget()
}

// refillBudget is called at every tick.
func (w *watch) refillBudget() {
	for k, line := range w.budget.lines {
		w.budget.lines[k] = slices.DeleteFunc(line, func(a applicant) bool {
			over := w.clock >= a.deadline || a.ctx.Err() != nil
			if over {
				a.granted <- false
			}
			return over
		})
	}
	maps.DeleteFunc(w.budget.unable, func(g *gateway, e excuse) bool { return w.clock >= e.until || !g.saysUnable() })
	w.budget.tries += triesPerTick
	w.spendBudget()
}

// spendBudget serves the lines in turn, for as long as the budget lasts.
func (w *watch) spendBudget() {
	b := &w.budget
	for len(b.order) > 0 && b.tries >= w.searchCost() {
		k := b.order[0]
		b.order = b.order[1:]
		if len(b.lines[k]) > 0 {
			w.grantSearch(k)
		}
		if len(b.lines[k]) > 0 {
			b.order = append(b.order, k)
		} else {
			delete(b.lines, k)
		}
	}
	b.tries = min(b.tries, spareSearches*w.searchCost())
}

// grantSearch lets the first stream of a line go.
func (w *watch) grantSearch(k kin) {
	line := w.budget.lines[k]
	line[0].granted <- true
	w.budget.lines[k] = line[1:]
	w.budget.tries -= w.searchCost()
}

// searchCost is how many gateways a search may ask.
func (w *watch) searchCost() int { return max(len(w.gateways)-len(w.budget.unable), leastTries) }

// excuse is a gateway's answer to a resume, which its pulse bore out.
type excuse struct {
	answer error
	until  time.Duration
}

// saysUnable reports whether the gateway's pulse is down, or says that it serves nobody.
func (g *gateway) saysUnable() bool { return g.state != unknown && !g.beat.Ready && !g.beat.Serving }

// noteUnable lets one resume's answer stand for all others for a moment. It does not stand for long, since a gateway
// that takes no new request may yet take a resume.
func (b *budget) noteUnable(g *gateway, answer error, now time.Duration) {
	if b.unable == nil {
		b.unable = map[*gateway]excuse{}
	}
	b.unable[g] = excuse{answer, now + unableTime}
}

func (w *watch) provedUnable(g *gateway) bool {
	_, proved := w.budget.unable[g]
	return proved && g.saysUnable()
}

// answerOfUnasked returns the most telling answer of the gateways that a resume has left out, or nil.
func (s *search) answerOfUnasked() (answer error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for g, e := range s.budget.unable {
		if s.resuming() && s.mayAsk(g) && (answer == nil || classify(e.answer) > classify(answer)) {
			answer = e.answer
		}
	}
	return answer
}
