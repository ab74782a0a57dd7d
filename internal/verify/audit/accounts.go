package audit

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file stands in for a list of faults. A gateway's verdict then needs its holder's own account of a pause or a cut.

// lapse is a time in which a process was paused, or out of touch with a gateway's instance.
type lapse struct {
	span
	why     record.Lapse
	gateway uint64
}

func (p *Process) noteLapse(e *record.Event) {
	for len(p.lapses) > 0 && p.lapses[0].until < e.At-2*longLinger {
		p.lapses = p.lapses[1:]
	}
	for i := range slices.Backward(p.lapses) { // an account ends the one before it
		if l := &p.lapses[i]; l.gateway == e.Value {
			l.until = min(l.until, e.At)
			break
		}
	}
	switch why, from := record.Lapse(e.Stage), e.At-time.Duration(e.Count)*time.Millisecond; why {
	case record.Paused, record.Disconnected:
		p.lapses = append(p.lapses, lapse{span{from, e.At}, why, e.Value})
	case record.Unanswered:
		p.lapses = append(p.lapses, lapse{span{from, never}, why, e.Value})
	case record.Answered:
	}
}

// ownFaults returns the faults that a holder tells of. While the gateway itself was paused, a lack of answers is none.
func (c *Checker) ownFaults(holder, owner *Process, at clock.Time) (faults []Fault) {
	for _, l := range holder.lapses {
		if l.until <= at-waitLimit || l.from > at+c.options.Tolerance || l.why != record.Paused && c.instances[l.gateway] != owner {
			continue
		}
		l.until = min(l.until, at+longLinger)
		if l.why == record.Unanswered && l.until-l.from-owner.pausedIn(span{l.from, l.until}) < c.options.Permit {
			continue
		}
		faults = append(faults, Fault{
			PID: holder.pid, At: time.Unix(0, int64(l.from)), Until: time.Unix(0, int64(l.until)),
			Cut: l.why != record.Paused, Lingers: l.why == record.Disconnected,
		})
	}
	return faults
}

// pausedIn counts each pause for less than it lasted, since a gateway that looks only now and then still hears answers.
func (p *Process) pausedIn(s span) (total time.Duration) {
	for _, l := range p.lapses {
		if l.why == record.Paused {
			total += max(min(l.until, s.until)-max(l.from, s.from)-p.checker.options.Permit/4, 0)
		}
	}
	return total
}
