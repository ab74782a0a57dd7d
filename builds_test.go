package baton_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/roster"
)

// disguise is the directory of one stage that others take for another build, as it does them.
type disguise struct {
	directory.Directory
	program *atomic.Value
}

func asAnotherBuild(d directory.Directory) disguise { return disguise{d, new(atomic.Value)} }

func (d disguise) swap(record directory.Record) directory.Record {
	info, ok := roster.Decode(record)
	if !ok {
		return record
	}
	if info.Program == "another" {
		info.Program, _ = d.program.Load().(string)
	} else {
		d.program.Store(info.Program)
		info.Program = "another"
	}
	record.Meta = info.Encode()
	return record
}

func (d disguise) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	return d.Directory.Claim(ctx, d.swap(record))
}

func (d disguise) Watch(ctx context.Context, prefix string, apply func([]directory.Change)) {
	d.Directory.Watch(ctx, prefix, func(changes []directory.Change) {
		changes = slices.Clone(changes)
		for i := range changes {
			changes[i].Record = d.swap(changes[i].Record)
		}
		apply(changes)
	})
}

func TestAStageThatWakesBesideOtherWeightsStops(t *testing.T) {
	t.Parallel()
	others, paused, client := withPausable(t)
	others.model, paused.model = withWeights(2), withWeights(1)
	others.node.Directory = asAnotherBuild(others.node.Directory)
	old := paused.startStage(baton.StageConfig{})
	var newer *baton.Stage
	client.pause(func() { newer = others.startStage(baton.StageConfig{Replica: 1}) })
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

// wipeable is one process's client of a directory that is replaced by an empty one.
type wipeable struct {
	pausable
	present atomic.Pointer[memory.Directory]
}

type presentDirectory struct {
	directory.Directory
	of *wipeable
}

func (d presentDirectory) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	return d.of.present.Load().Claim(ctx, record)
}

func (d presentDirectory) Watch(ctx context.Context, prefix string, apply func([]directory.Change)) {
	d.of.present.Load().Watch(ctx, prefix, apply)
}

// A supervisor keeps starting a build that the cluster refuses, and it is the first to claim after a wipe.
func TestARefusedBuildGainsNothingFromAWipe(t *testing.T) {
	t.Parallel()
	cluster, refused, client := newClusterOf(t, withWeights(1), 0), newClusterOf(t, withWeights(2), 0), &wipeable{}
	client.Directory, cluster.node.Directory = presentDirectory{of: client}, client
	client.present.Store(memory.New(500 * time.Millisecond))
	old := cluster.startStage(baton.StageConfig{})
	var newer *baton.Stage
	client.pause(func() {
		client.present.Store(memory.New(0))
		refused.node.Directory = asAnotherBuild(client.present.Load())
		newer = refused.startStage(baton.StageConfig{Replica: 1})
	})
	eventually(t, 20*time.Second, "one has stopped", func() bool { return old.Alive() != nil || newer.Alive() != nil })
	must(t, old.Alive())
	if err := newer.Wait(); err == nil || !strings.Contains(err.Error(), "other weights") {
		t.Errorf("the refused build stopped with %v", err)
	}
}

func TestAStageThatWakesAfterAWipeBesideOtherWeightsStops(t *testing.T) {
	t.Parallel()
	cluster, successor, client := newClusterOf(t, withWeights(1), 0), newClusterOf(t, withWeights(2), 0), &wipeable{}
	client.Directory, cluster.node.Directory = presentDirectory{of: client}, client
	client.present.Store(memory.New(500 * time.Millisecond))
	old := cluster.startStage(baton.StageConfig{})
	var newer *baton.Stage
	client.pause(func() {
		client.present.Store(memory.New(0))
		successor.node.Directory = asAnotherBuild(client.present.Load())
		newer = successor.startStage(baton.StageConfig{Replica: 1})
		time.Sleep(6 * time.Second)
	})
	eventually(t, 20*time.Second, "the old stage has stopped", func() bool { return old.Alive() != nil })
	must(t, newer.Alive())
}

// ofAnotherBuild shows a gateway every stage as one of another build.
type ofAnotherBuild struct{ directory.Directory }

func (d ofAnotherBuild) Watch(ctx context.Context, prefix string, apply func([]directory.Change)) {
	d.Directory.Watch(ctx, prefix, func(changes []directory.Change) {
		changes = slices.Clone(changes)
		for i := range changes {
			if info, ok := roster.Decode(changes[i].Record); ok && info.Role == roster.Stage {
				info.Program = "another"
				changes[i].Meta = info.Encode()
			}
		}
		apply(changes)
	})
}

func TestACursorNamesTheBuildOfAModelWithNoSettings(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, withWeights(1), 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	resume := baton.Request{Prompt: []baton.Token{1}, MaxTokens: 10, Resumable: true}
	stream, err := gateway.Generate(t.Context(), resume)
	must(t, err)
	for token, err := range stream.Tokens() {
		must(t, err)
		resume.Seen = append(resume.Seen, token)
	}
	resume.Seen, resume.Cursor = resume.Seen[:5], string(stream.AppendCursor(nil, 5))
	c.node.Directory = ofAnotherBuild{c.node.Directory}
	other := c.startGateway(baton.GatewayConfig{})
	if _, err := other.Generate(t.Context(), resume); !errors.Is(err, baton.ErrOtherModel) {
		t.Errorf("another build gives %v", err)
	}
	_, err = gateway.Generate(t.Context(), resume)
	must(t, err)

	older := resume
	older.Cursor = baton.CursorWithNoBuild(stream, 5)
	if _, err := other.Generate(t.Context(), older); !errors.Is(err, baton.ErrOtherModel) {
		t.Errorf("a cursor that names no build gives %v", err)
	}

	resume.Ended = true // so that it gets no route
	stream, err = gateway.Generate(t.Context(), resume)
	must(t, err)
	resume.Ended, resume.Cursor = false, string(stream.AppendCursor(nil, 5))
	if _, err := other.Generate(t.Context(), resume); !errors.Is(err, baton.ErrOtherModel) {
		t.Errorf("with a cursor from before the route, another build gives %v", err)
	}
	_, err = gateway.Generate(t.Context(), resume)
	must(t, err)
}
