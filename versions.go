package baton

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync/atomic"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport"
)

// This file follows the other versions of the gateway's model, which run beside it during an upgrade.

// version is what processes must have in common to share state.
type version struct {
	model    string
	protocol int
}

// otherVersions has their processes, by name.
type otherVersions struct {
	gateways, stages map[string]foreigner
	anyGateway       atomic.Bool // so that a crowd of resumes need not wait for the lock twice
}

type foreigner struct {
	version
	instance uint32 // as cursors have it
	url      string
	draining bool
}

// OtherGateway is a gateway of another version of the same model.
type OtherGateway struct {
	// URL is its [GatewayConfig.URL].
	URL          string
	ModelVersion string
}

func (g *Gateway) noteVersions(changes []directory.Change) {
	for _, change := range changes {
		delete(g.others.gateways, change.Name)
		delete(g.others.stages, change.Name)
		info, ok := roster.Decode(change.Record)
		other := foreigner{version{info.Model, info.Protocol}, uint32(change.Instance), info.URL, info.Draining}
		switch {
		case change.Gone || !ok || info.ModelName != g.spec.Name || other.version == version{g.fingerprint, link.Protocol}:
		case info.Role == roster.Gateway:
			g.others.gateways[change.Name] = other
		default:
			g.others.stages[change.Name] = other
		}
	}
	g.others.anyGateway.Store(len(g.others.gateways) > 0)
}

// mayPassTo reports whether a resume, with its API key and prompt, would be as private on its way to a URL as on the links.
func (g *Gateway) mayPassTo(address string) bool {
	if links, ok := g.process.config.Transport.(transport.Cleartext); ok && links.Cleartext() {
		return true
	}
	to, err := url.Parse(address)
	return err == nil && (to.Scheme != "http" || to.Hostname() == "localhost" || net.ParseIP(to.Hostname()).IsLoopback())
}

// mayStrandResumes reports whether a load balancer may give a resume to a gateway that can neither take it nor pass it on.
func (g *Gateway) mayStrandResumes() bool {
	for _, other := range g.others.gateways {
		if !other.draining && (other.protocol < link.Protocol || !g.mayPassTo(g.config.URL)) {
			return true
		}
	}
	return false
}

// GatewaysFor returns where a client's cursor may belong, best first, if another version of the model issued it.
// Here its resume would be refused, or would run steps again. A server should pass it on, since a client
// behind a load balancer cannot choose its gateway. Plain HTTP to another machine is left out, unless the
// links are [transport.Cleartext] too.
func (g *Gateway) GatewaysFor(cursor, client string) (gateways []OtherGateway) {
	raw, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || !isWellFormed(raw) || !g.others.anyGateway.Load() {
		return nil
	}
	holders := whereaboutsIn(raw).Holders
	var others []foreigner
	var holding version
	g.process.node.InspectBatched(func(clock.Time) {
		for _, other := range g.others.gateways {
			others = append(others, other)
		}
		for _, stage := range g.others.stages {
			if slices.Contains(holders, stage.instance) {
				holding = stage.version
			}
		}
	})
	mayHaveIssued := func(v version) bool {
		switch {
		case holding != version{}:
			return v == holding
		case [4]byte(raw[13:]) != g.modelInCursors():
			return v.model != g.fingerprint
		}
		return v.protocol < link.Protocol && hasOlderPass(hmac.New(sha256.New, g.config.CursorSecret), raw, client)
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, draining := range []bool{false, true} {
		for _, other := range others {
			if other.draining == draining && other.url != "" && g.mayPassTo(other.url) && mayHaveIssued(other.version) {
				gateways = append(gateways, OtherGateway{other.url, other.model})
			}
		}
	}
	return gateways
}
