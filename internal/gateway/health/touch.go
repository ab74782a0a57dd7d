package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds out whether the gateway is in touch with the cluster. Witnesses cannot tell, since they may be cut
// off with it. There are two proofs: most machines acknowledge what it sends, or its lease is renewed from elsewhere.

// unpluggedTime outlasts any stream that gets no token, so that no step is left to run twice.
const unpluggedTime = 30 * time.Second

type touch struct {
	// at is the latest time since which the gateway is proven to have been in touch.
	at clock.Time
	// neededSince is the time since which some verdict needs that proof.
	neededSince clock.Time
	lease       time.Duration // the longest that a renewal has given
	// selfVouched means that the directory is late, and that most gateways, which then renew the lease, would share a cut.
	selfVouched bool
	// machines includes the gateway's own. The silent ones owe an answer, and have acknowledged nothing since.
	machines, silent int
}

func (d *Detector) judgeTouch(now clock.Time) {
	t := &d.touch
	t.silent, d.samples = 0, append(d.samples[:0], now)
	for _, m := range d.domains {
		if slices.ContainsFunc(m.holders, func(h *Holder) bool { return h.dialed() && h.Link.Session().Acknowledged(d.judgedAt) }) {
			m.touchedAt = d.judgedAt
		}
		if m == d.own {
			continue
		}
		d.samples = append(d.samples, m.touchedAt)
		if slices.ContainsFunc(m.holders, func(h *Holder) bool { return h.unanswered >= d.answerTime(h) && m.touchedAt < h.suspectedAt }) {
			t.silent++
		}
	}
	slices.Sort(d.samples)
	t.machines = len(d.samples)
	t.at = max(t.at, d.samples[(t.machines-1)/2])
	t.lease = max(t.lease, d.links.SinceRenewal(now)+d.links.LeaseLeft(now))
	if t.selfVouched = d.machines && d.links.DirectoryIsLate(now) && d.mostGatewaysAreBeside(); !t.selfVouched {
		t.at = max(t.at, d.renewalAskedAt(now))
	}
	// A gateway whose work is all on its own side of a cut misses only its renewal, which is due after a fifth of the lease.
	if overdueAt := d.renewalAskedAt(now) + t.lease*3/10; now >= overdueAt && d.watched > 0 || d.links.Lapsing(now) {
		t.neededSince = max(t.neededSince, overdueAt)
	}
}

func (d *Detector) renewalAskedAt(now clock.Time) clock.Time {
	return now + d.links.LeaseLeft(now) - d.touch.lease
}

func (d *Detector) mostGatewaysAreBeside() bool {
	beside := 1
	for _, g := range d.gateways {
		if g.host == d.Host || g.zone != "" && g.zone == d.Zone {
			beside++
		}
	}
	return 2*beside > len(d.gateways)+1
}

// inTouchSince reports whether a suspect's silence after some time is not from a cut of the gateway. If that is
// not known, it has it found out. A gateway that only vouches for itself cannot wait for ever, since the rest may be lost.
func (d *Detector) inTouchSince(h *Holder, since, now clock.Time) bool {
	t := &d.touch
	if max(t.at, h.domain.touchedAt) >= since || h.domain == d.own {
		return true
	}
	t.neededSince = max(t.neededSince, since)
	patience := maxTimeout
	if d.elsewhere.last < h.suspectedAt {
		patience = unpluggedTime
	}
	return t.selfVouched && d.renewalAskedAt(now) >= max(since, h.suspectedAt+patience)
}

// callRoll polls just enough machines for the proof that is needed. It draws lots again for each one that is late.
func (d *Detector) callRoll(now clock.Time) {
	t := &d.touch
	if t.at >= t.neededSince {
		return
	}
	lacking := t.machines / 2
	d.wanted = d.wanted[:0]
	for _, m := range d.domains {
		asked := slices.IndexFunc(m.holders, func(h *Holder) bool { return !h.down && (h.Poll || h.Link.Awaited()) })
		idle := slices.IndexFunc(m.holders, (*Holder).inUse)
		switch {
		case m == d.own:
		case m.touchedAt >= t.neededSince || asked >= 0 && !m.holders[asked].suspect:
			lacking--
		case asked < 0 && idle >= 0:
			d.wanted = append(d.wanted, m.holders[idle])
		}
	}
	for lacking += lacking / 2; lacking > 0 && len(d.wanted) > 0 && d.rollCalls.Take(now); lacking-- { // a third may be lost
		i := d.config.Random.IntN(len(d.wanted))
		d.wanted[i].Poll, d.wanted[i].bystander = true, true
		d.wanted = slices.Delete(d.wanted, i, i+1)
	}
}

// Outnumbered reports whether most machines are silent, and the lease may end before it is renewed. The gateway's clients
// may then be cut off too, and resume elsewhere.
func (d *Detector) Outnumbered(now clock.Time) bool {
	t := &d.touch
	most := 2*t.silent > t.machines || 2*t.silent == t.machines && d.links.Lapsing(now)
	return most && d.renewalAskedAt(now) < t.neededSince && d.links.LeaseLeft(now) < usualLease
}
