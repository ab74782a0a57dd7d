package dashboard

import (
	"strings"
	"testing"

	"fernhollow.example/baton/internal/operate/status"
)

func TestAStageOfAnotherProtocolIsNoPeer(t *testing.T) {
	s := state{Cluster: status.Report{
		Gateways: []status.Process{{Name: "gateway/0", State: status.Serving, Protocol: 3}, {Name: "gateway/1", State: status.Serving, Protocol: 4}},
		Endpoints: []status.Process{
			{Name: "m/r0/s0", State: status.Serving, Protocol: 3}, {Name: "m/r1/s0", State: status.Serving, Protocol: 5},
		},
	}}
	v := judge(s, map[string]*condition{"gateway/0": {}})
	if text := strings.Join(v.Reasons, "; "); v.Level != "degraded" || !strings.Contains(text, "with protocol 4") || !strings.Contains(text, "only holders") {
		t.Errorf("got %q", v)
	}
}
