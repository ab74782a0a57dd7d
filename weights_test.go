package baton_test

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/protocol/roster"
)

func TestAStageThatWakesBesideOtherWeightsStops(t *testing.T) {
	t.Parallel()
	others, paused, client := withPausable(t)
	others.model, paused.model = withWeights(2), withWeights(1)
	old := paused.startStage(baton.StageConfig{WarmUp: true})
	var newer *baton.Stage
	client.pause(func() { newer = others.startStage(baton.StageConfig{Replica: 1, WarmUp: true}) })
	eventually(t, 10*time.Second, "the old stage has stopped", func() bool { return old.Alive() != nil })
	if err := old.Wait(); err == nil || !strings.Contains(err.Error(), "other weights") {
		t.Errorf("the old stage stopped with %v", err)
	}
	must(t, newer.Alive())
}

func TestAStageIsRefusedBesideAnotherBuildOfAnotherStage(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, withWeights(1), 0)
	record, err := c.node.Directory.Lookup(t.Context(), c.startStage(baton.StageConfig{}).Name())
	must(t, err)
	info, _ := roster.Decode(record)
	info.Program, info.Replica = "another", 1
	record.Name, record.Meta = roster.StageName("scripted", 1, 0), info.Encode()
	lease, err := c.node.Directory.Claim(t.Context(), record)
	must(t, err)
	defer lease.Abandon()
	_, err = baton.StartStage(t.Context(), baton.StageConfig{Node: c.node, Model: c.model, Stage: 1})
	if err == nil || !strings.Contains(err.Error(), "another build") {
		t.Errorf("StartStage gives %v", err)
	}
}
