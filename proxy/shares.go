package proxy

import (
	"slices"
	"sync"
	"time"
)

const shareCheckInterval = time.Second

// watchShares logs each share for a version that no gateway serves, until stop is called. That
// cannot be an error, since a canary's share must be set before its gateways start.
func (s *Server) watchShares() (stop func()) {
	stopped := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		var before []string
		for ticks := time.Tick(shareCheckInterval); len(s.shares) > 0; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			if served := servedVersions(s.gateways.Stats()); !slices.Equal(served, before) {
				s.logUnservedShares(served)
				before = served
			}
		}
	})
	return func() {
		close(stopped)
		watching.Wait()
	}
}

func (s *Server) logUnservedShares(served []string) {
	for version, unserved := range s.unservedShares(served) {
		if unserved {
			s.logger.Warn("a share has no effect, since no gateway serves its version", "share", version, "served", served)
		}
	}
}

func (s *Server) unservedShares(served []string) map[string]bool {
	unserved := map[string]bool{}
	for version := range s.shares {
		unserved[version] = len(served) > 0 && !slices.Contains(served, version)
	}
	return unserved
}

func servedVersions(gateways []GatewayStats) (versions []string) {
	for _, gateway := range gateways {
		if gateway.Answers && gateway.Version != "" {
			versions = append(versions, gateway.Version)
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}
