package metrics

import (
	"strings"

	"fernhollow.example/baton"
)

// miscomputing has a zero with no names too, so that a healthy cluster can be told from a missing metric.
func (s scrape) miscomputing(views []baton.HolderView) {
	add := func(value float64, holder, host string) {
		s.add("gateway_miscomputing_holder", "A stage process that gets no work, since it computes other results than its peers or than before.",
			value, "holder", strings.ToValidUTF8(holder, "?"), "host", strings.ToValidUTF8(host, "?"))
	}
	add(0, "", "")
	for _, view := range views {
		if view.Miscomputes {
			add(1, view.Name, view.Host)
		}
	}
}
