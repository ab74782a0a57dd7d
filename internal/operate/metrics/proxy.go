package metrics

import (
	"net/http"
	"strconv"

	"fernhollow.example/baton/proxy"
)

var oneIf = map[bool]float64{true: 1}

// Proxy returns the handler of a proxy's /metrics.
func Proxy(read func() proxy.Stats, version string) http.Handler {
	return handler(nil, func(s scrape) {
		stats := read()
		s.add("info", "Always 1, with the name that the process holds and its version.", 1, "name", "proxy", "version", version)
		s.add("proxy_connections", "Open connections of clients.", float64(stats.Connections))
		s.add("proxy_connection_limit", "The most connections that the proxy takes.", float64(stats.ConnectionLimit))
		for status, count := range stats.Errors {
			s.add("proxy_errors_total", "Requests that got an error's HTTP status, the proxy's own or a gateway's.",
				float64(count), "status", strconv.Itoa(status))
		}
		for version, unserved := range stats.UnservedShares {
			s.add("proxy_share_unserved", "1 while --share names a version that none of the answering gateways has.", oneIf[unserved], "model_version", version)
		}
		for _, gateway := range stats.Gateways {
			s.proxied(gateway)
		}
	})
}

func (s scrape) proxied(g proxy.GatewayStats) {
	s.common = map[string]string{"gateway": g.Name, "model": g.Model, "model_version": g.Version}
	s.add("proxy_gateway_up", "1 while the gateway answers.", oneIf[g.Answers])
	s.add("proxy_gateway_ready", "1 while the gateway would accept a request.", oneIf[g.Ready])
	s.add("proxy_gateway_avoided", "1 while the gateway gets new requests last, because it lags or keeps stalling.", oneIf[g.Avoided])
	s.add("proxy_requests", "The proxy's requests that are open at the gateway.", float64(g.Requests))
	s.add("proxy_accepted_total", "New requests that the gateway accepted.", float64(g.Accepted))
	s.add("proxy_resumed_total", "Requests that the gateway took on after they had lost theirs.", float64(g.Resumed))
	s.split("proxy_cut_total", "Requests that the proxy took from the gateway, to resume them at another.", "cause", map[string]uint64{
		"silent": g.Silent, "lagging": g.Lagging,
	})
	s.add("proxy_displaced_total", "Requests sent elsewhere because their conversation's gateway was too busy.", float64(g.Displaced))
	s.split("proxy_ended_total", "Requests that ended, by their last gateway. A lost one found none to resume at.", "outcome", map[string]uint64{
		"completed": g.Completed, "cancelled": g.Cancelled, "failed": g.Failed, "lost": g.Lost,
	})
}
