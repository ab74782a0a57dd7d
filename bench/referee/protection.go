package main

import (
	"context"
	"referee/testbed"
	"strings"
	"time"
)

// timeProtection measures how long after fault n the gateways count streams that lack a standby.
// Gateways count five times a second, and a failover comes first, so it goes by the last such count in the fault's window.
func (in *injector) timeProtection(ctx context.Context, n int, f fault) {
	const every = 50 * time.Millisecond
	var exposedFor time.Duration
	gateways, token := testbed.Serving(in.cluster.status().Gateways), in.cluster.operatorToken(ctx)
	for exposed := true; (exposed || in.clock() < f.at+in.w.Faults[f.plan].window()) && sleep(ctx, every); {
		wasExposed := exposed
		if exposed = anyExposed(gateways, token); exposed || wasExposed {
			exposedFor = in.clock() - f.at
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.fired[n].exposedFor = exposedFor
}

// anyExposed takes a gateway that does not answer to have exposed streams.
func anyExposed(gateways []process, token string) bool {
	for _, gateway := range gateways {
		if metrics, _, _ := testbed.Get(gateway.URL+"/metrics", token); !showsNoExposure(metrics) {
			return true
		}
	}
	return false
}

func showsNoExposure(metrics string) bool {
	for line := range strings.Lines(metrics) {
		if strings.HasPrefix(line, "baton_gateway_exposed_generations") {
			return strings.HasSuffix(line, " 0\n")
		}
	}
	return false
}

// operatorToken is empty for a cluster with no key, whose metrics are open on loopback.
func (c *cluster) operatorToken(ctx context.Context) string {
	token, _ := c.Run(ctx, time.Minute, c.baton, "token")
	return strings.TrimSpace(token)
}
