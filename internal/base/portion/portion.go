// Package portion divides a model's conversations among its versions. Each conversation has a fixed point
// on a line, and each version some ranges of that line, which it keeps when other versions' shares change.
package portion

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
)

const (
	// points is the line's length.
	points = 1_000_000
	// maxRanges keeps a portion within half of a pulse's line.
	maxRanges = 128
)

// Portion is some ranges in rising order, each with its start and without its end.
type Portion [][2]int

// Has reports whether the portion has the point of an even hash.
func (p Portion) Has(hash uint64) bool {
	point := int(hash >> 32 * points >> 32)
	return slices.ContainsFunc(p, func(r [2]int) bool { return r[0] <= point && point < r[1] })
}

// String returns JSON, or nothing for an empty portion.
func (p Portion) String() string {
	if len(p) == 0 {
		return ""
	}
	text, _ := json.Marshal(p) // numbers cannot fail
	return string(text)
}

func (p Portion) size() (size int) {
	for _, r := range p {
		size += r[1] - r[0]
	}
	return size
}

// first returns the lowest points, up to a count.
func (p Portion) first(count int) (first Portion) {
	for _, r := range p {
		if size := min(count, r[1]-r[0]); size > 0 {
			first, count = append(first, [2]int{r[0], r[0] + size}), count-size
		}
	}
	return first
}

// outside returns the points that none of some portions has.
func outside(portions ...Portion) (free Portion) {
	taken := append(slices.Concat(portions...), [2]int{points, points})
	slices.SortFunc(taken, func(a, b [2]int) int { return cmp.Compare(a[0], b[0]) })
	from := 0
	for _, r := range taken {
		if from < r[0] {
			free = append(free, [2]int{from, r[0]})
		}
		from = max(from, r[1])
	}
	return free
}

// Deal gives one model's versions their percentages. A version whose share has not fallen keeps all its points.
// One that had no portion was among the rest, so it has the first pick of those that nobody had.
func Deal(percents map[string]float64, before map[string]Portion) map[string]Portion {
	after := map[string]Portion{}
	due := func(version string) int { return int(math.Round(percents[version] * points / 100)) }
	fill := func(version string, barred ...Portion) {
		free := outside(slices.AppendSeq(barred, maps.Values(after))...)
		after[version] = outside(outside(after[version], free.first(due(version)-after[version].size())))
	}
	versions := slices.Sorted(maps.Keys(percents))
	for _, version := range versions {
		after[version] = before[version].first(due(version))
	}
	for _, version := range versions {
		if _, had := before[version]; !had {
			fill(version, slices.Collect(maps.Values(before))...)
		}
	}
	for _, version := range versions {
		if fill(version); len(after[version]) > maxRanges {
			return Deal(percents, nil)
		}
	}
	return after
}

// DealAround adds versions that have no stored portion to those that have. Each keeps what those leave
// of the points that it would have without them. If too little is left, all get less in proportion.
func DealAround(percents map[string]float64, stored map[string]Portion) map[string]Portion {
	taken := slices.Collect(maps.Values(stored))
	left, wanted := float64(outside(taken...).size())*100/points, 0.0
	for _, version := range slices.Sorted(maps.Keys(percents)) {
		wanted += percents[version]
	}
	due, before := map[string]float64{}, maps.Clone(stored)
	for version, p := range stored {
		due[version] = float64(p.size()) * 100 / points
	}
	for version, alone := range Deal(percents, nil) {
		due[version], before[version] = percents[version]*min(left/wanted, 1), outside(append(taken, outside(alone))...)
	}
	return Deal(due, before)
}
