package baton_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport/tcp"
)

func (c *cluster) setCordons(places ...control.Place) {
	c.t.Helper()
	store, _ := c.node.Directory.(directory.ControlStore)
	_, err := control.Update(c.t.Context(), store, control.Controls{}, func(controls *control.Controls) error {
		controls.Cordons = places
		return nil
	})
	must(c.t, err)
}

func TestACordonMovesStreamsAndRedoesNoStep(t *testing.T) {
	t.Parallel()
	m, err := fake.New(fake.Config{Stages: 2, Work: 5, StateBytes: 64, ActivationBytes: 64, StepDelay: 10 * time.Millisecond})
	must(t, err)
	c := newClusterOf(t, m, 0)
	for _, c.node.Host = range []string{"a", "b", "c"} {
		c.stages = append(c.stages, []*baton.Stage{
			c.startStage(baton.StageConfig{Stage: 0, Replica: baton.AnyFree}), c.startStage(baton.StageConfig{Stage: 1, Replica: baton.AnyFree}),
		})
	}
	// A long permit, so that a starved test machine causes no failover, which may redo a step.
	gateway := c.startGateway(baton.GatewayConfig{Permit: 2 * time.Second, Standby: baton.StandbyAlways})
	place := control.Place{Host: "a"}
	want := c.runThrough(gateway, func() {
		c.setCordons(place)
		eventually(t, 10*time.Second, "the host has no work", func() bool {
			progress, err := control.AskAll(t.Context(), c.node.Directory, tcp.New(tcp.Config{}), control.Question{Place: place})
			return err == nil && progress.Done()
		})
	})
	if got := c.total(func(s baton.StageStats) uint64 { return s.Steps }); got != want || gateway.Stats().Handovers == 0 {
		t.Errorf("%d steps ran, want %d; %d handovers", got, want, gateway.Stats().Handovers)
	}

	c.node.Host = "a"
	if err := c.startGateway(baton.GatewayConfig{}).Ready(); !errors.Is(err, baton.ErrDraining) {
		t.Errorf("a gateway that starts on the cordoned host says %v", err)
	}
	newcomer := c.startStage(baton.StageConfig{Stage: 0, Replica: baton.AnyFree})
	c.stages[1][0].Close()
	c.stages[2][0].Close()
	eventually(t, 10*time.Second, "new requests are refused", func() bool { return errors.Is(gateway.Ready(), baton.ErrNoLiveStage) })
	c.stages[0][0].Close()
	c.setCordons()
	eventually(t, 10*time.Second, "they are taken again", func() bool { return gateway.Ready() == nil })
	c.runThrough(gateway, func() {})
	if newcomer.Stats().Steps == 0 {
		t.Error("the stage that started under the cordon never got work")
	}
}

// locatedDirectory is a directory at some addresses.
type locatedDirectory struct {
	*memory.Directory
	location string
}

func (locatedDirectory) Acknowledge(context.Context, []directory.Acknowledgement) error { return nil }
func (locatedDirectory) Report(context.Context, directory.Report) error                 { return nil }
func (locatedDirectory) LeaseLength() time.Duration                                     { return directory.DefaultLease }
func (d locatedDirectory) Location() string                                             { return d.location }

func TestACordonOutlivesTheDirectoryAndEveryGateway(t *testing.T) {
	t.Parallel()
	folder, err := os.MkdirTemp("", "controls") //nolint:usetesting // a closed gateway may still be saving its view there
	must(t, err)
	defer os.RemoveAll(folder)
	c := newCluster(t, 0)
	c.node.Host, c.node.Directory = "a", locatedDirectory{memory.New(0), "old"}
	first := c.startGateway(baton.GatewayConfig{Folder: folder, URL: "http://a"})
	c.setCordons(control.Place{Host: "a"})
	eventually(t, 10*time.Second, "the cordon is saved", func() bool {
		saved, _ := filepath.Glob(filepath.Join(folder, "controls-*.json"))
		return len(saved) > 0
	})
	first.Close()
	for _, next := range []struct {
		location, url string
		want          bool
	}{{"old", "http://other", true}, {"new", "http://a", true}, {"changed", "http://a", true}, {"another cluster's", "http://stranger", false}} {
		empty := locatedDirectory{memory.New(0), next.location}
		c.node.Directory = empty
		if next.location == "changed" {
			c.setCordons(control.Place{Host: "early"})
		}
		gateway := c.startGateway(baton.GatewayConfig{Folder: folder, URL: next.url})
		if obeys := gateway.Pulse().Draining; obeys != next.want {
			t.Errorf("%+v: the gateway obeys the cordon: %t", next, obeys)
		}
		eventually(t, 10*time.Second, "the directory agrees", func() bool {
			stored, err := control.Read(t.Context(), empty)
			return err == nil && stored.Cordoned("a", "") == next.want
		})
		gateway.Close()
	}
}

// unlisting is a directory that lists no gateway, as if all were guests.
type unlisting struct{ directory.Directory }

func (d unlisting) List(ctx context.Context, prefix string) ([]directory.Entry, error) {
	entries, err := d.Directory.List(ctx, prefix)
	return slices.DeleteFunc(entries, func(e directory.Entry) bool { return strings.HasPrefix(e.Name, "gateway/") }), err
}

// cordonUnlisted tells gateways of a cordon that the directory does not have.
func (c *cluster) cordonUnlisted(host string) control.Census {
	c.t.Helper()
	place := control.Place{Host: host}
	question := control.Question{Place: place, Controls: control.Controls{Serial: 1, Cordons: []control.Place{place}}}
	census, err := control.AskAll(c.t.Context(), unlisting{c.node.Directory}, tcp.New(tcp.Config{}), question)
	must(c.t, err)
	return census
}

func TestACordonFindsAnUnlistedGatewayAndWaitsForItsReplies(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.node.Directory = locatedDirectory{memory.New(0), "here"}
	c.startStage(baton.StageConfig{Replica: baton.AnyFree})
	c.node.Host = "leaves"
	gateway := c.startGateway(baton.GatewayConfig{})
	sent := gateway.BeginReply()
	eventually(t, 10*time.Second, "the gateway and its reply are found", func() bool {
		census := c.cordonUnlisted("leaves")
		return len(census.There) == 1 && census.Streams == 1
	})
	sent()
	eventually(t, 10*time.Second, "the host has no work", func() bool { return c.cordonUnlisted("leaves").Done() })
	if !gateway.Pulse().Draining {
		t.Error("the gateway still takes requests")
	}
}

func TestACordonWaitsUntilABalancerKnowsAnotherGateway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.node.Host = "a"
	gateway := c.startGateway(baton.GatewayConfig{BalancerDelay: time.Hour})
	c.node.Host = "b"
	other := c.startGateway(baton.GatewayConfig{})
	eventually(t, 10*time.Second, "it sees the other", func() bool { return len(gateway.View()) == 2 })
	c.setCordons(control.Place{Host: "a"})
	eventually(t, 10*time.Second, "it hears of the cordon", func() bool { return gateway.Pulse().Share.Serial > 0 })
	census, err := control.AskAll(t.Context(), c.node.Directory, tcp.New(tcp.Config{}), control.Question{Place: control.Place{Host: "a"}})
	if must(t, err); gateway.Pulse().Draining || census.Done() {
		t.Errorf("the gateway refuses requests: %t; the cordon is done: %t", gateway.Pulse().Draining, census.Done())
	}
	other.Drain()
	eventually(t, 10*time.Second, "with nobody to wait for, it obeys", func() bool { return gateway.Pulse().Draining })
}

func TestAMoveToACordonedHostWaits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	c.setCordons(control.Place{Host: "out"})
	c.node.Host = "out"
	moved := make(chan *baton.Stage, 1)
	go func() { moved <- c.startStage(baton.StageConfig{Replace: true}) }()
	eventually(t, 10*time.Second, "the newcomer is listed", func() bool { return len(moved) > 0 || len(gateway.Holders()) == 4 })
	time.Sleep(time.Second)
	if len(moved) > 0 {
		t.Fatal("the last usable replica was replaced")
	}
	c.setCordons()
	eventually(t, 30*time.Second, "the move ends", func() bool { return len(moved) > 0 })
}

func TestAWaitingMoveGivesWayToALaterOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	c.setCordons(control.Place{Host: "out"})
	move := func(host string) chan error {
		config, ended := baton.StageConfig{Node: c.node, Model: c.model, Replace: true}, make(chan error, 1)
		config.Host = host
		go func() {
			stage, err := baton.StartStage(t.Context(), config)
			if err == nil {
				stage.Close()
			}
			ended <- err
		}()
		return ended
	}
	first := move("out")
	eventually(t, 10*time.Second, "the first is listed", func() bool { return len(gateway.Holders()) == 4 })
	second := move("good")
	eventually(t, 20*time.Second, "both moves end", func() bool { return len(first)+len(second) == 2 })
	must(t, <-second)
	if err := <-first; err == nil || !strings.Contains(err.Error(), "gives way") {
		t.Errorf("the first gives %v", err)
	}
}
