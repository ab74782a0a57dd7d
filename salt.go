package baton

import (
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

// This file keeps the salt of tickets' ids across a wipe of the directory, so that two tries still share a bill.
// Gateways that ran before the wipe put it into their records, where later ones find it.

const shareSaltEvery = 2 * time.Second

func (g *Gateway) learnSalt(gateways []directory.Record) {
	for _, record := range gateways {
		info, _ := roster.Decode(record)
		g.cursors.OfferSalt(info.Salt)
	}
}

// keepSharingSalt runs until the gateway stops. It writes nothing to a directory that has never been wiped.
func (g *Gateway) keepSharingSalt() {
	n := g.process.Node
	var published uint64
	for ticks := time.Tick(shareSaltEvery); ; {
		if salt := g.cursors.Salt(); salt != n.Incarnation() && salt != published {
			if g.publish(n.Context(), func(info *roster.Info) { info.Salt = salt }) == nil {
				published = salt
			}
		}
		select {
		case <-n.Context().Done():
			return
		case <-ticks:
		}
		if others := g.otherGateways(); len(others) > 0 {
			g.learnSalt(others[rand.IntN(len(others)):][:1])
		}
	}
}
