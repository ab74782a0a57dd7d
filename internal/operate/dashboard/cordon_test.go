package dashboard

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport/tcp"
)

// noQuorum is a directory that no longer answers.
type noQuorum struct{}

func (noQuorum) List(context.Context, string) ([]directory.Entry, error) {
	return nil, etcd.ErrNoQuorum
}
func (noQuorum) Members(context.Context) ([]etcd.MemberStatus, error) { return nil, etcd.ErrNoQuorum }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pageAtHost returns the page of a new gateway on the host "out", which cannot read the directory's status.
func pageAtHost(t *testing.T, store *memory.Directory, index int) *Dashboard {
	t.Helper()
	fakeModel, err := fake.New(fake.Defaults())
	must(t, err)
	d := New()
	node := baton.Node{Directory: store, Transport: tcp.New(tcp.Config{}), Logger: slog.New(slog.DiscardHandler), Host: "out"}
	gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: node, Model: fakeModel, Index: index, OnNews: d.News})
	must(t, err)
	t.Cleanup(func() { gateway.Close() })
	d.config = Config{Gateway: gateway, Node: node, Status: noQuorum{}, Waits: new(metrics.Waits)}
	return d
}

// cordonedPage is that of a gateway whose host is cordoned, in a cluster that also lists one other process.
func cordonedPage(t *testing.T, name string, other roster.Info) *Dashboard {
	t.Helper()
	store := memory.New(time.Minute)
	_, err := store.Claim(t.Context(), directory.Record{Name: name, Address: "127.0.0.1:0", Instance: 1, Meta: other.Encode()})
	must(t, err)
	_, err = control.Update(t.Context(), store, control.Controls{}, func(controls *control.Controls) error {
		controls.Cordons = []control.Place{{Host: "out"}}
		return nil
	})
	must(t, err)
	d := pageAtHost(t, store, 0)
	for giveUp := time.Now().Add(time.Minute); !d.config.Gateway.Pulse().Draining && time.Now().Before(giveUp); {
		time.Sleep(time.Millisecond)
	}
	return d
}

func TestACordonedGatewaysRefusalsCountAndAreAnIncidentIfNoOtherIsOpen(t *testing.T) {
	for host, incidents := range map[string]int{"out": 1, "open": 0} {
		d := cordonedPage(t, "gateway/1", roster.Info{Role: roster.Gateway, Host: host, ModelName: "fake"})
		if _, err := d.config.Gateway.Generate(t.Context(), baton.Request{Prompt: []model.Token{1}, MaxTokens: 1}); !errors.Is(err, baton.ErrDraining) {
			t.Fatalf("the request got %v", err)
		}
		d.sample(time.Now())
		if refused := d.condition().Seconds[0].Refused; refused != 1 {
			t.Errorf("the page counts %d refusals, want 1", refused)
		}
		if got := d.chronicle.Incidents(); len(got) != incidents || incidents > 0 && got[0].Cost.Refused != 1 {
			t.Errorf("with another gateway on the host %q, the incidents are %+v", host, got)
		}
	}
}

func TestCordonsShowWhileTheDirectoryIsDown(t *testing.T) {
	d := cordonedPage(t, "fake/r0/s0", roster.Info{Role: roster.Stage, Host: "out"})
	d.sample(time.Now())
	cluster := d.gather(t.Context()).Cluster
	if len(cluster.Controls.Cordons) != 1 || cluster.Gateways[0].State != status.Cordoned {
		t.Errorf("the page has %+v", cluster)
	}
}
