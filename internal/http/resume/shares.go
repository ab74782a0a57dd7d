package resume

import "maps"

// liveShare is what a gateway's pulse says that `baton share` has set for its version.
type liveShare struct {
	Serial  int64    `json:"share_serial"`
	Percent *float64 `json:"share"`
}

// sharesFor returns the versions' parts for a request: those of the config, overridden by the newest
// word from each version's gateways. A request with no conversation would always fall in the first part.
func (w *watch) sharesFor(route Route) map[string]float64 {
	if route.Conversation == 0 {
		return w.config.Shares
	}
	newest := map[string]liveShare{}
	for _, g := range w.gateways {
		if g.share.Serial > newest[g.serves.Version].Serial {
			newest[g.serves.Version] = g.share
		}
	}
	shares := map[string]float64{}
	maps.Copy(shares, w.config.Shares)
	for version, share := range newest {
		if share.Percent != nil {
			shares[version] = *share.Percent / 100
		}
	}
	return shares
}

// hasShare returns a test that is false for a version whose share was set to nothing.
func hasShare(shares map[string]float64) func(version string) bool {
	return func(version string) bool {
		share, listed := shares[version]
		return !listed || share > 0
	}
}
