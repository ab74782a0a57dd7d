package holder

import "fernhollow.example/baton/internal/sys/clock"

// permit is an owner's promise to this holder: until a time, nobody else gets its steps.
// A rebuild needs none, since it repeats only what has been delivered.
type permit struct {
	term  uint32
	until clock.Time
}

// covers reports whether a step may start.
func (p *permit) covers(now clock.Time) bool { return now < p.until }

// extend never shortens the permit, because a promise that was made still holds.
func (p *permit) extend(until clock.Time) { p.until = max(p.until, until) }

// raise reports whether a term is new. The permit then covers no binding of an earlier one.
func (p *permit) raise(term uint32) bool {
	isNew := term > p.term
	p.term = max(p.term, term)
	return isNew
}
