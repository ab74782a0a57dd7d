package placement_test

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
)

// BenchmarkLook is what one of 32 gateways does in 20 ms, among 2,000 holders: a survey, some routes, and reviews of crowded homes.
func BenchmarkLook(b *testing.B) {
	for _, c := range []struct{ routes, reviews int }{{0, 0}, {2, 0}, {50, 0}, {0, 50}} {
		b.Run(fmt.Sprintf("%d routes and %d reviews", c.routes, c.reviews), func(b *testing.B) {
			fleet, holders := newFleet(1000, 5, 32, ownHost)
			for _, h := range holders {
				h.Report.Others = 60 + h.Replica*7%40
			}
			holders[0].Report.Others = 120
			route, at := make([]*placement.Holder, stages), now
			for b.Loop() {
				at += 20 * time.Millisecond
				fleet.Survey(at)
				for range c.routes {
					if _, err := fleet.Route(route, &placement.Request{Known: 10, Expected: 20, Positions: 20}, at); err != nil {
						b.Fatal(err)
					}
				}
				for range c.reviews {
					fleet.Relief(fleet.Replica(holders[0]), at)
				}
			}
		})
	}
}
