package baton

import (
	"context"
	"reflect"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/opinion"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	opinionInterval = 500 * time.Millisecond
	publishTimeout  = 2 * time.Second
)

// publishOpinions keeps the stages that the gateway cannot use in its directory record, until it
// stops. `baton status` reads them there, so it needs to reach no node.
func (g *Gateway) publishOpinions() {
	running := g.process.node.Context()
	var settler opinion.Settler
	var published *roster.Opinions
	var own, publishedOwn roster.Info
	for ticks := time.Tick(opinionInterval); ; {
		select {
		case <-running.Done():
			return
		case <-ticks:
		}
		views := g.ownerViews()
		opinions, settled := settler.Look(views)
		g.verdicts.Store(settler.Verdicts(views))
		packed := roster.PackOpinions(opinions, g.spec.Stages)
		g.process.node.Inspect(func(clock.Time) { own.Cell, own.Deal = g.owner.Cell(), g.owner.Deal() })
		if !settled || own == publishedOwn && reflect.DeepEqual(packed, published) {
			continue
		}
		published, publishedOwn = packed, own
		if err := g.publish(running, func(info *roster.Info) { info.Opinions, info.Cell, info.Deal = packed, own.Cell, own.Deal }); err != nil {
			published = nil // the write may or may not have happened
		}
	}
}

// publish changes the gateway's record in the directory.
func (g *Gateway) publish(ctx context.Context, change func(*roster.Info)) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	return g.process.node.Amend(ctx, func(meta []byte) []byte {
		info, _ := roster.Decode(directory.Record{Meta: meta})
		change(&info)
		return info.Encode()
	})
}
