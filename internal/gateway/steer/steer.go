// Package steer is the policy half of a gateway. It compares the route that each generation should
// have with the one that it has, and calls the owner's verbs to close the gap. Package health says
// who is at fault, and placement where things go. It says which copies are wanted, and
// leaves it to the stages when their bytes are sent.
//
// Nothing here can break a promise of safety: the simulator calls the verbs at random to show that.
package steer

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/base/running"
	"fernhollow.example/baton/internal/gateway/blame"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// DefaultPermit is the usual Config.Permit.
const DefaultPermit = 120 * time.Millisecond

const (
	// The gateway looks at its holders every tickEvery while it has generations, every lateTickEvery
	// while an answer is late, and otherwise every idleTickEvery.
	tickEvery     = 20 * time.Millisecond
	lateTickEvery = 5 * time.Millisecond
	idleTickEvery = 500 * time.Millisecond
	// longestRest is the most that a slow look delays the next. Links take a longer gap for a sleep.
	longestRest = 100 * time.Millisecond
)

// Config sets a gateway up.
type Config struct {
	Spec model.Spec
	// Permit is the length of a permit on a quiet link.
	Permit         time.Duration
	Standby        placement.Standby
	MaxGenerations int
	Random         *rand.Rand
	// NoZoneReserve and ByName are as in placement.Fleet.
	NoZoneReserve, ByName bool
	// CellSize is cells.DefaultSize if it is zero.
	CellSize cells.Size
	// ClockStart is as in owner.Config.
	ClockStart time.Duration
	// WhyUnreachable gives the cause of the latest failed dial of an address, or "". It may be nil.
	WhyUnreachable func(address string) string
	// DeliveryWait is how long tokens wait to be sent to clients. It may be nil.
	DeliveryWait func() time.Duration
	// RefusedUnread counts the requests that were refused before they came here. It may be nil.
	RefusedUnread func() uint64
	// Queued is the number of requests that wait for room. It may be nil.
	Queued func() int
	// AwaitsBooks has no newcomer admitted before OpenBooks, since a stored book may refute it.
	AwaitsBooks bool
	// BookCaught says that a page of Books has just found a fault, and should be stored at once. It may be nil.
	BookCaught func()
	// Audit may be nil.
	Audit  record.Recorder
	Logger *slog.Logger
}

// Gateway is a gateway's whole state machine. It is not safe for concurrent use.
type Gateway struct {
	*owner.Owner
	Relay *relay.Relay

	config      Config
	fingerprint string
	links       *link.Table
	health      *health.Detector
	fleet       *placement.Fleet
	prefixes    placement.Prefixes
	running     running.Prompts[*owner.Generation]
	keeping     keeping

	view        view
	scope       scope
	contacts    [][]link.Peer // see relay.Cell
	spare       spare
	admission   admission
	claims      claims
	turnAnswers map[heldPrefix]turnAnswer
	ledger      blame.Ledger
	warnings    []*wire.Warning // unsent
	checks      checks
	hold        Hold
	sentAway    map[departure]clock.Time
	searches    map[uint64]*search // by generation
	scouts      []*scout
	questions   questions
	stopped     stopped

	introductions introductions

	changed          []*owner.Generation
	unrouted         []*owner.Generation // see tendUnrouted
	linkLines        []*linkLine
	round            round
	tickedAt, tickAt clock.Time
	surveyedAt       clock.Time
	searchesDue      clock.Time
	zoneRecoversAt   clock.Time // see recovering
	rest             rest
	revoking         bool // health advised that at the latest look
	exposed          int
	effort           Effort
}

// round is one pass over all generations.
type round struct {
	began   clock.Time
	next    int
	exposed int
}

// New returns a gateway, which does nothing until Start.
func New(config Config) *Gateway {
	if config.Spec.NoExport {
		config.Standby = placement.Never
	}
	s := &Gateway{
		config: config, fingerprint: roster.Fingerprint(config.Spec), fleet: placement.NewFleet(config.Spec, config.Random),
		health: health.New(health.Config{
			Permit: config.Permit, Stages: config.Spec.Stages, Random: config.Random, Logger: config.Logger,
		}),
		view: view{byName: map[string]*listing{}, byInstance: map[uint64]*listing{}}, admission: newAdmission(config.Spec),
		sentAway: map[departure]clock.Time{}, searches: map[uint64]*search{}, stopped: stopped{},
		questions: questions{budget.New(askBurst, askEvery), make([]stageQuestions, config.Spec.Stages)},
	}
	s.fleet.NoZoneReserve, s.fleet.ByName = config.NoZoneReserve, config.ByName
	s.checks.books = make([]stageBook, config.Spec.Stages)
	s.scope, s.Relay = newScope(config.CellSize, config.Spec.Stages), relay.New(cell{s})
	s.Owner = owner.New(owner.Config{
		Spec: config.Spec, Policy: policy{s}, Random: config.Random, ClockStart: config.ClockStart, Audit: config.Audit, Logger: config.Logger,
	})
	return s
}

// Start gives the gateway the links of a new instance. Generations that outlived the last one go on
// as a client's resume would: under new ids, from the state that stages still hold.
func (s *Gateway) Start(links *link.Table) {
	s.links, s.tickAt, s.unrouted = links, 0, s.Generations()
	s.claims, s.turnAnswers = newClaims(), map[heldPrefix]turnAnswer{}
	s.Owner.Start(links)
	s.health.Start(links)
	s.Relay.Start(links)
}

// Name is the name that the gateway holds, if any.
func (s *Gateway) Name() string { return s.links.Identity().Name }

// Tick does what has come due. Call it after every event, and at Deadline.
func (s *Gateway) Tick(now clock.Time) {
	s.tendChecks(now)
	s.Relay.Tick(now)
	due := now >= s.lookAt() || s.revoking && now >= s.Owner.Deadline() // no holder loses its work on an old verdict
	if due {
		s.effort.Looked += len(s.view.listed)
		s.tendScope(now)
		s.tendUnrouted(now)
		s.lookAtHolders(now)
		s.expireClaims(now)
		s.forgetTurnAnswers(now)
	}
	s.tendScouts(now)
	s.Owner.Tick(now)
	s.serveLinkLines(now)
	if due {
		s.reconcileSome(now)
	}
	// The longest orphans choose their heirs first, so that the short ones can even the rest out. Batch work goes last.
	slices.SortStableFunc(s.changed, func(a, b *owner.Generation) int { return cmp.Or(batchLast(a, b), b.Length()-a.Length()) })
	for i := 0; i < len(s.changed); i++ { //nolint:intrange // reconciling one may add to the list
		g := s.changed[i]
		planOf(g).changed = false
		s.reconcile(g, now)
	}
	clear(s.changed)
	s.changed = s.changed[:0]
	s.sendQuestions(now)
	s.sendWarnings(now)
}

// Deadline is the latest time for the next Tick.
func (s *Gateway) Deadline() clock.Time {
	return min(s.lookAt(), s.Owner.Deadline(), s.Relay.Deadline())
}

func (s *Gateway) lookAt() clock.Time { return max(s.tickAt, s.rest.lookAt) }

// rest has the earliest times for the next look, and for going through a troubled holder's work again with no news.
type rest struct {
	lookAt, revisitAt clock.Time
	took              time.Duration // the latest look
}

// Ticked tells how long a Tick took, so that looks at the holders leave most of the time to their answers.
// Otherwise a look that outlasts its period would follow every message, and keep the gateway late. But one look
// that has moved much work must not put off the next, which is quick, and which other verdicts wait for.
func (s *Gateway) Ticked(began, ended clock.Time) {
	if s.tickedAt == began {
		p, took := &s.rest, min(ended-began, longestRest/2)
		p.lookAt, p.revisitAt, p.took = ended+2*min(took, p.took), max(p.revisitAt, ended+2*took), took
	}
}

// reconcileSome visits the generations that are due, so that each round is spread over owner.RoundTime.
func (s *Gateway) reconcileSome(now clock.Time) {
	r := &s.round
	for due := int(int64(s.Live()) * int64(min(now-r.began+tickEvery, owner.RoundTime)) / int64(owner.RoundTime)); r.next < min(due, s.Live()); r.next++ {
		g := s.Generation(r.next)
		s.review(g, now)
		s.reconcile(g, now)
		if s.isExposed(g, now) {
			r.exposed++
		}
	}
	if now-r.began >= owner.RoundTime {
		s.exposed, *r = r.exposed, round{began: now}
	}
}

func (s *Gateway) noteChange(g *owner.Generation) {
	if plan := planOf(g); !plan.changed {
		plan.changed, s.changed = true, append(s.changed, g)
	}
}

func (s *Gateway) tickBy(at, now clock.Time) { s.tickAt = min(s.tickAt, max(at, now)) }

// Settled reports whether every listed holder has answered, and none is about to be admitted.
func (s *Gateway) Settled() bool {
	return !slices.ContainsFunc(s.view.listed, func(l *listing) bool { return l.HeardAt == 0 && l.Verdict != health.Gone || s.isEntering(l) })
}
