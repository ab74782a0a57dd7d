// Package health answers one question: whose fault is this? Evidence goes in, and a verdict on each
// holder comes out. It asks questions, and moves no work.
//
// Evidence is about an edge between two things that fail separately: this gateway, the directory, a
// machine, a holder or a request. Silence may be the gateway's own fault, a dead link has two ends,
// and an error may be the request's. So each kind is judged by what the others show.
//
// When a heartbeat is late, the gateway first makes sure that most machines answer it, or that its lease is renewed. It
// then asks two witnesses to dial the holder. A holder with no peer always keeps its work. Otherwise:
//
//   - If the witnesses cannot reach it either, it loses its work after one permit, or after 1.8 s if its connection was
//     reset and is being made again. A whole machine may pause for 150 ms, unless its zone is silent too. A silent
//     zone's holders are all judged together.
//   - If one reaches it, it keeps its work, and that witness carries the link until a direct connection works again. It
//     loses its work after 1.8 s if it has no lease or sends no heartbeat.
//   - If there is no third machine, it loses its work after 1.8 s, unless a holder beside the gateway can carry the
//     link.
//   - If only holders on the gateway's own machine answer, it loses its work after 1.8 s, or after 30 s if no other
//     machine is renewing the gateway's lease.
//   - If nothing answers, the gateway is probably cut off, and blames nobody. Its streams pause within a second, since
//     their clients may be resuming elsewhere, and also for the last 0.6 s of its lease. After about 3 s with no
//     renewal, it cuts its resumable streams and refuses new requests.
//
// Lost packets and a busy gateway add little to those times. A machine that has just paused gets three times the length
// of its pauses, unless its zone is silent. One whose host withholds half of its CPU gets about 0.3 s more. Permits
// grow where many holders share a core.
package health

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Verdict is how good a place a holder is for work, best first.
type Verdict uint8

// The verdicts. Up to Broken, the holder answers.
const (
	Serving     Verdict = iota
	Slow                // its CPU, engine or network is, or it has lately failed
	Draining            // it wants to leave
	Isolated            // its peers cannot reach it
	Broken              // its engine has failed, or is stuck
	Suspect             // an answer is late
	Barred              // it answers, but its results are not to be trusted
	Unreachable         // it has never answered, has lost its work, or has long been silent
	Gone                // it has exited, or left the directory
)

func (v Verdict) String() string {
	return [...]string{"serving", "slow", "draining", "unreachable", "broken", "suspect", "broken", "unreachable", "gone"}[v]
}

// Link is what the gateway's end of a holder's link shows.
type Link interface {
	// Running is the number of the gateway's generations that the holder runs.
	Running() int
	// Bound reports whether it has any binding of the gateway's, if only a standby.
	Bound() bool
	// FieldBytes is the size of their fields, with or without those of batch work.
	FieldBytes(withBatch bool) int
	// Awaited reports whether a poll is unanswered, and Revoked whether the holder is about to lose its work.
	Awaited() bool
	Revoked() bool
	PermitEnd() clock.Time
	Silence(now clock.Time) time.Duration
	QuietSince() clock.Time
	// Session may return nil.
	Session() *link.Session
}

// Holder is what a gateway knows of one stage process.
type Holder struct {
	Link           Link
	Name           string
	Instance       uint64
	Replica, Stage int
	Host, Zone     string
	// Leaving means that the holder is draining or cordoned, and Delisted that it has no name any more.
	Leaving, Delisted bool
	// Crashed means that it has sent a wire.Crashed.
	Crashed bool
	// EndedInCall means that it was lost in a call that it had announced to some gateway.
	EndedInCall bool
	// Foreign means that it is another cell's, and gets no new work.
	Foreign bool
	// Unlisted counts the stages of its machine that the gateway does not list.
	Unlisted int
	draining bool
	// Report is the latest, plus whatever the gateway has placed since. HeardAt is 0 before the first.
	Report  wire.Report
	HeardAt clock.Time

	Verdict Verdict
	Reason  string
	// Unwell means that it has lately been found slow. It may be Serving all the same, if its peers have no room for its work.
	Unwell bool
	// Barred is the reason for that verdict, or "".
	Barred string
	// ServingSince is when the holder last came back, with nothing to do. Package placement may put it earlier.
	ServingSince clock.Time
	// Speed is its engine's as a multiple of the stage's mean, or 0 if that is unknown. Package placement keeps it.
	Speed float64
	// Poll and Revoke are what the latest Judge advises.
	Poll, Revoke bool

	domain             *domain
	permit, answerTime time.Duration
	heartbeat          heartbeat
	quickest           time.Duration // see Queueing
	reportSentAt       clock.Time    // see noteHearing
	silence
	// unanswered is how long a heartbeat or an answer has been due while the gateway would have heard it. A report does
	// not end that if the holder has not got the poll.
	unanswered                        time.Duration
	deadLinks                         []*deadLink // that it reports
	isolatedUntil                     clock.Time
	knownSlow                         bool // the log has said so since it last served
	costlySince, shortSince           clock.Time
	slowUntil, leftUntil, brokenUntil clock.Time
}

// domain is holders that are likely to fail together: a machine or, if all share one, a replica.
type domain struct {
	holders           []*Holder
	zone              *zone // nil if it names none
	heardAt, failedAt clock.Time
	dialedAt          clock.Time // see redial
	touchedAt         clock.Time // it has acknowledged a frame since
	lastHeard         *Holder
	inquiry           *inquiry   // the latest
	timedAt           clock.Time // when it last sent a heartbeat, or answered a poll for another's sake
	stalledUntil      clock.Time // see getsMoreCPU
	withheld          withheld
	pauses            pauses
	lateness          lateness
	loss              lossRate
	delayedAt         clock.Time // see judgeNetwork
	queuedAt          clock.Time // since when its reports have been gathered to see whether it is starved, or 0
	returningUntil    clock.Time // see judgeReturn
	probation         probation
	delays            budget.Budget // that its network may cause
	evidence          evidence
	blamedAt          clock.Time // when most of its links were last dead
}

// Together reports whether two holders are likely to fail together.
func (h *Holder) Together(other *Holder) bool { return h.domain == other.domain }

// Neighbours returns the holders that are likely to fail with this one, itself included.
func (h *Holder) Neighbours() []*Holder { return h.domain.holders }

// Config sets a detector up.
type Config struct {
	// Permit is the length of a permit on a quiet link.
	Permit time.Duration
	// Stages is the model's.
	Stages int
	Random *rand.Rand
	Logger *slog.Logger
}

// Detector judges the holders of one gateway. It is not safe for concurrent use.
type Detector struct {
	// Suspicions counts the times that a holder's answer was late, and DeadLinks the links between
	// holders that were reported dead.
	Suspicions, DeadLinks uint64
	// Host is the gateway's own machine, and Zone that one's. They take effect at the next Set.
	Host, Zone string

	config     Config
	links      *link.Table
	holders    []*Holder
	byInstance map[uint64]*Holder
	byStage    [][]*Holder
	domains    []*domain
	zones      []*zone
	byPlace    map[string]*domain
	own        *domain // the gateway's machine, or nil if that is none of them
	machines   bool    // the domains are machines

	watched           int // holders that run the gateway's work
	judgedAt, dueAt   clock.Time
	heardByLook       clock.Time // the latest report before judgedAt
	touch             touch
	hearing           hearing
	stop              stop
	anyone, elsewhere contact    // with any machine, and with any but the gateway's own
	candidatesAt      clock.Time // see pollCandidates
	wantsCandidates   bool
	dialedAt          clock.Time // see redial
	probedAt          clock.Time // see watchProbations
	strain            strain
	meeting           meeting
	queueing          time.Duration // at the latest call of Queueing
	// These ration all that lateness makes the gateway send. wanted is room for drawing lots.
	polls, candidatePolls, rollCalls, questions, redials budget.Budget

	wanted        []*Holder
	gateways      []gateway
	consultation  consultation
	cutOff        bool
	reachJudgedAt clock.Time
	inStepAt      clock.Time // when the gateway last had a lease, or its holders had none either
	samples       []time.Duration
}

// New returns a detector with no holders.
func New(config Config) *Detector {
	return &Detector{
		config: config, byStage: make([][]*Holder, config.Stages),
		polls: budget.New(pollBurst, pollEvery), candidatePolls: budget.New(pollBurst, pollEvery),
		questions: budget.New(askBurst, askEvery), redials: budget.New(2*pollBurst, pollEvery), rollCalls: budget.New(2*pollBurst, pollEvery),
	}
}

// Start gives the detector the links of a new instance of the gateway, which has heard from nobody.
func (d *Detector) Start(links *link.Table) {
	d.links = links
	for _, h := range d.holders {
		h.silence, h.deadLinks, h.HeardAt = silence{}, nil, 0
		h.Verdict = max(h.Verdict, Unreachable)
	}
}

// Machines reports whether the holders are on more than one.
func (d *Detector) Machines() bool { return d.machines }

// Set replaces the holders.
func (d *Detector) Set(holders []*Holder) {
	d.holders, d.byInstance, d.domains = holders, make(map[uint64]*Holder, len(holders)), nil
	d.machines = slices.ContainsFunc(holders, func(h *Holder) bool { return h.Host != holders[0].Host })
	clear(d.byStage)
	before := d.byPlace
	d.byPlace = map[string]*domain{}
	for _, h := range holders {
		place := "host " + h.Host
		if !d.machines {
			place = strconv.Itoa(h.Replica)
		}
		if d.byPlace[place] == nil {
			d.byPlace[place] = cmp.Or(before[place], &domain{delays: budget.New(strayDelays, lateMemory)})
			d.byPlace[place].holders = nil
			d.domains = append(d.domains, d.byPlace[place])
		}
		h.domain = d.byPlace[place]
		h.domain.holders = append(h.domain.holders, h)
		d.byInstance[h.Instance], d.byStage[h.Stage] = h, append(d.byStage[h.Stage], h)
	}
	d.own = d.byPlace["host "+d.Host]
	d.groupZones()
	if d.machines {
		d.rememberLost(before)
	}
}

// Heard takes a report.
func (d *Detector) Heard(h *Holder, report *wire.Report, now clock.Time) {
	if h.Delisted {
		return
	}
	h.Report = *report
	d.judgeReturn(h, now)
	h.permit, h.answerTime = d.choosePermit(h)
	h.heartbeat = d.chooseBeat(h)
	d.noteStrain(h, now)
	d.noteLinks(h, now)
	d.noteMeeting(h, now)
	d.noteHearing(h)
	h.HeardAt, h.domain.heardAt, h.domain.lastHeard = now, now, h
	if s := h.Link.Session(); s == nil || s.Waiting(now) <= 2*d.Permit(h) { // contact goes both ways
		d.noteContact(&d.anyone, now)
		if h.domain != d.own {
			d.noteContact(&d.elsewhere, now)
		}
	}
	h.NoteDrain(report.Draining)
	h.silence = silence{}
	d.judgeSpeed(h, now)
	d.judgeWithheld(h, now)
	d.judgeNetwork(h, now)
	d.judgeLease(h, now)
	d.decide(h, now)
}

// Judge brings every verdict up to date. It reports whether an answer is late, so that the next
// call should come soon.
func (d *Detector) Judge(now clock.Time) (late bool) {
	d.stop = d.latestStop(now)
	watched := 0
	for _, h := range d.holders {
		late = d.watch(h, now) || late
		watched += min(h.Link.Running(), 1)
	}
	d.judgeZones(now)
	d.judgeTouch(now)
	d.watched, d.judgedAt, d.heardByLook = watched, now, d.anyone.last
	d.watchProbations(now)
	d.countStrain(now)
	d.dueAt = clock.Never
	for _, h := range d.holders {
		d.judgeSilence(h, now)
	}
	if d.wantsCandidates {
		d.wantsCandidates = false
		d.pollCandidates(now)
	}
	d.callRoll(now)
	late = d.watchStages(now) || late
	d.judgeLinks(now)
	d.judgeReach(now)
	d.grantPolls(now)
	for _, h := range d.holders {
		d.decide(h, now)
	}
	return late
}

// decide picks the worst that is known of a holder.
func (d *Detector) decide(h *Holder, now clock.Time) {
	before := h.Verdict
	if now < h.leftUntil && !d.maySpare(h, now) {
		h.leftUntil = 0 // it is needed after all, and its work must not go back and forth
	}
	h.Verdict, h.Reason = d.verdict(h, now)
	h.Unwell = now < h.slowUntil
	if h.Verdict == Slow && !h.knownSlow {
		d.config.Logger.Warn("moving work off a slow stage", "stage", h.Name, "wait_for_core", h.Report.CPUWait, "call", h.Report.RecentTime)
	}
	h.knownSlow = h.Verdict == Slow || h.knownSlow && h.Verdict != Serving
	if h.Verdict == Serving && before != Serving && h.Link.Running()+h.Report.Others == 0 && before != Suspect {
		h.ServingSince = now
	}
}

func (d *Detector) verdict(h *Holder, now clock.Time) (Verdict, string) {
	switch {
	case (h.Delisted || h.exited) && h.draining:
		return Gone, "it was draining"
	case h.Delisted || h.exited:
		return Gone, "it exited"
	case h.HeardAt == 0:
		return Unreachable, "it has never answered"
	case h.down || h.suspect && (d.cutOff || now-h.suspectedAt > unreachableAfter):
		return Unreachable, "it stopped answering"
	case h.Barred != "":
		return Barred, h.Barred
	case h.suspect || h.Link.Revoked() || h.questioned():
		return Suspect, "its answer is late"
	case d.Stuck(h):
		return Broken, "its model is stuck"
	case now < h.brokenUntil:
		return Broken, "its model has failed"
	case h.domain.isolated(now) || now < h.isolatedUntil:
		return Isolated, "its peers cannot reach it"
	case h.draining:
		return Draining, "it was draining"
	case h.Leaving:
		return Draining, "it was cordoned"
	case now < h.leftUntil:
		return Slow, "it is slow"
	}
	return Serving, ""
}

// HasPeer reports whether another holder of the same stage answers, so that work has somewhere to go.
func (d *Detector) HasPeer(h *Holder) bool {
	return slices.ContainsFunc(d.byStage[h.Stage], func(other *Holder) bool {
		return other != h && other.Verdict <= Broken && !d.Stuck(other)
	})
}

// Queueing is how long round trips wait on most of the gateway's busy links. Only if unloaded may a
// link's quickest round trip become longer.
func (d *Detector) Queueing(unloaded bool) time.Duration {
	d.queueing, _ = d.median(d.holders, func(h *Holder) (time.Duration, bool) {
		s := h.Link.Session()
		if h.Link.Running() == 0 || !s.Greeted() {
			return 0, false
		}
		if unloaded || h.quickest == 0 || s.Quickest() < h.quickest {
			h.quickest = s.Quickest()
		}
		return s.Queueing() + s.Quickest() - h.quickest, true
	})
	return d.queueing
}

// median returns the middle figure of the holders that have one.
func (d *Detector) median(holders []*Holder, figure func(*Holder) (time.Duration, bool)) (time.Duration, bool) {
	d.samples = d.samples[:0]
	for _, h := range holders {
		if sample, ok := figure(h); ok {
			d.samples = append(d.samples, sample)
		}
	}
	if len(d.samples) == 0 {
		return 0, false
	}
	slices.Sort(d.samples)
	return d.samples[(len(d.samples)-1)/2], true
}
