package resume

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/portion"
)

// liveShare is what a gateway's pulse says that `baton share` has set for its version.
type liveShare struct {
	Serial  int64           `json:"share_serial"`
	Percent *float64        `json:"share"`
	Ranges  portion.Portion `json:"share_ranges"`
}

// sharesFor returns the versions' parts for a request: those of the config, overridden by the newest word from each
// version's gateways. A request with no conversation would always fall in the first part, so it heeds only a share of 0.
func (w *watch) sharesFor(route Route) (shares map[string]float64, ranges map[string]portion.Portion) {
	newest := map[string]liveShare{}
	for _, g := range w.gateways {
		if g.share.Serial > newest[g.serves.Version].Serial {
			newest[g.serves.Version] = g.share
		}
	}
	shares, ranges = map[string]float64{}, map[string]portion.Portion{}
	maps.Copy(shares, w.config.Shares)
	for version, share := range newest {
		if share.Percent != nil && (route.Conversation != 0 || *share.Percent == 0) {
			shares[version], ranges[version] = *share.Percent/100, share.Ranges
		}
	}
	return shares, ranges
}

// hasShare returns a test that is false for a version whose share was set to nothing.
func hasShare(shares map[string]float64) func(version string) bool {
	return func(version string) bool {
		share, listed := shares[version]
		return !listed || share > 0
	}
}

// awaitFirstPulses holds a new watch's requests until each gateway has named its version, failed or seemed frozen.
func (w *watch) awaitFirstPulses(ctx context.Context) {
	for w.lacksFirstPulses() && ctx.Err() == nil {
		sleep(ctx, time.Millisecond, nil)
	}
}

func (w *watch) lacksFirstPulses() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.clock <= leastFreeze && slices.ContainsFunc(w.gateways, func(g *gateway) bool {
		awaitsLookUp := w.config.HTTPClient == nil && g.ip == "" && g.isName()
		return !g.retired && (awaitsLookUp || g.state == unknown && len(w.gateways) > 1)
	})
}
