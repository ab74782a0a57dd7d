package cli

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/model/fake"
)

// fleet is a directory member and the nodes of a one-stage model, in the test's own process.
type fleet struct {
	t       *testing.T
	address string
	model   baton.Model
}

func newFleet(t *testing.T) fleet {
	t.Helper()
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	port, err := ports.Choose(2)
	must(t, err)
	f := fleet{t: t, address: fmt.Sprint("127.0.0.1:", port)}
	only, err := member.Start(t.Context(), member.Config{
		Name: "only", DataDir: t.TempDir(), ClientAddress: f.address, PeerAddress: fmt.Sprint("127.0.0.1:", port+1),
		NewCluster: true, Logger: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	t.Cleanup(func() { _ = only.Close() })
	f.model, err = fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64})
	must(t, err)
	return f
}

func (f fleet) client() *etcd.Directory {
	f.t.Helper()
	client, err := etcd.Open(etcd.Config{Endpoints: []string{f.address}, Logger: slog.New(slog.DiscardHandler)})
	must(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f fleet) on(host string) baton.Node {
	return baton.Node{Directory: f.client(), Host: host, Logger: slog.New(slog.DiscardHandler)}
}

func (f fleet) startStage(node baton.Node) *baton.Stage {
	f.t.Helper()
	stage, err := baton.StartStage(f.t.Context(), baton.StageConfig{Node: node, Model: f.model, Replica: baton.AnyFree})
	must(f.t, err)
	f.t.Cleanup(stage.Close)
	return stage
}

func (f fleet) startGateway(node baton.Node) *baton.Gateway {
	f.t.Helper()
	gateway, err := baton.StartGateway(f.t.Context(), baton.GatewayConfig{Node: node, Model: f.model, Index: baton.AnyFree})
	must(f.t, err)
	f.t.Cleanup(gateway.Close)
	return gateway
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("it never came true that ", what)
		}
	}
}
