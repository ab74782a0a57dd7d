package baton_test

import (
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/model/modeltest"
)

func TestDraftsChangeNoTokenThroughADrain(t *testing.T) {
	t.Parallel()
	m, err := fake.New(fake.Config{Stages: 3, Work: 5, StateBytes: 2048, ActivationBytes: 64, StepDelay: 5 * time.Millisecond, Drafts: 4, Repeats: 90})
	must(t, err)
	modeltest.Run(t, m)
	c := newClusterOf(t, m, 2)
	c.runThrough(c.startGateway(baton.GatewayConfig{}), c.stages[0][1].Drain)
	drafts := c.total(func(s baton.StageStats) uint64 { return s.Drafts })
	if kept := c.total(func(s baton.StageStats) uint64 { return s.DraftsKept }); kept == 0 || kept >= drafts {
		t.Errorf("%d of %d drafts were kept, want some right and some wrong", kept, drafts)
	}
}
