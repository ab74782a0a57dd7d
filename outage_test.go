package baton_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/transport/tcp"
)

// awayDirectory is one process's client of the directory. While it is away, claims wait and lists
// fail. Leases go on, as they do under a jury.
type awayDirectory struct {
	directory.Directory
	away     atomic.Bool
	claimant atomic.Pointer[directory.Record]
	refusals atomic.Int64
}

// withAwayDirectory returns the same cluster, seen through such a client.
func (c *cluster) withAwayDirectory() (*cluster, *awayDirectory) {
	client := &awayDirectory{Directory: c.node.Directory}
	view := &cluster{t: c.t, model: c.model, node: c.node}
	view.node.Directory = client
	return view, client
}

func (d *awayDirectory) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	d.claimant.Store(&record)
	for d.away.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	lease, err := d.Directory.Claim(ctx, record)
	if errors.Is(err, directory.ErrHeld) {
		d.refusals.Add(1)
	}
	return lease, err
}

func (d *awayDirectory) List(ctx context.Context, prefix string) ([]directory.Entry, error) {
	if d.away.Load() {
		return nil, errors.New("the directory is away")
	}
	return d.Directory.List(ctx, prefix)
}

// startGuest starts a stage while its client is away, and invites it as a gateway would.
func startGuest(t *testing.T, c *cluster, client *awayDirectory, replace bool) (guest *baton.Stage) {
	t.Helper()
	started := make(chan error, 1)
	go func() {
		var err error
		guest, err = baton.StartStage(t.Context(), baton.StageConfig{Node: c.node, Model: c.model, Replace: replace})
		started <- err
	}()
	eventually(t, 15*time.Second, "the stage claims its name", func() bool { return client.claimant.Load() != nil })
	lost := link.Peer{Identity: link.Identity{Name: roster.StageName(c.model.Spec().Name, 0, 0)}}
	invitation, err := json.Marshal(jury.Invitation{Lost: lost, Incarnation: 1, Lease: directory.DefaultLease})
	must(t, err)
	_, err = node.Ask(t.Context(), tcp.New(tcp.Config{Logger: c.node.Logger}), *client.claimant.Load(), node.TopicInvitation, string(invitation))
	must(t, err)
	must(t, <-started)
	t.Cleanup(guest.Close)
	return guest
}

func TestAStageThatWasMovedRestartsInAnOutage(t *testing.T) {
	t.Parallel()
	cutOff, client := newCluster(t, 0).withAwayDirectory()
	client.away.Store(true)
	guest := startGuest(t, cutOff, client, true)
	client.away.Store(false)
	eventually(t, 15*time.Second, "it has its name", func() bool { return guest.Name() == roster.PublicName(guest.Name()) })
}

func TestAStageThatStartedAsAGuestLeavesWhenItIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	cutOff, client := c.withAwayDirectory()
	client.away.Store(true)
	guest := startGuest(t, cutOff, client, false)
	time.Sleep(time.Second) // a guest seems younger by as long as its notice takes, which is at most this
	c.startStage(baton.StageConfig{Replace: true})
	client.away.Store(false)

	leaves := func() bool { return strings.Contains(fmt.Sprint(guest.Ready()), "draining") || guest.Alive() != nil }
	eventually(t, 15*time.Second, "the guest finds its name taken", func() bool { return client.refusals.Load() >= 5 || leaves() })
	if !leaves() {
		t.Fatalf("%s stays, and goes on claiming the name that was moved", guest.Name())
	}
	must(t, guest.Wait())
}

func TestAGuestThatStartedAfterAMoveStays(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startStage(baton.StageConfig{Replace: true})
	cutOff, client := c.withAwayDirectory()
	client.away.Store(true)
	guest := startGuest(t, cutOff, client, false)
	client.away.Store(false)
	eventually(t, 15*time.Second, "the guest goes on claiming its name", func() bool { return client.refusals.Load() >= 10 })
	must(t, guest.Alive())
}

func TestAStageThatServesIsReadyThoughFirstAskedInAnOutage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	cutOff, client := c.withAwayDirectory()
	unasked, asked := cutOff.startStage(baton.StageConfig{}), cutOff.startStage(baton.StageConfig{Stage: 1})
	c.startStage(baton.StageConfig{Stage: 2})
	c.node.Directory = fadingDirectory{Directory: c.node.Directory} // so that the gateway is a juror
	gateway := c.startGateway(baton.GatewayConfig{})
	eventually(t, 15*time.Second, "the gateway is ready", func() bool { return gateway.Ready() == nil })
	awaitReady(t, asked)

	client.away.Store(true)
	c.runThrough(gateway, func() {})
	must(t, asked.Ready())
	awaitReady(t, unasked)
}
