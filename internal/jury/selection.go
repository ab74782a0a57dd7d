package jury

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file chooses a holder's jury: rule 1. A bad choice can cost a lease or delay a name, and is never unsafe.

const (
	// rollCallEvery finds the jurors that have fallen silent. The end of a juror's link brings a call after rollCallGap.
	rollCallEvery, rollCallGap = 10 * time.Second, 50 * time.Millisecond
	// crowdGap is the longest time between two gateways that come as part of one crowd.
	crowdGap = 500 * time.Millisecond
	// A holder looks for answers once in each rollCallRetry. Jurors lose their seats after rollCallTries looks with none
	// from anybody, so that they keep them if all are late.
	rollCallTries, rollCallRetry = 8, 250 * time.Millisecond
)

// rollCall is a holder's check of who would answer it.
type rollCall struct {
	dueAt, beganAt clock.Time
	regularAt      clock.Time // when the next is due with no news
	best           []*contact // the jury if all answer
	tries          int        // 0 between calls
	quiet          int        // the tries since the last answer
	again          bool       // there has been news during this one
	crowd          crowd
}

// crowd is gateways that come one soon after another, as in a cold start or when a zone returns.
type crowd struct {
	firstAt, lastAt clock.Time
	overAt          clock.Time // when to call the roll if no more come, or 0
}

func (r *rollCall) hasten() {
	if r.again = true; r.tries == 0 {
		r.dueAt = min(r.dueAt, r.beganAt+rollCallGap)
	}
}

// noteNewcomer calls the roll at once for the first gateway of a crowd, since the holder may have no jury, and for
// all the others once they have stopped coming. The longer they have been coming, the longer a pause that takes.
func (r *rollCall) noteNewcomer(now clock.Time) {
	if c := &r.crowd; c.lastAt != 0 && now-c.lastAt <= crowdGap {
		c.lastAt, c.overAt = now, now+min(max(2*(now-c.firstAt), rollCallGap), crowdGap)
		return
	}
	r.crowd = crowd{firstAt: now, lastAt: now}
	r.hasten()
}

// deadline is the latest time for the next callRollIfDue.
func (r *rollCall) deadline() clock.Time { return min(r.dueAt, cmp.Or(r.crowd.overAt, clock.Never)) }

func (c *Court) callRollIfDue(now clock.Time) {
	r := &c.rollCall
	if r.crowd.overAt != 0 && now >= r.crowd.overAt {
		r.crowd.overAt = 0
		r.hasten()
	}
	if now >= r.dueAt {
		c.callRoll(now)
	}
}

func (r *rollCall) wants(juror *contact) bool  { return slices.Contains(r.best, juror) }
func (r *rollCall) misses(juror *contact) bool { return juror.answered < r.beganAt }

func (r *rollCall) awaits(juror *contact) bool {
	return r.tries > 0 && r.wants(juror) && r.misses(juror)
}

// callRoll asks the best jury first. If some of it stay silent, it asks as many others.
func (c *Court) callRoll(now clock.Time) {
	r := &c.rollCall
	r.dueAt = now + rollCallRetry
	if now >= c.tenure.renewedUntil() { // no jury can change, and the silence may be the holder's own
		r.tries = 0
		return
	}
	if r.tries > 0 && r.quiet == rollCallTries {
		c.endRollCall(now)
		return
	}
	c.findContacts()
	if r.tries == 0 && now < r.regularAt && c.hasBestJury(now) {
		r.dueAt, r.beganAt = r.regularAt, now
		return
	}
	if r.tries > 0 { // those that have answered need not wait for one that is silent
		c.seat(func(juror *contact) bool { return r.misses(juror) && !juror.seated })
	}
	var called []*contact
	r.quiet++
	switch r.tries++; r.tries {
	case 1:
		r.beganAt, r.quiet, r.again, r.best = now, 1, false, choose(c.candidates(now))
		called = r.best
	case 2, rollCallTries - 2: // one that has not dialed the holder may only just have seen its name
		called = slices.DeleteFunc(slices.Clone(r.best), func(juror *contact) bool { return juror.own == nil && len(juror.sessions) > 0 })
	case rollCallTries / 2:
		if slices.ContainsFunc(r.best, func(juror *contact) bool { return !r.misses(juror) }) { // or the network is slow
			called = choose(slices.DeleteFunc(c.candidates(now), r.wants))
		}
	}
	for _, juror := range called {
		if len(juror.sessions) == 0 && r.wants(juror) && !juror.left {
			c.dial(juror, now)
		}
		if r.misses(juror) {
			c.ask(juror, 0, now)
		}
	}
	c.endRollCallIfAnswered(now)
}

func (c *Court) endRollCallIfAnswered(now clock.Time) {
	if r := &c.rollCall; r.tries > 0 && !slices.ContainsFunc(r.best, r.misses) {
		c.endRollCall(now)
	}
}

func (c *Court) endRollCall(now clock.Time) {
	r := &c.rollCall
	c.seat(r.misses)
	// Each holder has its own phase, so that news for all of them does not put their calls in step.
	r.regularAt = now + rollCallEvery - clock.Time((uint64(now)+c.links.Instance())%uint64(rollCallEvery))
	if r.tries, r.dueAt = 0, r.regularAt; r.again {
		r.hasten()
	}
}

// hasBestJury reports whether the holder reaches all its jurors, and would choose them again.
func (c *Court) hasBestJury(now clock.Time) bool {
	best := choose(c.candidates(now))
	inDoubt := func(juror *contact) bool { return !juror.seated || !c.reaches(juror) }
	return len(best) == len(c.tenure.jurors()) && !c.tenure.WantsChange() && !slices.ContainsFunc(best, inDoubt)
}

// seat asks for the best jury of the contacts that are not absent.
func (c *Court) seat(absent func(*contact) bool) {
	var ids []uint64
	for _, juror := range choose(slices.DeleteFunc(c.candidates(c.rollCall.beganAt), absent)) {
		ids = append(ids, juror.ID)
	}
	c.tenure.want(ids)
}

// maySit gives no new seat to a guest that no directory lists. It would see no mark, and so keep a dead holder's name
// reserved. A holder that is such a guest itself claims its name when the directory returns, and may know no other kind.
func (c *Court) maySit(juror *contact) bool {
	return juror.seated || !isMadeUp(juror.peer.Identity) || c.Guest() != nil
}

// candidates returns the contacts, with the holder itself first, and then those that have a seat.
// The order of the rest differs between holders, which spreads the load, and between calls.
func (c *Court) candidates(callAt clock.Time) []*contact {
	all := slices.SortedFunc(maps.Values(c.contacts), func(a, b *contact) int { return cmp.Compare(a.ID, b.ID) })
	all = slices.DeleteFunc(all, func(juror *contact) bool { return juror.left || !c.maySit(juror) })
	rand.New(rand.NewPCG(c.links.Instance(), uint64(callAt))).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	rank := func(juror *contact) int {
		switch {
		case juror.ID == c.config.Juror.ID:
			return 0
		case juror.seated:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(all, func(a, b *contact) int { return rank(a) - rank(b) })
	return all
}

// choose spreads a jury over zones, and then over machines. Among equals it takes the first.
func choose(candidates []*contact) (jury []*contact) {
	inZone, onHost := map[string]int{}, map[string]int{}
	for _, juror := range candidates {
		inZone[juror.Zone] = 0
	}
	size := MaxJurors
	if len(inZone) == 2 {
		size-- // so that either zone has half, and can free the other's names
	}
	for left := slices.Clone(candidates); len(left) > 0 && len(jury) < size; {
		next := slices.MinFunc(left, func(a, b *contact) int { return cmp.Or(inZone[a.Zone]-inZone[b.Zone], onHost[a.Host]-onHost[b.Host]) })
		inZone[next.Zone]++
		onHost[next.Host]++
		jury, left = append(jury, next), slices.DeleteFunc(left, func(juror *contact) bool { return juror == next })
	}
	return jury
}
