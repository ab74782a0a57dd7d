package holder

import (
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/wire"
)

// introductions has the latest stages that gateways have told the holder of. See [wire.Introductions].
type introductions struct {
	stages []wire.Introduction
	total  int // that it has ever had
}

func (i *introductions) add(m *wire.Introductions) {
	for _, stage := range m.Stages {
		if !slices.ContainsFunc(i.stages, func(known wire.Introduction) bool { return known.Peer == stage.Peer }) {
			i.stages = append(i.stages[max(len(i.stages)+1-wire.MaxIntroductions, 0):], stage)
			i.total++
		}
	}
}

// introduce tells an owner once of each stage that may have joined after the latest epoch in its view.
func (h *Holder) introduce(o *owner, viewed directory.Epoch) {
	i := &h.introductions
	var news wire.Introductions
	for _, stage := range i.stages[max(len(i.stages)-(i.total-o.introduced), 0):] {
		if wire.MayFollow(stage.Epoch, viewed) {
			news.Stages = append(news.Stages, stage)
		}
	}
	if o.introduced = i.total; len(news.Stages) > 0 {
		h.coder.Send(o.link, &news)
	}
}
