package sim

import "fernhollow.example/baton/internal/record"

// rests follows the streams that have come to rest, for a script's record. Such a stream leaves only a transcript.
// Once a stage has freed its state too, a resume's first binding there rebuilds the positions before the last known
// token, and records them as steps. Every other step keeps its name, so a resume that misses some state still shows.
type rests struct {
	generations map[uint64]*restingGeneration
	completions map[uint64]*restingCompletion
}

type restingCompletion struct {
	passed int // the positions that had passed every stage when it last came to rest
	// states has the stage of each binding that has computed something, or has taken that over, until it is freed.
	states map[uint64]int
}

type restingGeneration struct {
	*restingCompletion
	known, accepted int
	// rebuilds is passed when it began, if it is a resume.
	rebuilds int
}

// rename returns an event as one or two, of which the first may be a rebuild.
func (r *rests) rename(e record.Event) []record.Event {
	g := r.note(&e)
	if g == nil || e.Kind != record.Stepped {
		return []record.Event{e}
	}
	rebuilt, stepped := e, e
	rebuilt.Kind, rebuilt.Count = record.Rebuilt, min(min(g.rebuilds, g.known-1)-e.From, e.Count)
	stepped.From, stepped.Count = e.From+rebuilt.Count, e.Count-rebuilt.Count
	switch {
	case rebuilt.Count <= 0 || g.hasOtherState(&e):
		return []record.Event{e}
	case stepped.Count == 0:
		return []record.Event{rebuilt}
	}
	return []record.Event{rebuilt, stepped}
}

func (c *restingCompletion) hasOtherState(e *record.Event) bool {
	for binding, stage := range c.states {
		if stage == e.Stage && binding != e.Binding {
			return true
		}
	}
	return false
}

func (r *rests) note(e *record.Event) *restingGeneration {
	g := r.generations[e.Generation]
	switch {
	case e.Kind == record.Began:
		g = r.begin(e)
	case g == nil:
	case e.Kind == record.Followed:
		g.known = max(g.known, e.Count)
	case e.Kind == record.Ended && e.From == 1:
		g.passed = max(g.passed, g.accepted)
	case e.Kind == record.Accepted && e.Binding == 0:
		g.accepted = e.From + e.Count
	case e.Kind == record.Stepped:
		g.states[e.Binding] = e.Stage
	case e.Kind == record.Freed:
		if _, had := g.states[e.Binding]; had && e.Source != 0 {
			g.states[e.Source] = e.Stage
		}
		delete(g.states, e.Binding)
	}
	return g
}

func (r *rests) begin(e *record.Event) *restingGeneration {
	if r.generations == nil {
		r.generations, r.completions = map[uint64]*restingGeneration{}, map[uint64]*restingCompletion{}
	}
	if r.completions[e.Binding] == nil {
		r.completions[e.Binding] = &restingCompletion{states: map[uint64]int{}}
	}
	g := &restingGeneration{restingCompletion: r.completions[e.Binding], known: e.Count}
	if resumes := e.Source != 0 && e.From != 1; resumes {
		g.rebuilds = g.passed
	}
	r.generations[e.Generation] = g
	return g
}
