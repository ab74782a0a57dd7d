package dashboard

import (
	"slices"
	"testing"

	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/status"
)

func TestANameThatAGuestServesIsNotMissing(t *testing.T) {
	s := state{Cluster: status.Report{Gateways: []status.Process{{Name: "gateway/0/guest-87aabb4b74ed"}}}}
	s.addMissing([]chronicle.Tenant{{Subject: chronicle.Subject{Name: "gateway/0"}}, {Subject: chronicle.Subject{Name: "gateway/1"}}})
	if !slices.Equal(s.Missing, []string{"gateway/1"}) {
		t.Errorf("%v are missing", s.Missing)
	}
}
