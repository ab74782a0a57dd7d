package baton

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file follows the other versions of the gateway's model, which run beside it during an upgrade.

// version is what processes must have in common to share state.
type version struct {
	model    string
	protocol int
}

// clusterPassProtocol is the first whose cursors name their cluster in their pass.
const clusterPassProtocol = 4

// otherVersions has their processes.
type otherVersions struct {
	gateways, stages map[string]foreigner // by name
	// peers are the gateways of this gateway's own version.
	peers map[string]foreigner
	// left has the stages that have left in the last cursor.Window, oldest first. A cursor may name no others.
	left       []foreigner
	anyGateway atomic.Bool // so that a crowd of resumes need not wait for the lock twice
}

type foreigner struct {
	version
	instance     uint64
	address, url string
	draining     bool
	leftAt       clock.Time
}

func (g *Gateway) noteVersions(changes []directory.Change) {
	now := clock.Now()
	for _, change := range changes {
		g.others.remove(change.Name, now)
		info, ok := roster.Decode(change.Record)
		other := foreigner{
			version: version{info.Model, info.Protocol}, instance: change.Instance, address: change.Address, url: info.URL, draining: info.Draining,
		}
		switch {
		case change.Gone || !ok:
		case info.ModelName != g.spec.Name:
		case other.version == version{g.fingerprint, wire.Protocol}:
			if info.Role == roster.Gateway {
				g.others.peers[change.Name] = other
			}
		case info.Role == roster.Gateway:
			g.others.gateways[change.Name] = other
		default:
			g.others.stages[change.Name] = other
		}
	}
	g.others.anyGateway.Store(len(g.others.gateways) > 0)
}

func (o *otherVersions) remove(name string, now clock.Time) {
	for len(o.left) > 0 && now-o.left[0].leftAt > cursor.Window {
		o.left = o.left[1:]
	}
	if stage, listed := o.stages[name]; listed {
		stage.leftAt = now
		o.left = append(o.left, stage)
	}
	delete(o.gateways, name)
	delete(o.stages, name)
	delete(o.peers, name)
}

// versionOf returns that of a cursor's holders, or zero if none is known.
func (o *otherVersions) versionOf(holders []uint32) version {
	for _, stages := range []iter.Seq[foreigner]{maps.Values(o.stages), slices.Values(o.left)} {
		for stage := range stages {
			if slices.Contains(holders, uint32(stage.instance)) {
				return stage.version
			}
		}
	}
	return version{}
}

var errHeldByOtherVersion = fmt.Errorf("%w for this resume: another version has its results, and none of its gateways has taken it", ErrNoLiveStage)

// holdsResults reports whether a stage of another version may still have steps that a resume here would run again.
func (o *otherVersions) holdsResults(brought cursor.Receipt) bool {
	if brought.Expired {
		return false
	}
	for _, stage := range o.stages {
		if slices.Contains(brought.Where.Holders, uint32(stage.instance)) {
			return true
		}
	}
	return false
}

// mayStrandResumes reports whether a load balancer may give a resume to a gateway that can neither take it nor pass it on.
func (g *Gateway) mayStrandResumes() bool {
	for _, other := range g.others.gateways {
		reachable := g.process.Node.AcceptsTunnels() || g.isDirect(g.config.URL, other)
		if !other.draining && (other.protocol < tunnelProtocol || !reachable) {
			return true
		}
	}
	return false
}

// GatewaysFor returns where a client's cursor may belong, best first, if another version of the model issued it.
// Here its resume would be refused, or would run steps again. A server should pass it on, since a client
// behind a load balancer cannot choose its gateway. One that cannot be reached as privately as the links is left out.
func (g *Gateway) GatewaysFor(cursor, client string) (gateways []OtherGateway) {
	if !g.others.anyGateway.Load() {
		return nil
	}
	origin, ok := g.cursors.OriginOf(cursor, client)
	if !ok {
		return nil
	}
	var others []foreigner
	var holding version
	g.process.Node.InspectBatched(func(clock.Time) {
		others, holding = slices.Collect(maps.Values(g.others.gateways)), g.others.versionOf(origin.Holders)
	})
	mayHaveIssued := func(v version) bool {
		switch {
		case holding != version{}:
			return v == holding
		case origin.OtherModel:
			return v.model != g.fingerprint
		}
		return v.protocol < clusterPassProtocol && origin.OlderPass
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, draining := range []bool{false, true} {
		for _, other := range others {
			if way, ok := g.wayTo(other); ok && other.draining == draining && mayHaveIssued(other.version) {
				gateways = append(gateways, way)
			}
		}
	}
	return gateways
}

// Peers returns the other gateways of this version, in random order. One that cannot be reached as privately as the links is left out.
func (g *Gateway) Peers() (gateways []OtherGateway) {
	var peers map[string]foreigner
	g.process.Node.InspectBatched(func(clock.Time) {
		peers = maps.Clone(g.others.peers)
		delete(peers, g.owner.Name())
	})
	for _, peer := range peers {
		if way, ok := g.wayTo(peer); ok {
			gateways = append(gateways, way)
		}
	}
	rand.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
	return gateways
}
