package owner

import "fernhollow.example/baton/internal/sys/clock"

// permit is the owner's promise to one holder: until a time, nobody else gets its steps.
// Taking work back unasked goes through fence, and so cannot come before that time.
type permit struct {
	term    uint32
	until   clock.Time
	revoked bool
}

// extend reports whether the permit now lasts until a time. A revoked one only runs out.
func (p *permit) extend(until clock.Time) bool {
	if !p.revoked {
		p.until = max(p.until, until)
	}
	return !p.revoked
}

// surrender ends the permit of a holder that is proven to start no more steps.
func (p *permit) surrender(now clock.Time) { p.until = min(p.until, now) }

// fence starts a new term if the permit is revoked and has run out.
func (p *permit) fence(now clock.Time) bool {
	if !p.revoked || now < p.until {
		return false
	}
	p.term, p.revoked = p.term+1, false
	return true
}
