package dashboard

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport/tcp"
)

func TestKnownThePageCountsNoRefusalByACordonedGateway(t *testing.T) {
	fakeModel, err := fake.New(fake.Defaults())
	if err != nil {
		t.Fatal(err)
	}
	store := memory.New(time.Minute)
	_, err = control.Update(t.Context(), store, control.Controls{}, func(controls *control.Controls) error {
		controls.Cordons = []control.Place{{Host: "out"}}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	node := baton.Node{Directory: store, Transport: tcp.New(tcp.Config{}), Logger: slog.New(slog.DiscardHandler), Host: "out"}
	gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: node, Model: fakeModel})
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()
	for giveUp := time.Now().Add(time.Minute); !gateway.Pulse().Draining && time.Now().Before(giveUp); {
		time.Sleep(time.Millisecond)
	}
	if _, err := gateway.Generate(t.Context(), baton.Request{Prompt: []model.Token{1}, MaxTokens: 1}); !errors.Is(err, baton.ErrDraining) {
		t.Fatalf("the request got %v", err)
	}

	d := New()
	d.config = Config{Gateway: gateway, Node: node, Waits: new(metrics.Waits)}
	d.sample(time.Now())
	var verdict error
	if refused := d.condition().Seconds[0].Refused; refused != 1 {
		verdict = fmt.Errorf("the page counts %d refusals, want 1", refused)
	}
	known.Fails(t, "page-misses-cordon-refusals", verdict)
}
