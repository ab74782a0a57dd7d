package baton

import (
	"bytes"
	"fmt"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file carries the deal of cells between a gateway and the directory. See package cells.

// dealKeeper is one gateway's part in that.
type dealKeeper struct {
	*Gateway
	store   directory.DealStore
	version string
	// stored is what the directory last returned, and deal is that decoded.
	stored []byte
	deal   cells.Deal
}

// keepDeal runs until the gateway stops.
func (g *Gateway) keepDeal() {
	n := g.process.Node
	store, shared := g.process.Config.Directory.(directory.DealStore)
	if !shared {
		store = memory.New(0)
	}
	k := &dealKeeper{Gateway: g, store: store, version: fmt.Sprintf("%s-%d", g.fingerprint, g.process.Info.Protocol)}
	for ticks := time.Tick(steer.DealEvery); ; {
		if k.review() != nil { // the directory's client logs why
			n.Do(g.owner.DealAlone)
		}
		select {
		case <-ticks:
		case <-n.Context().Done():
			return
		}
	}
}

// review reads the stored deal, and replaces it if it is out of date. If another gateway is first, its deal counts.
func (k *dealKeeper) review() error {
	ctx := k.process.Node.Context()
	stored, err := k.store.Deal(ctx, k.version, k.stored)
	if err != nil {
		return err
	}
	next := k.take(stored)
	if next == nil {
		return nil
	}
	if stored, err = k.store.SwapDeal(ctx, k.version, stored, next().Encode()); err == nil {
		k.take(stored) // a further one can wait for the next round
	}
	return err
}

func (k *dealKeeper) take(stored []byte) (next func() cells.Deal) {
	if !bytes.Equal(stored, k.stored) {
		deal, err := cells.Decode(stored)
		if k.stored, k.deal = stored, deal; err != nil {
			k.process.Config.Logger.Warn("the directory's deal of cells will be replaced", "error", err)
		}
	}
	k.process.Node.Do(func(now clock.Time) { next = k.owner.ReviewDeal(k.deal, now) })
	return next
}

// recallDeal takes a saved deal, unless the gateway has one as new. With none that is readable, it divides the fleet alone.
func (g *Gateway) recallDeal(saved []byte) {
	deal, _ := cells.Decode(saved)
	g.process.Node.Do(func(now clock.Time) {
		if deal.Serial > g.owner.Dealt().Serial {
			g.owner.SetDeal(deal, now)
		}
	})
}
