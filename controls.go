package baton

import (
	"context"
	"encoding/json"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// followControls has the gateway obey cordons and shares, and returns once it knows them.
func (g *Gateway) followControls(ctx context.Context) error {
	store, ok := g.process.Config.Directory.(directory.ControlStore)
	if !ok {
		return nil
	}
	n := g.process.Node
	known, setKnown := context.WithCancel(n.Context())
	defer setKnown()
	serial := int64(-1) // the first answer replaces any that were saved
	cordoned, announced := false, true
	go control.Follow(n.Context(), store, g.process.Config.Logger, func(controls control.Controls) {
		defer setKnown()
		if controls.Serial != serial {
			serial = controls.Serial
			n.Do(func(now clock.Time) { g.obey(controls, now) })
		}
		if cordoned != g.isAt(controls.Cordoned) || !announced { // other gateways must not hand it their streams
			cordoned = g.isAt(controls.Cordoned)
			announced = g.publish(n.Context(), func(info *roster.Info) { info.Draining = cordoned }) == nil
		}
	})
	return g.process.Await(ctx, known)
}

func (g *Gateway) isAt(places func(host, zone string) bool) bool {
	return places(g.process.Config.Host, g.process.Config.Zone)
}

// obey needs the node's lock. A gateway that is cordoned itself does all of a drain but leave.
func (g *Gateway) obey(controls control.Controls, now clock.Time) {
	g.controls = controls
	g.owner.SetCordons(controls.Cordoned, now)
	switch n, cordoned := g.process.Node, g.isAt(controls.Cordoned); {
	case g.process.Draining.Load() || cordoned == g.draining:
	case cordoned:
		g.beginDrain(now)
		go n.Until(n.Context(), g.handOffForCordon)
	default:
		g.draining, g.handedAt, g.handOffEnd = false, 0, 0
		g.owner.Relay.SetDraining(false)
	}
}

// handOffForCordon reports whether it has no more to do.
func (g *Gateway) handOffForCordon(now clock.Time) bool {
	if !g.draining || g.process.Draining.Load() {
		return true
	}
	g.handOff(now)
	return g.streams() == 0 && g.handOffEnd == 0
}

func (g *Gateway) workAt(question string) ([]byte, error) {
	var place control.Place
	if err := json.Unmarshal([]byte(question), &place); err != nil {
		return nil, err
	}
	var work control.Work
	g.process.Node.Inspect(func(clock.Time) {
		work.Streams, work.Copies = g.owner.WorkAt(place.Has)
		if g.isAt(place.Has) {
			work.Streams = g.streams() + int(g.arriving.Load())
		}
		if !g.controls.Cordoned(place.Host, place.Zone) {
			work.Open = 1
		}
	})
	return json.Marshal(work)
}

// Share is what `baton share` has set for a gateway's model version.
type Share struct {
	// Serial rises with each change, so the highest among the version's gateways is the newest. It is 0 before the first.
	Serial int64
	// Percent is the version's part of its model's conversations, if Set.
	Percent float64
	Set     bool
}

// share needs the node's lock.
func (g *Gateway) share() Share {
	percent, set := g.controls.Shares[g.fingerprint]
	return Share{g.controls.Serial, percent, set}
}
