package baton

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

const (
	// handOffTime is the time over which a drain's cuts are spread. A resume that comes alone takes
	// a few milliseconds, where a crowd of them would queue for the other gateways' cores.
	handOffTime = 450 * time.Millisecond
	// returnTime is how long a gateway stays after a hand-off, for clients that can reach no other.
	// It outlasts the 350 ms in which they find that the other has frozen.
	returnTime = 750 * time.Millisecond
	// retryTime is how long it waits for the next try of such a client, whose stream has broken. It outlasts Retry-After.
	retryTime = 2 * time.Second
)

// departure is how far a gateway's drain has come.
type departure struct {
	draining, handedOff bool
	// The present hand-off was last worked on at handedAt, and is to be over at handOffEnd. Both are 0 between hand-offs.
	handedAt, handOffEnd clock.Time
	// stayUntil is the earliest that the gateway may leave, and left says that it has decided to.
	stayUntil clock.Time
	left      bool
	// successors were dialed at dialedAt, after stayUntil.
	successors []*link.Session
	dialedAt   clock.Time
	// retryBy is until when it waits for a broken stream.
	retryBy clock.Time
	// finishing has the completions that have run here during the drain.
	finishing map[cursor.ID]bool
	// sentOn has where each resume stood that was refused for another gateway's sake, up to MaxGenerations.
	sentOn map[place]bool
	// arriving counts the calls of ExpectResume that are not over.
	arriving atomic.Int32
	// replying counts those of BeginReply.
	replying atomic.Int32
	// turnedAway is RefusedDraining.
	turnedAway atomic.Uint64
	// expectedUntil is the clock.Time of ExpectRequests.
	expectedUntil atomic.Int64
	// started says that requests may have come, so that a load balancer may depend on the gateway.
	started atomic.Bool
	// openGateways are the gateways that are not draining, by name.
	openGateways map[string]openGateway
	viewed       bool
}

type place struct {
	id     cursor.ID
	tokens int
}

type openGateway struct {
	// knownAt is the time from which a load balancer surely uses it.
	knownAt clock.Time
	// compatible says that it has this gateway's model and protocol. Another takes only new requests.
	compatible bool
}

// Drain makes the gateway refuse new requests, and stop once it has no generation left.
// Resumable generations end with ErrHandedOff if there is another gateway. The rest finish here,
// and so do those that come back, since their clients have found nowhere better. Other gateways'
// streams may resume here only if all of those are draining or gone, or at their second try.
func (g *Gateway) Drain() {
	early := false
	g.process.Node.Inspect(func(now clock.Time) { early = g.successorsAreNew(now) })
	if early {
		go g.onceSuccessorsAreKnown(g.drain)
	} else {
		g.drain()
	}
}

// onceSuccessorsAreKnown calls refuse when a load balancer has had the time to find another gateway.
func (g *Gateway) onceSuccessorsAreKnown(refuse func()) {
	n, latest := g.process.Node, clock.Now()+g.config.BalancerDelay
	if n.Until(n.Context(), func(now clock.Time) bool { return now >= latest || !g.successorsAreNew(now) }) {
		refuse()
	}
}

// BeginReply counts a reply as the gateway's work, for drains and cordons, until done is called. A server calls it
// for each request that it accepts, since a generation may end long before its client has read it.
func (g *Gateway) BeginReply() (done func()) {
	g.replying.Add(1)
	return func() { g.replying.Add(-1) }
}

// ExpectResume keeps a draining gateway from leaving until done is called. A server calls it while it
// reads a request whose cursor was [Gateway.Issued], or passes one on.
func (g *Gateway) ExpectResume() (done func()) {
	g.arriving.Add(1)
	return func() { g.arriving.Add(-1) }
}

func (g *Gateway) drain() {
	g.process.Drain(g.beginDrain, func(now clock.Time) bool {
		g.handOff(now)
		g.left = g.streams() == 0 && now >= max(g.stayUntil, g.retryBy) && g.arriving.Load()+g.replying.Load() == 0 && g.isRelieved(now)
		return g.left
	}, nil)
}

// isRelieved reports whether the streams that were handed off have had somewhere to go. If no successor has
// outlived their return time, they may be on a long way back, as through a gateway of another version.
func (g *Gateway) isRelieved(now clock.Time) bool {
	if !g.handedOff || now >= g.stayUntil+2*retryTime {
		return true
	}
	if g.dialedAt < g.stayUntil {
		g.successors, g.dialedAt = g.owner.DialSuccessors(now), now
	}
	return slices.ContainsFunc(g.successors, (*link.Session).Greeted)
}

func (g *Gateway) beginDrain(clock.Time) {
	g.draining, g.stayUntil, g.finishing = true, g.retryBy, map[cursor.ID]bool{}
	g.sentOn = map[place]bool{}
	g.owner.Relay.SetDraining(true)
	for _, k := range g.sinks() {
		g.finishing[k.story.id] = true
	}
}

// mayJoinDrain reports whether a draining gateway takes a request. If it took every resume while
// another gateway accepts new streams, its drain might never end.
func (k *sink) mayJoinDrain(brought cursor.Receipt, now clock.Time) bool {
	g := k.gateway
	return k.resumed && now < g.stayUntil || brought.Signed && (g.finishing[k.story.id] || g.sentOn[k.place()] || !g.hasSuccessor())
}

func (k *sink) place() place { return place{k.cursor.ID, k.cursor.Tokens} }

// sendOn notes a signed resume that the drain has refused. The gateway that looks open may have died
// and kept its lease, so this one waits for the retry, and takes it if it has got no further.
func (k *sink) sendOn(now clock.Time) {
	g := k.gateway
	if g.streams() > 0 {
		g.retryBy = max(g.retryBy, now+2*retryTime)
	}
	if len(g.sentOn) < g.config.MaxGenerations {
		g.sentOn[k.place()] = true
	}
}

// noteEnd keeps the gateway for a stream that may be resumed, and perhaps only here.
func (k *sink) noteEnd(err error) {
	broken := errors.Is(err, ErrCancelled) || errors.Is(err, ErrCutOff)
	if g := k.gateway; broken && k.resumable && (!k.mayHandOff || !g.hasSuccessor()) {
		g.retryBy = max(g.retryBy, clock.Now()+retryTime)
	}
}

// noteRefusedResume goes on waiting for a broken stream while its client keeps trying, as through an outage.
func (g *Gateway) noteRefusedResume(now clock.Time) {
	if now < g.retryBy {
		g.retryBy = max(g.retryBy, now+retryTime)
	}
}

// handOff ends the share that is now due of the generations whose clients can go on at another gateway.
func (g *Gateway) handOff(now clock.Time) {
	g.handOffRelayed(now)
	movable := g.movable(now)
	if len(movable) == 0 {
		g.handedAt, g.handOffEnd = 0, 0
		return
	}
	if g.handOffEnd == 0 {
		g.handedAt, g.handOffEnd = now, now+handOffTime
	}
	due := dueShare(len(movable), now-g.handedAt, g.handOffEnd-g.handedAt)
	for _, generation := range movable[:due] {
		g.owner.Cancel(generation, ErrHandedOff, now)
	}
	g.handedAt = now
	g.awaitReturns(now)
}

func (g *Gateway) awaitReturns(now clock.Time) {
	g.handedOff, g.stayUntil = true, max(g.stayUntil, now+returnTime)
}

// dueShare is how many of some things are due once a part of the time for all has passed. It is at least one.
func dueShare(count int, passed, whole time.Duration) int {
	if passed >= whole {
		return count
	}
	return int(time.Duration(count)*passed/whole) + 1
}

// movable returns the generations that another gateway would take on.
func (g *Gateway) movable(now clock.Time) []*owner.Generation {
	if !g.othersTakeResumes(now) {
		return nil
	}
	return slices.DeleteFunc(g.owner.Generations(), func(generation *owner.Generation) bool {
		k, ok := generation.Sink().(*sink)
		// A client with no cursor would come back as a new request, and might be refused.
		// One that has just resumed may be in the middle of a rebuild, and has waited enough.
		return !ok || !k.mayHandOff || !generation.Findable() || (!k.hasCursor || k.resumed) && generation.Fresh()
	})
}

// othersTakeResumes is false in an outage too. The others would refuse them, while here the generations can wait it out.
func (g *Gateway) othersTakeResumes(now clock.Time) bool {
	return g.hasSuccessor() && !g.mayStrandResumes() && !errors.Is(g.owner.Admits(now), ErrNoLiveStage)
}

// handOffRelayed leaves the moment to each generation's owner, which knows when a resume would find the state.
func (g *Gateway) handOffRelayed(now clock.Time) {
	if g.owner.Relay.Live() == 0 || !g.othersTakeResumes(now) {
		return
	}
	for _, k := range g.sinks() {
		if k.relayed != nil && k.mayHandOff {
			k.relayed.HandOff()
			g.awaitReturns(now)
		}
	}
}

// hasSuccessor reports whether the directory lists another gateway that would take a resume.
func (g *Gateway) hasSuccessor() bool {
	for name, other := range g.openGateways {
		if name != g.owner.Name() && other.compatible {
			return true
		}
	}
	return false
}

// successorsAreNew reports whether a load balancer may have yet to find the gateway that is to take this one's
// requests. That may be of another version. But an older one that differs may serve another model, so it proves nothing.
func (g *Gateway) successorsAreNew(now clock.Time) (anyNew bool) {
	for name, other := range g.openGateways {
		switch {
		case name == g.owner.Name():
		case now < other.knownAt:
			anyNew = true
		case other.compatible:
			return false
		}
	}
	return anyNew
}

// noteGateways keeps openGateways up to date.
func (g *Gateway) noteGateways(changes []directory.Change, now clock.Time) {
	for _, change := range changes {
		other, listed := g.openGateways[change.Name]
		if !listed && g.viewed {
			other.knownAt = now + g.config.BalancerDelay
		}
		delete(g.openGateways, change.Name)
		info, ok := roster.Decode(change.Record)
		if !change.Gone && ok && info.Role == roster.Gateway && !info.Draining {
			other.compatible = info.Model == g.fingerprint && info.Protocol == wire.Protocol
			g.openGateways[change.Name] = other
		}
	}
	g.viewed = true
}

// handedOffError is ErrHandedOff, and also ErrCutOff, so that callers need test for only one.
type handedOffError struct{}

func (handedOffError) Error() string   { return ErrHandedOff.Error() }
func (handedOffError) Unwrap() []error { return []error{ErrHandedOff, ErrCutOff} }
