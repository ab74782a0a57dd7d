package jury

import (
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
)

// Config sets a court up. A process that is no juror needs only Stage. No function may block.
type Config struct {
	// Juror describes the process, and Address is where it listens.
	Juror   directory.Juror
	Address string
	// Apply gets the directory's changes, less the departures of holders that live on their juries.
	Apply func([]directory.Change, clock.Time)
	// Acknowledge and Report start the calls of [directory.Clerk], and repeat them until they succeed.
	// What they say for a juror must be in its [Seat] first, or else that must be gone.
	Acknowledge func([]directory.Acknowledgement)
	Report      func(directory.Report)
	// Claim tries to get the seat of a juror that has exited, and then calls [Court.Inherit].
	Claim func(id uint64)
	// Stage may be nil.
	Stage Stage
}

// Stage is a process that keeps its state when it becomes a guest.
type Stage interface {
	// KeepsResults reports whether it has any that a resume may come for.
	KeepsResults() bool
	// LeaveEpoch says that it must deliver nothing that it has computed so far.
	LeaveEpoch(now clock.Time)
	// RegainEpoch takes that back, since it has its name again, and nobody else has had that.
	RegainEpoch()
}

// Court is one process's part in juries: as a holder and, in a gateway, as a juror. It outlasts
// the process's instances. It is not safe for concurrent use.
type Court struct {
	config Config
	links  *link.Table
	codec  codec.Codec

	tenure   *Tenure // nil while the process has no name
	contacts map[uint64]*contact
	nominees map[uint64]*contact // of the instance's claims
	askAt    clock.Time          // when to see whether the renewal is late
	rollCall rollCall
	// askingUntil is the time by which a holder that has not paused asks its jury again.
	askingUntil clock.Time

	lapseSeenAt clock.Time // when the process first noticed its latest lapse

	juror  juror
	docket docket
	guests guests
}

// New returns a court, which needs Start.
func New(config Config) *Court {
	return &Court{config: config, juror: newJuror(), docket: newDocket(), guests: guests{callBackAt: clock.Never}}
}

// Juror describes the process as one.
func (c *Court) Juror() directory.Juror { return c.config.Juror }

// Start gives the court the links of a new instance.
func (c *Court) Start(links *link.Table) {
	c.links, c.tenure, c.contacts = links, nil, map[uint64]*contact{}
	c.nominees = map[uint64]*contact{}
	links.SetCourt(c, c.config.Juror, c.config.Address)
}

// Hold gives the court the tenure of the instance's present name.
func (c *Court) Hold(tenure *Tenure) {
	c.keepNominees()
	c.tenure, c.askAt, c.askingUntil, c.rollCall = tenure, 0, 0, rollCall{}
}

// Tick does what has come due. Call it after every event, and at Deadline.
func (c *Court) Tick(now clock.Time) {
	c.welcomeRenamed(now)
	if c.tenure != nil && now >= c.askAt {
		c.askIfLate(now)
	}
	if c.tenure != nil {
		c.callRollIfDue(now)
	}
	if now >= c.guests.callBackAt {
		c.callBack(now)
	}
	if now >= c.docket.dueAt {
		c.reviewDocket(now)
	}
	if now >= c.juror.dueAt {
		c.answerDirectory(now)
	}
}

// Deadline is the latest time for the next Tick.
func (c *Court) Deadline() clock.Time {
	deadline := min(c.docket.dueAt, c.juror.dueAt, c.guests.callBackAt)
	if c.tenure != nil {
		deadline = min(deadline, c.askAt, c.rollCall.deadline())
	}
	return deadline
}

// ask asks a juror to vouch for a key. The juror sends it back as the voucher, or stays silent.
// With key 0 it is a roll call, whose answer promises nothing.
type ask struct {
	vouched bool
	key     uint64
	lease   time.Duration
	at      clock.Time // by the holder's clock
	// These are sent only if one is set, which takes an outage.
	invites bool   // the juror goes on with no directory, and takes guests
	seat    uint64 // the juror in whose place an heir is asked
}

func (a *ask) fields(c *codec.Codec) {
	c.Bool(&a.vouched)
	c.Uint64(&a.key)
	c.Span(&a.lease)
	c.Duration(&a.at)
}

func (a *ask) rareFields(c *codec.Codec) {
	c.Bool(&a.invites)
	c.Uint64(&a.seat)
}

func (c *Court) send(s *link.Session, a ask) {
	c.codec.StartWriting(nil)
	if a.fields(&c.codec); a.invites || a.seat != 0 {
		a.rareFields(&c.codec)
	}
	s.SendToCourt(c.codec.Rest())
}

// Take implements link.Court.
func (c *Court) Take(s *link.Session, message []byte, now clock.Time) {
	var a ask
	c.codec.StartReading(message)
	if a.fields(&c.codec); len(c.codec.Rest()) > 0 {
		a.rareFields(&c.codec)
	}
	switch {
	case c.codec.Err() != nil:
	case a.vouched:
		c.takeVoucher(s.Juror().ID, a, now)
	case c.vouch(s.Peer(), a, now):
		a.vouched, a.invites = true, a.seat == 0 && c.ridesOut(now)
		c.send(s, a)
	}
}
