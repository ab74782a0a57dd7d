package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file measures how much of the fleet is strained: its answers do come, but late, or it loses packets.
// Witnesses are then late too, and moving work would make things worse. So timeouts stretch with the share
// of strained machines, as in Lifeguard (Dadgar, Phillips and Currey, 2018). Silent machines do not count.

const (
	// maxTimeout is about when TCP sends a packet for the fifth time.
	maxTimeout = 3 * time.Second
	// A machine counts as strained for lateMemory after a late answer or a lost packet.
	lateMemory = time.Second
)

// strain counts the machines whose answers have lately been timed, and those of them that are strained.
type strain struct{ machines, strained int }

func (s strain) widespread() bool { return 2*s.strained > s.machines }

// stretch goes by the cube of the share: a few machines cost little, and half of them make a timeout four times as long.
func (s strain) stretch(timeout time.Duration) time.Duration {
	share := float64(s.strained) / float64(max(s.machines, 1))
	return timeout + time.Duration(share*share*share*float64(max(maxTimeout-timeout, 0)))
}

// stretch returns a timeout for evidence against a holder, which its own machine's strain does not lengthen.
func (d *Detector) stretch(h *Holder, timeout time.Duration) time.Duration {
	return d.strainBeside(h).stretch(timeout)
}

func (d *Detector) strainBeside(h *Holder) strain {
	others := d.strain
	if h.domain.strained {
		others.strained--
	}
	return others
}

func (h *Holder) late() bool { return h.suspect && !h.down }

func (d *Detector) countStrain(now clock.Time) {
	d.strain = strain{}
	for _, m := range d.domains {
		m.strained = now < m.strainedUntil || m.strained && slices.ContainsFunc(m.holders, (*Holder).late)
		if m.strained {
			d.strain.strained++
		}
		if m.strained || now-m.timedAt < lateMemory {
			d.strain.machines++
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
}

// noteReturn takes the end of a silence. Less than a whole permit of it does not count, since the work
// that a lost machine leaves makes survivors that late.
func (d *Detector) noteReturn(h *Holder, now clock.Time) {
	if late := now - h.suspectedAt; h.suspect && !h.down && late > d.config.Permit/4 {
		h.domain.strainedUntil = max(h.domain.strainedUntil, now+min(max(late, lateMemory), maxTimeout))
	}
}

// noteLoss asks the kernel whether packets from the holder have been lost.
func (h *Holder) noteLoss(now clock.Time) {
	if s := h.Link.Session(); s != nil && s.Connected() && s.LostPackets() {
		h.domain.lossAt = now
	}
}
