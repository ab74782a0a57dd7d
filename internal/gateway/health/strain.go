package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file measures how much of the fleet is strained: its answers do come, but late. Witnesses are then late too,
// and moving work would make things worse. So timeouts stretch with the share of strained machines, as in Lifeguard
// (Dadgar, Phillips and Currey, 2018), and by how late those have been. Silent machines are not strained.

const (
	// maxTimeout is about when TCP sends a packet for the fifth time.
	maxTimeout = 3 * time.Second
	// A machine counts as strained for lateMemory after a late answer.
	lateMemory = time.Second
	// When all machines are late, the next answer may be lateTail times as late as theirs were.
	lateTail = 8
)

// lateness is a machine's recent late answers.
type lateness struct {
	longest time.Duration
	until   clock.Time
	// At the latest count, it was strained if it counted as late by any time.
	counted time.Duration
}

func (l *lateness) add(late time.Duration, now clock.Time) {
	if now >= l.until {
		l.longest = 0
	}
	l.longest, l.until = max(l.longest, late), max(l.until, now+min(max(late, lateMemory), maxTimeout))
}

// strain counts all machines, those whose answers have lately been timed, and the strained ones. It adds up how late those were.
type strain struct {
	machines, timed, strained int
	late                      time.Duration
}

func (s strain) widespread() bool { return 2*s.strained > s.machines }

// stretch goes by the cube of the share, so a few machines cost little. A gateway that uses few machines knows nothing
// of the others, so its share of those few counts too, but for a shorter tail.
func (s strain) stretch(timeout time.Duration) time.Duration {
	if s.strained == 0 {
		return timeout
	}
	among := func(machines, tail int) time.Duration {
		share := float64(s.strained) / float64(max(machines, s.strained))
		longest := min(time.Duration(tail)*s.late/time.Duration(s.strained), maxTimeout)
		return time.Duration(share * share * share * float64(max(longest-timeout, 0)))
	}
	return timeout + max(among(s.machines, lateTail), among(s.timed, lateTail/2))
}

// stretch returns a timeout for evidence against a holder, which its own machine's strain does not lengthen.
func (d *Detector) stretch(h *Holder, timeout time.Duration) time.Duration {
	return d.strainBeside(h).stretch(timeout)
}

func (d *Detector) strainBeside(h *Holder) strain {
	others := d.strain
	if l := &h.domain.lateness; l.counted > 0 {
		others.strained, others.late = others.strained-1, others.late-l.counted
	}
	return others
}

func (h *Holder) late() bool { return h.suspect && !h.down }

func (d *Detector) countStrain(now clock.Time) {
	d.strain = strain{machines: len(d.domains)}
	for _, m := range d.domains {
		l, was := &m.lateness, m.lateness.counted
		l.counted = 0
		if now < l.until {
			l.counted = l.longest
		} else if was > 0 && slices.ContainsFunc(m.holders, (*Holder).late) {
			l.counted = was
		}
		if m.loss.heavy(now) {
			l.counted = max(l.counted, resendTime)
		}
		if l.counted > 0 || now-m.timedAt < lateMemory {
			d.strain.timed++
		}
		if l.counted > 0 {
			d.strain.strained, d.strain.late = d.strain.strained+1, d.strain.late+l.counted
		}
	}
}

// noteStrain takes the arrival of a holder's report.
func (d *Detector) noteStrain(h *Holder, now clock.Time) {
	if h.Link.Running() > 0 || h.bystander { // other reports were not expected, so their delay is unknown
		h.domain.timedAt = now
	}
	d.noteReturn(h, now)
	h.noteLoss(now)
	d.noteQueue(h, now)
	if d.machines && d.heldUp(h) {
		s := h.Link.Session()
		h.domain.lateness.add(s.Queueing()+s.Quickest(), now)
	}
}

// noteReturn takes the end of a silence. Less than a whole permit of it does not count, since the work
// that a lost machine leaves makes survivors that late.
func (d *Detector) noteReturn(h *Holder, now clock.Time) {
	d.notePause(h, now)
	if late := now - h.suspectedAt; h.late() && late > d.config.Permit/4 {
		h.domain.lateness.add(late+d.Permit(h)/4, now)
	}
}
