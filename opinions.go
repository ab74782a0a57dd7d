package baton

import (
	"context"
	"errors"
	"fmt"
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

// publishOpinions keeps the stages that the gateway cannot use, and its needs, in its note in the directory, and its scope
// in its record, until it stops. `baton status` reads them there, so it needs to reach no node.
func (g *Gateway) publishOpinions() {
	n := g.process.Node
	var settler opinion.Settler
	var noted note
	var needs []roster.Need
	var own, published roster.Scope
	var serial uint64
	for ticks := time.Tick(opinionInterval); ; {
		select {
		case <-n.Context().Done():
			return
		case <-ticks:
		}
		if n.Inspect(func(clock.Time) { own, serial = g.owner.Scope(), g.owner.Dealt().Serial }); own != published {
			published = own
			if g.publish(n.Context(), func(info *roster.Info) { info.Scope, info.Serial = own, serial }) != nil {
				published.Cell = -1 // the write may or may not have happened
			}
		}
		views := g.ownerViews()
		opinions, settled := settler.Look(views)
		if g.verdicts.Store(settler.Verdicts(views)); !settled {
			continue
		}
		if present := g.notedNeeds(); !roster.AboutEqual(present, needs) {
			needs = present
		}
		if present := (note{n.Epoch(), string(roster.EncodeNote(roster.PackOpinions(opinions, g.spec.Stages), needs))}); present != noted {
			if noted = present; g.publishNote(present.text) != nil {
				noted = note{}
			}
		}
	}
}

func (g *Gateway) notedNeeds() (needs []roster.Need) {
	for _, need := range g.Needs() {
		needs = append(needs, roster.Need{Needed: float32(need.Needed), Load: float32(need.Load)})
	}
	return needs
}

// note is what the gateway has stored under one epoch.
type note struct {
	epoch directory.Epoch
	text  string
}

func (g *Gateway) publishNote(text string) error {
	ctx, cancel := context.WithTimeout(g.process.Node.Context(), publishTimeout)
	defer cancel()
	return g.process.Node.SetNote(ctx, []byte(text))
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
	if verdicts.IsForeign(stage) { // a move would wait for it to use the successor too, which it never lists
		return nil, errors.New("the stage is of another cell")
	}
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
