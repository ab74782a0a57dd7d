package e2e

import (
	"slices"
	"testing"

	"fernhollow.example/baton/internal/operate/chronicle"
)

func TestLivePageRecordsAnOutageThatEveryLeaseOutlasts(t *testing.T) {
	r, page := viewedRig(t, shape{gatewayFlags: calm})
	r.awaitJuries()
	has := func(s liveState, kind chronicle.Kind) bool {
		return slices.ContainsFunc(s.Incidents, func(i chronicle.Incident) bool { return i.Kind == kind })
	}
	r.outage(func() {
		r.kill("directory/0")
		page.await("the outage", func(s liveState) bool { return has(s, "no-directory") })
		r.start("directory/0")
	})
}
