package resume

import (
	"hash/fnv"
	"maps"
	"math"
	"slices"

	"fernhollow.example/baton/internal/base/portion"
)

// Route says where a request would best go. With the zero value, any gateway will do.
type Route struct {
	// Model is the name that the request asks for.
	Model string
	// Conversation is an even hash, equal for the requests that should share a gateway and a version.
	Conversation uint64
	// Tier is the one that it asks for, or "".
	Tier string
}

// served is what a gateway's pulse says that it serves. It is empty for one that does not say.
type served struct {
	Model   string `json:"model"`
	Version string `json:"version"`
}

// mayHave reports whether a gateway is not known to serve another model.
func (g *gateway) mayHave(model string) bool {
	return model == "" || g.serves.Model == "" || g.serves.Model == model
}

// versionsOf returns the versions that a model's gateways have, or had when they last answered.
// A gateway that does not say, such as one of an older release, has the version "".
func (w *watch) versionsOf(model string) map[string]bool {
	versions := map[string]bool{}
	for _, g := range w.gateways {
		if g.serves.Model == model && model != "" || g.serves.Model == "" && !g.silent() {
			versions[g.serves.Version] = true
		}
	}
	return versions
}

// wantedVersions returns a test for the versions that a new request is meant for. Those with no share
// of their own count as one, which takes the rest.
//
// Each conversation has a fixed point between 0 and 1, so all proxies agree. The shares of `baton share` come
// with their ranges. Any others are laid end to end, and make up elsewhere for what those take.
func wantedVersions(versions map[string]bool, shares map[string]float64, ranges map[string]portion.Portion, conversation uint64) func(string) bool {
	sorted := slices.Sorted(maps.Keys(versions))
	ranges = withAllRanges(sorted, shares, ranges)
	var others []string
	left := 1.0
	for _, wanted := range sorted {
		switch {
		case ranges[wanted].Has(conversation):
			return func(version string) bool { return version == wanted }
		case len(ranges[wanted]) > 0:
			left -= shares[wanted]
		default:
			others = append(others, wanted)
		}
	}
	if len(others) < len(sorted) {
		conversation = mix(conversation) // those that are left are not spread evenly
	}
	if !slices.ContainsFunc(others, hasShare(shares)) {
		return byLot(sorted, shares, conversation)
	}
	return endToEnd(others, shares, left, conversation)
}

// withAllRanges gives ranges to every version with a share, if any has some.
func withAllRanges(versions []string, shares map[string]float64, ranges map[string]portion.Portion) map[string]portion.Portion {
	stored, percents := map[string]portion.Portion{}, map[string]float64{}
	for _, version := range versions {
		if len(ranges[version]) > 0 {
			stored[version] = ranges[version]
		} else if shares[version] > 0 {
			percents[version] = 100 * shares[version]
		}
	}
	if len(stored) == 0 || len(percents) == 0 {
		return ranges
	}
	return portion.DealAround(percents, stored)
}

// byLot is wantedVersions for a conversation that no version has claimed. Each version draws a lot that its share
// weighs, so a conversation moves only from a share that falls or to one that rises.
func byLot(versions []string, shares map[string]float64, conversation uint64) func(string) bool {
	var winner string
	highest := 0.0
	for _, version := range versions {
		even := (float64(mix(hashOf(version)^conversation)>>12) + 0.5) / (1 << 52)
		if lot := shares[version] / -math.Log(even); lot > highest {
			winner, highest = version, lot
		}
	}
	return func(version string) bool { return highest > 0 && version == winner }
}

// endToEnd is wantedVersions for versions that divide a part of all conversations.
func endToEnd(sorted []string, shares map[string]float64, part float64, conversation uint64) func(string) bool {
	var total float64
	hasRest := false
	for _, version := range sorted {
		share, listed := shares[version]
		total += share
		hasRest = hasRest || !listed
	}
	if hasRest {
		total = max(total, part)
	}
	point := total * float64(conversation>>11) / (1 << 53)
	for _, wanted := range sorted {
		point -= shares[wanted]
		if point < 0 {
			return func(version string) bool { return version == wanted }
		}
	}
	return func(version string) bool {
		_, listed := shares[version]
		return !listed
	}
}

// home returns the gateway that a conversation belongs to, among some that are equally fit, and
// whether it has room. When a gateway comes or goes, only its own conversations move.
//
// Loads differ by chance, by about the root of their mean. A gateway that is further above the mean
// than chance explains has no room. See journal/proxy.md.
func home(gateways []*gateway, conversation uint64) (best *gateway, hasRoom bool) {
	var highest uint64
	total := 0
	for _, g := range gateways {
		total += g.load()
		if score := mix(g.seed ^ conversation); best == nil || score > highest {
			best, highest = g, score
		}
	}
	mean := float64(total) / float64(len(gateways))
	return best, float64(best.load()) <= mean+chanceLoad*math.Sqrt(mean+1)
}

// chanceLoad is how many standard deviations a gateway's load may be above the mean.
const chanceLoad = 1.5

// seedOf is the same at every proxy that has the same name for a gateway.
func seedOf(t target, ip string) uint64 { return hashOf(t.url.Host + t.url.Path + " " + ip) }

func hashOf(text string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(text))
	return hash.Sum64()
}

// mix is the last step of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
