package dashboard

import (
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport/tcp"
)

// When a frozen gateway wakes, its sample may come before its beat.
func TestAFreezeHasItsWaitWhicheverTimerWakesFirst(t *testing.T) {
	model, err := fake.New(fake.Defaults())
	if err != nil {
		t.Fatal(err)
	}
	node := baton.Node{Directory: memory.New(time.Minute), Transport: tcp.New(tcp.Config{}), Logger: slog.New(slog.DiscardHandler)}
	gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: node, Model: model})
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()
	d, frozeAt := New(), time.Now().Add(-3*time.Second)
	d.config = Config{Gateway: gateway, Node: node, Waits: new(metrics.Waits)}
	d.sampler.at, d.sampler.beatAt = frozeAt, frozeAt
	d.config.Waits.Between.Longest = 3 * time.Second

	d.sample(time.Now())
	incidents := d.chronicle.Incidents()
	if len(incidents) != 1 || incidents[0].Kind != chronicle.Pause || incidents[0].Cost.LongestWait == 0 {
		t.Errorf("the incidents are %+v", incidents)
	}
}
