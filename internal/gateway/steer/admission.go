package steer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file accepts or refuses requests. Package placement knows the holders' limits, and this the gateway's own.

const (
	// maxHistoryBytes bounds what all generations' histories may grow to.
	maxHistoryBytes = 2 << 30
	// maxRemembered bounds each table that clients can fill: of shares and warnings.
	maxRemembered = 1 << 16
	// The gateway is behind while round trips on most of its links, or tokens for clients, queue for over maxQueueing.
	maxQueueing = 100 * time.Millisecond
	// With up to fewGenerations, a queue is not blamed on the gateway's load.
	fewGenerations = 100
	// windowGrowth is how fast the gateway takes on more once it has caught up, as a share each second.
	windowGrowth = 0.25
	// A burst can bring many times what the gateway carries before a queue has stood for long enough to
	// count. So at any sign of one, generations may grow by only burstGrowth. That doubles with each calm burstDoubling.
	burstGrowth   = 1.25
	burstDoubling = 250 * time.Millisecond
	// The count of refusals fades with refusalMemory, and manyRefusals mean an overload. It is capped at
	// twice that, so that the overload ends soon after the crowd has left.
	refusalMemory = 5 * time.Second
	manyRefusals  = 3
)

type admission struct {
	accepted, refusedNoStage, refusedOverloaded uint64

	route []*placement.Holder

	// window is the most generations that the gateway's CPU is thought to carry, or 0 if no limit is known.
	window               float64
	burst                float64 // likewise, by a queue that may be a hiccup
	inbound, outbound    pace.Standing
	observedAt, queuedAt clock.Time
	guessedAt            clock.Time // when a request last got placement.ErrMeasuring

	refusals     float64 // recent ones, for load
	repairing    int     // see noteRepair
	repairsFirst bool

	accounts
	tiers
}

// accounts are of the work that has been asked for: either batch work, or all the rest.
type accounts struct {
	live      int
	positions int // what all histories may grow to

	forecast
	shares  shares
	demand  demand
	retries retryLine
	awaited awaitedSiblings
}

func newAdmission(spec model.Spec) admission {
	fresh := accounts{forecast: forecast{output: firstOutput}}
	return admission{
		accounts: fresh, tiers: tiers{batch: fresh}, route: make([]*placement.Holder, spec.Stages),
		// Round trips may also be slow because of the network, so they get longer to recover.
		inbound: pace.Standing{Period: 500 * time.Millisecond}, outbound: pace.Standing{Period: 200 * time.Millisecond},
	}
}

// Queueing is how long round trips wait on most of the busy links. A queue that stands looks like a
// longer path, so the difference is put down to the path only while the gateway has little work.
func (s *Gateway) Queueing() time.Duration { return s.health.Queueing(s.Live() <= 2*fewGenerations) }

// observeLoad looks at how long work waits for the gateway, on its way in from stages and out to clients.
func (s *Gateway) observeLoad(now clock.Time) {
	a, in, out := &s.admission, s.Queueing(), time.Duration(0)
	if s.config.DeliveryWait != nil {
		out = s.config.DeliveryWait()
	}
	s.observeDemand(now)
	a.inbound.Observe(in, now)
	a.outbound.Observe(out, now)
	a.observeBurst(max(in, out), s.Live(), now)
	if a.overload() < 1 { // it may be a hiccup
		in, out = a.inbound.Delay(now), a.outbound.Delay(now)
	}
	a.observe(max(in, out), s.Live(), now)
}

func (a *admission) observeBurst(queueing time.Duration, live int, now clock.Time) {
	switch {
	case queueing > maxQueueing && live > fewGenerations:
		a.burst, a.queuedAt = cmp.Or(a.burst, burstGrowth*float64(live)), now
	case now-a.queuedAt < burstDoubling: // a full gateway has calm moments too
	case a.burst > 2*float64(live):
		a.burst = 0
	default:
		a.burst *= math.Exp2(float64(min(now-a.observedAt, time.Second)) / float64(burstDoubling))
	}
}

// holdsBurst reports whether new requests must wait to see if a queue stands.
func (s *Gateway) holdsBurst() bool {
	return s.admission.burst > 0 && float64(s.Live()) >= s.admission.burst
}

func (a *admission) observe(queueing time.Duration, live int, now clock.Time) {
	switch {
	case queueing > maxQueueing && live > fewGenerations:
		a.window = max(0.95*float64(live), fewGenerations)
	case a.window > 2*float64(live):
		a.window = 0
	default:
		a.window *= 1 + windowGrowth*min(now-a.observedAt, time.Second).Seconds()
	}
	a.refusals *= math.Exp(-float64(now-a.observedAt) / float64(refusalMemory))
	a.observedAt = now
}

// overload is as in placement.Request.
func (a *admission) overload() float64 { return min(a.refusals/manyRefusals, 1) }

func (a *accounts) ended(p *plan, length int, err error) {
	a.live, a.positions = a.live-1, a.positions-p.positions
	a.forecast.ended(p, length, err == nil)
	if err == nil || errors.Is(err, owner.ErrCancelled) { // a failure says nothing of what was wanted
		a.demand.ended(length, length-p.prompt)
	}
}

// Admits returns the refusal that a small request would get now, or nil.
func (s *Gateway) Admits(now clock.Time) error {
	_, err := s.admit(&placement.Request{Known: 1, Expected: 2, Positions: 2, Overload: s.admission.overload(), Contested: s.admission.contested()}, now)
	return err
}

// Measuring reports whether the request of a sink should go on waiting: its claims are about to be answered, some engine is
// about to show its speed, a queue whether it stands, or the next look what is free.
func (s *Gateway) Measuring(sink owner.Sink) bool {
	if c := s.claims.bySink[sink]; c != nil {
		return (c.awaited || c.awaitsReports()) && !c.meetsUnwell()
	}
	return s.tickedAt <= s.admission.guessedAt || s.holdsBurst() || slices.ContainsFunc(s.view.listed, func(l *listing) bool { return l.Verdict == health.Serving && placement.Measuring(&l.Holder) })
}

// admit leaves a route in s.admission.route, and returns its home.
func (s *Gateway) admit(request *placement.Request, now clock.Time) (*placement.Replica, error) {
	a, own := &s.admission, s.admission.accountsOf(request.Batch)
	live := float64(own.live)
	if !request.Accepted {
		live += float64(own.awaited.count(now) + request.Siblings)
	}
	overloaded := func(cause string) error { return &placement.OverloadedError{Cause: cause, RetryAfter: time.Second} }
	share := 1.0
	switch {
	case request.Accepted: // a lost gateway's streams must fit in one that is full
		share = 2
	case request.Contested: // some of each hard limit is kept for clients that have had less than their share
		share = 0.9 + request.Leeway/10
	}
	switch {
	case !s.health.ExpectsLease(now):
		return nil, fmt.Errorf("%w: this gateway cannot reach the directory", placement.ErrNoLiveStage)
	case s.sendsAway(): // among many holders, some are not suspected yet
		return nil, fmt.Errorf("%w: this gateway is cut off from the cluster", placement.ErrNoLiveStage)
	case a.accepted == 0 && s.AwaitsDeal(): // all the waiting load would land on the first few stages, in no cell
		return nil, fmt.Errorf("%w: the fleet is still being divided into cells", placement.ErrNoLiveStage)
	case live >= share*float64(s.config.MaxGenerations):
		return nil, overloaded(fmt.Sprintf("this gateway runs its limit of %d generations", s.config.MaxGenerations))
	case float64((own.positions+(1+request.Siblings)*request.Positions)*model.TokenBytes) > share*maxHistoryBytes:
		return nil, overloaded("this gateway holds its limit of tokens")
	case !request.Accepted && a.repairsFirst:
		return nil, overloaded("this gateway's streams are waiting for their state to be rebuilt")
	case request.Batch && !request.Accepted && !a.takesBatch(now):
		return nil, overloaded("this gateway has no room to spare for batch work")
	}
	s.fleet.OwnGrowth, s.fleet.OthersGrowth = a.means(a.live)
	if err := s.fleet.AdmitsSiblings(request, now); err != nil {
		return nil, err
	}
	home, err := s.fleet.Route(a.route, request, now)
	full := a.window > 0 && live >= a.window*(1+request.Leeway/10)
	if err == nil && !request.Accepted && (full || s.holdsBurst()) {
		return nil, &placement.OverloadedError{Cause: "this gateway is behind with the generations that it has", RetryAfter: time.Second, Guessed: !full}
	}
	return home, err
}

// Generate accepts a request or refuses it.
func (s *Gateway) Generate(r *owner.Request, sink owner.Sink, now clock.Time) (*owner.Generation, error) {
	g, err := s.generate(r, sink, now)
	if !errors.Is(err, placement.ErrMeasuring) {
		s.settleClaims(sink, err == nil, now)
	}
	return g, err
}

func (s *Gateway) generate(r *owner.Request, sink owner.Sink, now clock.Time) (*owner.Generation, error) {
	if err := s.Vouch(r.Earlier, len(r.Seen)); err != nil {
		return nil, err
	}
	if err := s.placeRetry(r); err != nil {
		return nil, err
	}
	records, err := s.findRecords(r, now)
	if err != nil {
		return nil, err
	}
	a, own := &s.admission, s.admission.accountsOf(r.Tier == wire.Batch)
	known, positions := len(r.Prompt)+len(r.Seen), len(r.Prompt)+r.MaxTokens
	request := placement.Request{
		Known: known, Positions: positions, Expected: min(positions, max(len(r.Prompt)+int(own.output), known+1)),
		Extras: r.Extras(), LikelyNotes: s.LikelyNotes(r), FieldBytes: len(r.Sampling.Fields), Accepted: r.Resumed || r.IsSibling, Overload: a.overload(),
		Batch: r.Tier == wire.Batch, Queued: r.Queued,
	}
	if !request.Accepted {
		request.Siblings = r.Siblings
	}
	request.Growth = own.growthOf(&plan{prompt: len(r.Prompt), expected: request.Expected, positions: positions}, known).total()
	if request.Batch { // its holders reserve for the growth, since no gateway allows for that
		request.Expected += request.Growth
	}
	if err := s.visit(r.Earlier, now); err != nil {
		return nil, err
	}
	s.findWarm(&request, r.Earlier, r.Names.Chunks, now)
	own.demand.expect(request.Expected, request.Expected-len(r.Prompt))
	request.Contested = r.Contested || a.contested()
	cost := costOf(request.Expected-request.Saved(), r.Weight)
	request.Leeway = a.leeway(r, cost, now)
	if r.Overflow {
		request.Contested, request.Leeway = true, overflowLeeway
		request.Expected, request.Growth = positions, 0 // this cell's answers say nothing of another's
	}
	if c := s.claims.bySink[sink]; c != nil { // refusals of those that came after it do not count against it
		request.Overload = c.request.Overload
	}
	home, err := s.admit(&request, now)
	if err == nil && isUnsought(r) {
		err = errUnsought()
	}
	if err == nil {
		err = s.awaitTurns(r, &request, now)
	}
	if err == nil {
		home, err = s.confirm(&request, home, sink, r.Patient, now)
	}
	overloaded, _ := errors.AsType[*placement.OverloadedError](err)
	switch {
	case overloaded != nil && overloaded.Guessed && r.Patient:
		a.guessedAt = now
		s.tickBy(now+tickEvery, now)
		return nil, placement.ErrMeasuring
	case err != nil && request.Batch: // it is expected to ask for more than there is
		return nil, err
	case overloaded != nil && r.MayQueue: // only its last try counts
		return nil, err
	case overloaded != nil:
		overloaded.RetryAfter = a.retries.join(overloaded.RetryAfter, cmp.Or(overloaded.Spacing, a.demand.spacing()), request.Leeway, now)
		a.refusedOverloaded++
		a.refusals = min(a.refusals+1, 2*manyRefusals)
		a.demand.refused(known - request.Saved())
		return nil, err
	case errors.Is(err, placement.ErrNoLiveStage):
		a.refusedNoStage++
		a.demand.refused(known - request.Saved())
		return nil, err
	case err != nil:
		return nil, err
	case len(r.Seen) > 0 && !r.Earlier.Allows(peerOf(a.route[0])):
		return nil, owner.ErrOtherBuild
	}
	a.accepted++
	own.live, own.positions = own.live+1, own.positions+positions
	a.sharesOf(r.Tier).charge(r.Client, cost)
	if !r.Resumed {
		own.demand.accepted(known - request.Saved())
	}
	g := s.Accept(s.seekingAgain(r), request.Expected, sink, now)
	g.Plan = &plan{records: records, prompt: len(r.Prompt), expected: request.Expected, positions: positions, extras: request.Extras}
	planOf(g).client, planOf(g).weight, planOf(g).paidFor = r.Client, r.Weight, request.Expected
	own.follow(planOf(g), known)
	if r.Earlier.Generation == 0 {
		planOf(g).repeated = s.earnCredit(r, request.Saved())
	}
	planOf(g).indexed = s.running.Add(g, wire.PromptKeys(s.config.Spec, r.Names.Chunks, len(r.Prompt)))
	if !s.holdLaunch(g, now) {
		s.launch(g, home, &request, now)
	}
	if r.IsSibling {
		own.awaited.arrive()
	} else if request.Siblings > 0 {
		own.awaited.add(request.Siblings, now)
		s.fleet.ChargeSiblings(&request, now)
	}
	s.tickBy(now+tickEvery, now)
	return g, nil
}

func (s *Gateway) launch(g *owner.Generation, home *placement.Replica, request *placement.Request, now clock.Time) {
	route := make([]*owner.Peer, len(s.admission.route))
	for stage, h := range s.admission.route {
		positions := request.ToCompute(h)
		s.fleet.ChargeRequest(h, request, positions)
		route[stage] = peerOf(h)
		if request.Batch { // which gets no standbys
			continue
		}
		if g.Earlier().Generation == 0 { // or else its holders count it already
			s.fleet.ChargeExposure(h, request.Known-positions, request.Common)
		}
		// A short prompt that is computed is copied as it goes, and its standby can wait for repairs.
		if placement.RebuildTime(h, request.Known-positions) > wire.SecuredEvery || !movable(g, h) {
			s.Hold(g, heldPositions)
			s.noteChange(g) // which gives it its standbys, and releases it at once unless it needs them
		}
	}
	plan := planOf(g)
	plan.setHome(home)
	plan.saved, plan.launchedAt = request.Saved(), now
	s.Launch(g, route, now)
	if g.Asking() {
		s.noteChange(g)
	}
}

// relaunch routes a generation that has lost its route, as when it outlived the gateway's last instance.
func (s *Gateway) relaunch(g *owner.Generation, now clock.Time) {
	p := planOf(g)
	request := placement.Request{Known: g.Length(), Expected: p.expected, Positions: p.positions, Extras: p.extras, Batch: isBatch(g)}
	request.Returns = request.Batch && g.Earlier().Generation == 0
	request.Accepted = !request.Returns
	s.findWarm(&request, g.Earlier(), nil, now)
	s.findLeft(&request, g)
	home, err := s.fleet.Route(s.admission.route, &request, now)
	if request.Returns && err != nil {
		s.admission.waitingUntil = now + 2*owner.RoundTime
	}
	waits := func(h *placement.Holder) bool { return s.waitsForLink(g, peerOf(h), true) }
	if err == nil && s.links.Leased(now) && !slices.ContainsFunc(s.admission.route, waits) {
		s.launch(g, home, &request, now)
	}
}
