package health

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file remembers that a whole machine has been silent and come back, as when its host withholds its CPU or its
// cable is full. Witnesses cannot tell the next such pause from a loss, so the machine gets time by what it has shown.

const (
	// A pause is forgotten over about pauseMemory. One of over maxPause is a failure, and says nothing of the next.
	pauseMemory, maxPause = 5 * time.Second, 800 * time.Millisecond
	// A machine gets pauseTail times as long as it has lately been paused in all.
	pauseTail = 3
	// A host that stops a machine often will soon stop it for long. One that withheld all its CPU would earn it withheldPermits.
	withheldPermits = 6
	// wakeTime is for a machine to send its reports once its pause has ended.
	wakeTime = 2 * time.Millisecond
)

// pauses is a fading sum of a machine's.
type pauses struct {
	sum time.Duration
	at  clock.Time
}

func (p *pauses) lately(now clock.Time) time.Duration {
	return time.Duration(float64(p.sum) * math.Exp(-max(now-p.at, 0).Seconds()/pauseMemory.Seconds()))
}

// notePause takes the end of a holder's silence. That counts only for as long as the gateway heard other machines, and
// beyond a quarter of a permit, since any busy machine is that late now and then.
func (d *Detector) notePause(h *Holder, now clock.Time) {
	m, length := h.domain, min(h.unanswered, now-d.witnesses(h).since)-d.config.Permit/4
	if h.suspect && m.heardAt < h.suspectedAt && d.heardByLook > h.suspectedAt && length > 0 && length < maxPause {
		m.pauses = pauses{m.pauses.lately(now) + length, now}
	}
}

// noteQueue takes a report. A cable that has held a packet up for some time can hold all of them up for as long.
func (d *Detector) noteQueue(h *Holder, now clock.Time) {
	if s, p := h.Link.Session(), &h.domain.pauses; s != nil && d.machines {
		wait := min(s.NetworkWait(d.config.Permit/4), s.Queueing()-d.stoppedWithin(s.Queueing(), now))
		if wait > d.config.Permit/4 {
			*p = pauses{max(p.lately(now), wait), now}
		}
	}
}

// mayPause is for how long a suspect may only be pausing: as any machine may, and by what its own has shown.
// Machines pause one by one, so neither explains a silent zone.
//
// A host's pause stops the whole machine, and is far commoner than a loss of power. So a machine that is
// silent by itself may pause for a quarter of a permit more than a process whose neighbours are heard.
func (d *Detector) mayPause(h *Holder) (usual, shown time.Duration) {
	if h.InSilentZone() {
		return 0, 0
	}
	m, least := h.domain, d.config.Permit/wakingLooks
	began := d.beatDue(h) // the pause did, at the latest, so long after the holder's last report
	if d.machines && m.heardAt < h.suspectedAt {
		headStart := max(h.silent(d.judgedAt)-(d.judgedAt-m.heardAt), 0) // its neighbours were heard later
		ofMachine := min(headStart, slowestBeat(d.Permit(h))) + d.beforePause(m)
		usual, began = ofMachine+d.config.Permit*5/4, min(began, ofMachine)
		if more := time.Duration(m.withheld.lately(m.heardAt) * withheldPermits * float64(d.config.Permit)); more >= least {
			shown = usual + more
		}
	}
	if more := pauseTail * m.pauses.lately(h.suspectedAt); more >= least {
		shown = max(shown, min(began+d.answerTime(h)+more, cutTime))
	}
	return usual, shown
}

// beforePause is for how long a silent machine may have gone on running after its last report: until the next was due.
// If its holders all report together that is a whole heartbeat, of which only a part is allowed for.
func (d *Detector) beforePause(m *domain) time.Duration {
	gap := d.config.Permit / 4
	for _, h := range m.holders {
		if h.Link.Running() > 0 || h.down && h.suspectedAt > m.heardAt {
			gap = min(gap, max(h.HeardAt+d.beatDue(h)-m.heardAt, 0))
		}
	}
	return gap + wakeTime
}

// stop is the gateway's latest long gap between two looks, which ended at some time.
type stop struct {
	length time.Duration
	at     clock.Time
}

// latestStop may be one that no look has ended yet. An idle gateway looks seldom, and has not stopped for that.
func (d *Detector) latestStop(now clock.Time) stop {
	if gap := now - d.judgedAt; gap > d.config.Permit/4 && d.watched > 0 {
		return stop{gap, now}
	}
	return d.stop
}

// stoppedWithin is for how much of some last stretch of time the gateway itself may have been stopped.
func (d *Detector) stoppedWithin(last time.Duration, now clock.Time) time.Duration {
	latest := d.latestStop(now)
	return max(min(latest.length, last-(now-latest.at)), 0)
}
