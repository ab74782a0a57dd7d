package baton

import (
	"errors"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/internal/runtime/clock"
)

// returnTime is how long a gateway stays after a hand-off, for clients that can reach no other.
const returnTime = 250 * time.Millisecond

// departure is how far a gateway's drain has come.
type departure struct {
	draining bool
	// stayUntil is the earliest that the gateway may leave, and left says that it has decided to.
	stayUntil clock.Time
	left      bool
	// openGateways are the gateways of the same model that are not draining, by name.
	openGateways map[string]struct{}
}

// Drain makes the gateway refuse new requests, and stop once it has no generation left.
// Resumable generations end with ErrHandedOff if there is another gateway. The rest finish here,
// and so does any that comes straight back, since its client has found nowhere better.
func (g *Gateway) Drain() {
	g.process.drain(func(clock.Time) { g.draining = true }, func(now clock.Time) bool {
		g.handOff(now)
		g.left = g.owner.Live() == 0 && now >= g.stayUntil
		return g.left
	})
}

// handOff ends the generations whose clients can go on at another gateway.
func (g *Gateway) handOff(now clock.Time) {
	// In an outage the others would refuse the resumes, while here the generations can wait it out.
	if !g.hasSuccessor() || errors.Is(g.owner.Admits(now), ErrNoLiveStage) {
		return
	}
	for _, generation := range g.owner.Generations() {
		// Before its first token a client has no cursor, and would come back as a new request.
		if k, ok := generation.Sink().(*sink); ok && k.mayHandOff && k.seen+len(k.tokens) > 0 {
			g.owner.Cancel(generation, ErrHandedOff, now)
			g.stayUntil = now + returnTime
		}
	}
}

// hasSuccessor reports whether the directory lists another gateway that would take a resume.
func (g *Gateway) hasSuccessor() bool {
	for name := range g.openGateways {
		if name != g.owner.Name() {
			return true
		}
	}
	return false
}

// noteGateways keeps openGateways up to date.
func (g *Gateway) noteGateways(changes []directory.Change) {
	for _, change := range changes {
		delete(g.openGateways, change.Name)
		info, ok := roster.Decode(change.Record)
		compatible := ok && info.Model == g.fingerprint && info.Protocol == link.Protocol
		if !change.Gone && compatible && info.Role == roster.Gateway && !info.Draining {
			g.openGateways[change.Name] = struct{}{}
		}
	}
}

// handedOffError is ErrHandedOff, and also ErrCutOff, so that callers need test for only one.
type handedOffError struct{}

func (handedOffError) Error() string   { return ErrHandedOff.Error() }
func (handedOffError) Unwrap() []error { return []error{ErrHandedOff, ErrCutOff} }
