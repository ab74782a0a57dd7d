package baton

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/wallclocks"
)

// This file spreads what the gateways' wall clocks show. Package wallclocks says why.

const (
	// clockTradeEvery is the pause between a gateway's trades, and the limit on each.
	clockTradeEvery = 2 * time.Second
	// clockKeepers is how many stages take part, so that a clock is still known when every gateway has gone.
	clockKeepers = 3
	// firstClockTrades is how many partners a new gateway asks at once, since resumes may be waiting for it.
	firstClockTrades = 5
	// skewWorthWarning is enough to make logs and traces misleading.
	skewWorthWarning = time.Minute
)

// keepTradingClocks trades with one partner at a time, until the gateway stops. If the partners know other clocks
// and not this gateway's, the rest are told at once, since its streams may move at any moment.
func (g *Gateway) keepTradingClocks() {
	for most := firstClockTrades; ; most = 1 {
		g.cursors.Clocks.Note(time.Now(), clock.Now())
		partners := g.clockPartners()
		some := min(most, len(partners))
		if odd := g.tradeClocks(partners[:some]); odd {
			g.tradeClocks(partners[some:])
		}
		select {
		case <-g.process.Node.Context().Done():
			return
		case <-time.After(clockTradeEvery):
		}
	}
}

// clockPartners returns the other gateways and the first few stages by name, in random order.
func (g *Gateway) clockPartners() []directory.Record {
	var partners, stages []directory.Record
	own := g.Name()
	for _, record := range g.process.Node.Watched() {
		switch {
		case record.Name == own:
		case strings.HasPrefix(record.Name, roster.GatewayPrefix):
			partners = append(partners, record)
		case strings.HasPrefix(record.Name, g.spec.Name+"/"):
			stages = append(stages, record)
		}
	}
	slices.SortFunc(stages, func(a, b directory.Record) int { return strings.Compare(a.Name, b.Name) })
	partners = append(partners, stages[:min(len(stages), clockKeepers)]...)
	rand.Shuffle(len(partners), func(i, j int) { partners[i], partners[j] = partners[j], partners[i] })
	return partners
}

// tradeClocks reports whether some partner knew other clocks, and not this gateway's.
func (g *Gateway) tradeClocks(partners []directory.Record) bool {
	ctx, cancel := context.WithTimeout(g.process.Node.Context(), clockTradeEvery)
	defer cancel()
	var odd atomic.Bool
	var trades sync.WaitGroup
	known := g.cursors.Clocks
	for _, partner := range partners {
		trades.Go(func() {
			theirs, err := node.Ask(ctx, g.process.Config.Transport, partner, wallclocks.Topic, string(known.Encode(clock.Now())))
			if err != nil || ctx.Err() != nil { // the next trade is with another
				return
			}
			news, _ := known.Merge(theirs, clock.Now()) // likewise
			g.warnOfClocks(news)
			if wallclocks.HasOnlyOthers(theirs, time.Now()) {
				odd.Store(true)
			}
		})
	}
	trades.Wait()
	return odd.Load()
}

func (g *Gateway) answerClocks(theirs string) ([]byte, error) {
	ours, news, err := g.cursors.Clocks.Answer(theirs, clock.Now())
	g.warnOfClocks(news)
	return ours, err
}

func (g *Gateway) warnOfClocks(news []time.Time) {
	for _, shows := range news {
		if ahead := time.Until(shows); ahead.Abs() >= skewWorthWarning {
			g.process.Config.Logger.Warn("another gateway's wall clock differs from this one's, so their logs and usage records show other times",
				"ahead_by", ahead.Round(time.Second))
		}
	}
}
