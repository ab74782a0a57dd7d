package baton

import (
	"context"
	"errors"
	"fmt"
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
	running := g.process.Node.Context()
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
		g.process.Node.Inspect(func(clock.Time) { own.Cell, own.Deal = g.owner.Cell(), g.owner.Deal() })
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
	return g.process.Node.Amend(ctx, func(meta []byte) []byte {
		info, _ := roster.Decode(directory.Record{Meta: meta})
		change(&info)
		return info.Encode()
	})
}

// usableStages is for a census. The directory shows a stage as serving until the gateway has judged it.
func (g *Gateway) usableStages() (usable map[string]bool, untried int) {
	usable, verdicts := map[string]bool{}, g.verdicts.Load()
	for _, view := range g.ownerViews() {
		key := opinion.Key(view.Name, view.Epoch)
		objection, tried := verdicts.Objection(key)
		usable[key] = tried && objection == ""
		if !tried && view.State != "draining" {
			untried++
		}
	}
	return usable, untried
}

// objectionTo returns why the gateway would give a stage no work, or nothing. An error means that it has no say.
func (g *Gateway) objectionTo(stage string) ([]byte, error) {
	var draining, upgrading bool
	g.process.Node.InspectBatched(func(clock.Time) { draining, upgrading = g.closing(), len(g.others.stages) > 0 })
	if draining {
		return nil, ErrDraining
	}
	verdicts := g.verdicts.Load()
	objection, tried := verdicts.Objection(stage)
	if !tried {
		return nil, errors.New("it is still trying the stage")
	}
	// Otherwise one stage's rollout could end the old version before the new one can serve.
	if missing, lacks := verdicts.MissingStage(g.spec.Stages); objection == "" && lacks && upgrading {
		objection = fmt.Sprintf("another version of the model runs, and this one has no usable stage %d", missing)
	}
	return []byte(objection), nil
}
