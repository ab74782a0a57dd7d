package health

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file judges silence. A holder loses its work once a heartbeat or an answer has been due for its
// answerTime, counted only while the gateway would have heard one (see hearing.go), and witnesses cannot reach
// it either. If they can, one carries its link. If that fails, or there are none, it has cutTime.

const (
	// unreachableAfter is when a suspect stops counting as live for new requests.
	unreachableAfter = 1500 * time.Millisecond
	// retries is how often a late holder is polled. Each poll and answer lets TCP repair a lost packet
	// at once, which by itself would take longer than a permit.
	retries = 3
	// wakingLooks is how many times at least the gateway looks for an answer during a permit. A longer
	// gap between two looks was its own stall, and the answer may be waiting to be read.
	wakingLooks = 8
	// cutTime lets TCP's timer send a packet three more times, after 0.2, 0.6 and 1.4 s, and leaves time for a takeover within 2 s.
	cutTime = 1700 * time.Millisecond
)

// silence is what is known of a holder since its last report.
type silence struct {
	suspect    bool
	down       bool // it has lost its work or its link
	lapsed     bool // see noteLapse
	sought     bool // see Seek
	exited     bool
	inquiry    *inquiry // nil unless it is a suspect, or was given up as one
	likelyLost bool
	// bystander means that it was polled for another's sake, so its silence starts no more polls.
	bystander   bool
	wanted      bool // a poll waits for the budget
	suspectedAt clock.Time
	polledAt    clock.Time
	dialedAt    clock.Time
	bridgeAt    clock.Time // the earliest for the next try
	polls       int
	silentFor   time.Duration // see Delay
	waitedFor   Wait
	// At the latest look, it was known to have sent nothing for provenSilent, or what it had sent was unread.
	provenSilent time.Duration
	unread       bool
	absence
}

// Closed takes the end of a holder's session.
func (d *Detector) Closed(h *Holder, why link.Reason, now clock.Time) {
	h.noteLapse(why)
	h.down, h.exited, h.polledAt = true, why == link.Exited || why == link.Left, now
	if why == link.Exited {
		h.polledAt += exitMemory
		d.questionNeighbours(h, now)
	}
	d.decide(h, now)
}

// Evicted takes the news that a holder has lost its work.
func (d *Detector) Evicted(h *Holder, now clock.Time) {
	h.down = true
	d.decide(h, now)
}

// questionNeighbours keeps work off the idle holders beside one that has failed, until they answer.
func (d *Detector) questionNeighbours(h *Holder, now clock.Time) {
	h.domain.failedAt = now
	d.pollBystanders(now, h.domain.holders...)
}

func (h *Holder) questioned() bool {
	return h.HeardAt < h.domain.failedAt && h.Link.Running() == 0 && (h.wanted || h.Poll || h.Link.Awaited())
}

// LostWith reports whether a holder is late, and has not been heard since another was. It is then no place
// for that one's work, unless most are late.
func (d *Detector) LostWith(h, other *Holder) bool {
	return h.suspect && h.HeardAt < other.suspectedAt && !d.strain.widespread()
}

// MayBeLostWith reports whether a holder is in a suspect's zone, and its machine has not been heard since.
func (h *Holder) MayBeLostWith(other *Holder) bool {
	sameZone := h.Zone != "" && h.Zone == other.Zone
	return sameZone && other.suspect && h.domain.heardAt < other.suspectedAt
}

// watch sees whether a holder is late, and whether it should be polled.
func (d *Detector) watch(h *Holder, now clock.Time) (late bool) {
	running, awaited := h.Link.Running() > 0, h.Link.Awaited()
	if !h.judged() || !running && !awaited {
		h.suspect, h.unanswered = h.suspect && (awaited || h.down), 0
		d.reviewPermit(h)
		d.refresh(h, now)
		return false
	}
	// What a permit leaves after a heartbeat is due is cut into four: a poll follows each of the first three.
	permit, due := d.Permit(h), time.Duration(0)
	step := (permit - slowestBeat(permit)) / (retries + 1)
	if running && (!h.suspect || !awaited) { // being given work does not clear a suspect
		due = d.beatDue(h)
	}
	if d.listen(h, due+step, now); h.unread {
		return h.suspect
	}
	overdue := h.silent(now) - due
	if overdue <= step {
		if h.suspect && h.Link.Session().HeardSince(h.suspectedAt) {
			d.noteReturn(h, now)
		}
		h.suspect, h.unanswered = false, 0
		return false
	}
	// Half a step is for a holder that wakes to send its answer.
	looked := h.unanswered + min(now-d.judgedAt, permit/wakingLooks)
	h.unanswered = min(max(looked, h.provenSilent-d.beatDue(h)*time.Duration(min(h.Link.Running(), 1))-step/2), overdue-step/2)
	watched := h.Link.Bound() || !h.bystander
	if watched && h.polls < retries && now-h.polledAt >= step {
		h.Poll, h.wanted, h.polledAt = h.Poll || running, !running, now
		h.polls++
	}
	if !h.suspect && overdue > 2*step {
		h.suspect, h.suspectedAt = true, now
		d.Suspicions++
		if watched {
			d.questionNeighbours(h, now)
		}
	}
	return overdue < unreachableAfter || h.Verdict == Suspect
}

// inUse reports whether a holder has answered, and has not been given up since.
func (h *Holder) inUse() bool { return h.HeardAt > 0 && !h.down }

func (d *Detector) judgeSilence(h *Holder, now clock.Time) {
	h.Revoke, h.likelyLost = false, false
	if !h.judged() {
		d.renewVerdict(h, now)
		return
	}
	if !h.suspect {
		h.inquiry = nil
		return
	}
	if h.inquiry = inquiryAbout(h, now); h.inquiry == nil {
		return
	}
	if h.inquiry.suspect.exited {
		h.inquiry.suspect = h
	}
	if h.unanswered >= d.answerTime(h) {
		// The first loss may be what holds the answer up. Only the packets that came behind it show that.
		h.noteLoss(now)
	}
	if h.InSilentZone() || h.provenSilent >= d.beatDue(h)+d.answerTime(h) {
		h.inquiry.acceptLateMisses()
	}
	h.inquiry.needed = h.inquiry.dialsNeeded()
	if d.endsTooSoon(h, now) || d.outdated(h, now) && d.lacks(h, now) == forNothing {
		h.reopen(now)
	}
	wait := d.lacks(h, now)
	h.Revoke, h.likelyLost = wait == forNothing, d.likelyLost(h, now)
	h.noteWait(wait, now)
	d.dueAt = min(d.dueAt, d.endOf(wait, h, now))
	if h.Revoke {
		d.noteRevoke(h, now)
	}
	if h.inquiry.suspect == h {
		h.inquiry.concluded = h.inquiry.concluded || h.Revoke
		d.inquire(h, now)
	} else {
		d.askAboutNeighbour(h, now)
	}
	if !d.bridge(h, now) {
		d.redial(h, now)
	}
}
