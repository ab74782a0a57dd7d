package sim

import "fernhollow.example/baton/internal/record"

// rests follows the streams that have come to rest, for a script's record. Such a stream leaves only a transcript.
// Once a stage has freed its state too, a resume's first binding there rebuilds the positions before the last known
// token, and records them as steps. Every other step keeps its name, so a resume that misses some state still shows.
type rests struct {
	generations map[uint64]*restedGeneration
}

type restedGeneration struct {
	completion      uint64
	known, accepted int
	atRest          bool
	// earlier are those of its completion, if it is a resume.
	earlier []*restedGeneration
	// hasState has the bindings that have computed something, and have not been freed, by stage.
	hasState map[int]map[uint64]bool
}

// rename returns an event as one or two, of which the first may be a rebuild.
func (r *rests) rename(e record.Event) []record.Event {
	g := r.note(&e)
	if g == nil || e.Kind != record.Stepped {
		return []record.Event{e}
	}
	rebuilt, stepped := e, e
	rebuilt.Kind, rebuilt.Count = record.Rebuilt, min(g.rebuildsUpTo(e.Stage)-e.From, e.Count)
	stepped.From, stepped.Count = e.From+rebuilt.Count, e.Count-rebuilt.Count
	switch {
	case rebuilt.Count <= 0:
		return []record.Event{e}
	case stepped.Count == 0:
		return []record.Event{rebuilt}
	}
	return []record.Event{rebuilt, stepped}
}

func (g *restedGeneration) rebuildsUpTo(stage int) (end int) {
	for _, old := range g.earlier {
		if old.atRest && len(old.hasState[stage]) == 0 {
			end = max(end, min(old.accepted, g.known-1))
		}
	}
	return end
}

func (r *rests) note(e *record.Event) *restedGeneration {
	g := r.generations[e.Generation]
	switch {
	case e.Kind == record.Began:
		g = r.begin(e)
	case g == nil:
	case e.Kind == record.Followed:
		g.known = max(g.known, e.Count)
	case e.Kind == record.Ended:
		g.atRest = e.From == 1
	case e.Kind == record.Accepted && e.Binding == 0:
		g.accepted = e.From + e.Count
	case e.Kind == record.Stepped:
		if g.hasState[e.Stage] == nil {
			g.hasState[e.Stage] = map[uint64]bool{}
		}
		g.hasState[e.Stage][e.Binding] = true
	case e.Kind == record.Freed && e.Source == 0:
		delete(g.hasState[e.Stage], e.Binding)
	}
	return g
}

func (r *rests) begin(e *record.Event) *restedGeneration {
	g := &restedGeneration{completion: e.Binding, known: e.Count, hasState: map[int]map[uint64]bool{}}
	if resumes := e.Source != 0 && e.From == 0; resumes {
		for _, old := range r.generations {
			if old.completion == g.completion {
				g.earlier = append(g.earlier, old)
			}
		}
	}
	if r.generations == nil {
		r.generations = map[uint64]*restedGeneration{}
	}
	r.generations[e.Generation] = g
	return g
}
