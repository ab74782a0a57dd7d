package main

type promise uint8

const (
	kept promise = iota
	noOldEpoch
	pauseIsFenced
	freeInALease
	jurorsAreReady
	overlapEnds
	outageKeepsState
	promises
)

func (p promise) String() string {
	return [...]string{"kept", "no-old-epoch", "pause-is-fenced", "free-in-a-lease", "jurors-are-ready", "overlap-ends", "outage-keeps-state"}[p]
}

// judge calls fail for each promise that a state breaks.
func (c *config) judge(s *state, fail func(promise)) {
	h, d, past := &s.holder, &s.directory, &s.history
	outdated := s.outdated()
	usurped := past.newcomerLease > 0 && past.newcomerEpoch < past.holderEpoch
	if (outdated || usurped) && (!past.missed || !c.has(unlessMissed)) {
		fail(noOldEpoch)
	}
	if outdated && past.told != 0 && past.grace == 0 {
		fail(overlapEnds)
	}
	if past.doomed && h.lease > 0 {
		fail(pauseIsFenced)
	}
	if d.owner != theHolder {
		return
	}
	if !d.marked && d.token == h.sent && !c.goesOn(*s) {
		fail(outageKeepsState)
	}
	if !c.freesInALease(*s) {
		fail(freeInALease)
	}
	for _, p := range s.jurors {
		if c.forgettings == 0 && c.leaseIn(d.silence) > 0 && p.refuses.has(d.token) {
			fail(jurorsAreReady)
		}
	}
}

// freesInALease silences the holder for one lease, and lets everybody else be prompt.
func (c *config) freesInALease(s state) bool {
	for range leaseTicks {
		s.tick()
	}
	if !c.mark(&s) {
		return false
	}
	for j := range uint8(maxJurors) {
		c.acknowledge(&s, j)
		storeAck(&s, j)
	}
	return c.free(&s)
}

// goesOn reports whether a holder that reaches the directory now is renewed, and still has its state.
func (c *config) goesOn(s state) bool { return !s.holder.quit && c.renew(&s, s.holder.sent) }
