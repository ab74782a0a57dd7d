package fake

import "fernhollow.example/baton/model"

// cycle is the length of the text that a reply repeats. See Config.Repeats.
const cycle = 23

// MostDrafts implements [model.Drafting].
func (e *engine) MostDrafts() int { return e.model.drafts }

// Truncate implements [model.Drafting].
func (e *engine) Truncate(of model.State, length int) {
	s, _ := of.(*state)
	s.growing.Lock()
	defer s.growing.Unlock()
	s.positions.Truncate(length)
	s.latest = digest(s.positions.At(length - 1)[:len(s.latest)])
}

// followCycle has some share of the last stage's outputs give a token that follows from the position alone.
func (m *Model) followCycle(out *digest, position int) {
	if int(out[3])*100/256 < m.repeats {
		out[0], out[1] = 1, byte(position%cycle)
	}
}
