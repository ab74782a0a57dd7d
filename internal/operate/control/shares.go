package control

import (
	"maps"
	"slices"

	"fernhollow.example/baton/internal/base/portion"
)

// SetShares replaces the shares, and moves as few conversations as it can. running has the model of each version that runs.
// One that is down keeps its conversations, as far as those that run leave room.
func (c *Controls) SetShares(shares map[string]float64, running map[string]string) {
	models, ranges := union(c.Models, running), map[string]portion.Portion{}
	for _, model := range slices.Compact(slices.Sorted(maps.Values(models))) {
		ofModel := func(all map[string]float64) map[string]float64 {
			own := maps.Clone(all)
			maps.DeleteFunc(own, func(version string, _ float64) bool { return models[version] != model })
			return fit(own, running, models)
		}
		before := portion.Deal(ofModel(c.Shares), c.Ranges)
		maps.Copy(ranges, portion.Deal(ofModel(shares), before))
	}
	maps.DeleteFunc(models, func(version, _ string) bool { return !has(shares, version) })
	c.Shares, c.Ranges, c.Models = shares, ranges, models
}

// DecideShare records that a command has set or cleared a version's share, also if that changes nothing.
func (c *Controls) DecideShare(version string) { c.decide(version) }

// fit lowers the shares of all but some firm versions, until no model has over 100%. A version of no known model may be of any.
func fit[V any](shares map[string]float64, firm map[string]V, models map[string]string) map[string]float64 {
	fitted := maps.Clone(shares)
	maps.DeleteFunc(fitted, func(version string, _ float64) bool { return !has(firm, version) })
	for _, version := range slices.Sorted(maps.Keys(shares)) {
		if has(firm, version) {
			continue
		}
		left := 100.0
		for _, other := range slices.Sorted(maps.Keys(fitted)) {
			if models[other] == models[version] || !has(models, other) || !has(models, version) {
				left -= fitted[other]
			}
		}
		fitted[version] = min(shares[version], max(left, 0))
	}
	return fitted
}

func has[V any](byVersion map[string]V, version string) bool {
	_, found := byVersion[version]
	return found
}
