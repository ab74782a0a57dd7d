package control

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A directory that has lost the controls may take a change before any gateway has put them back.
// That value has the higher serial, but must not replace what its author never saw.

const (
	// maxEarlier is how many serials a value remembers, and so how many changes may come before a fork is noticed.
	maxEarlier = 64
	// maxDecided is how many settings have a date. The others count as older than those.
	maxDecided = 128
)

func (c Controls) nextSerial() int64 { return max(c.Serial+1, time.Now().UnixMilli()) }

func (c *Controls) decide(setting string) {
	c.Decided = latest(c.Decided, map[string]int64{setting: c.nextSerial()})
}

func latest(first, second map[string]int64) map[string]int64 {
	both := union(first, second)
	for setting, serial := range first {
		both[setting] = max(both[setting], serial)
	}
	for _, setting := range newestFirst(both, both)[min(len(both), maxDecided):] {
		delete(both, setting)
	}
	return both
}

// succeed gives the controls a new serial, as the successors of themselves and of some others.
func (c *Controls) succeed(others ...int64) {
	earlier := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Earlier, others, []int64{c.Serial}))))
	c.Earlier, c.Serial = earlier[max(len(earlier)-maxEarlier, 0):], c.nextSerial()
}

// beganAfter reports whether the controls stem from an empty directory, whose first change came after some others' last.
func (c Controls) beganAfter(others Controls) bool {
	serials := c.serials()
	return len(serials) > 1 && serials[0] == 0 && serials[1] > others.Serial
}

// isKinOf reports whether two values have a change in common, and so are of one cluster.
func (c Controls) isKinOf(others Controls) bool {
	return slices.ContainsFunc(c.serials(), func(serial int64) bool { return serial != 0 && slices.Contains(others.serials(), serial) })
}

func (c Controls) serials() []int64 { return append(slices.Clip(c.Earlier), c.Serial) }

// over returns what is to replace two values: the newer one, unless it was made without the older.
// Each setting is then as the later word on it has it.
func (c Controls) over(older Controls) Controls {
	if older.Serial > c.Serial {
		c, older = older, c
	}
	if len(c.Earlier) == 0 || older.Serial < c.Earlier[0] || slices.Contains(c.serials(), older.Serial) {
		return c
	}
	olderWins := func(setting string, isInNewer bool) bool {
		return older.Decided[setting] > c.Decided[setting] || !isInNewer && c.Decided[setting] == 0
	}
	joined := Controls{Serial: c.Serial, Earlier: c.Earlier, Decided: latest(older.Decided, c.Decided)}
	for _, place := range slices.Concat(c.Cordons, older.Cordons) {
		cordoned := slices.Contains(c.Cordons, place)
		if olderWins(place.String(), cordoned) {
			cordoned = slices.Contains(older.Cordons, place)
		}
		if cordoned && !slices.Contains(joined.Cordons, place) {
			joined.Cordons = append(joined.Cordons, place)
		}
	}
	ofOlder, ofNewer := maps.Clone(older.Shares), maps.Clone(c.Shares)
	maps.DeleteFunc(ofOlder, func(version string, _ float64) bool { return !olderWins(version, has(c.Shares, version)) })
	maps.DeleteFunc(ofNewer, func(version string, _ float64) bool { return olderWins(version, true) })
	joined.takeShares(union(ofOlder, ofNewer), older, c)
	if slices.Equal(joined.Cordons, c.Cordons) && maps.Equal(joined.Shares, c.Shares) && maps.Equal(joined.Decided, c.Decided) {
		return c // or gateways that made the same join would go on joining each other's
	}
	joined.succeed(older.serials()...)
	return joined
}

// takeShares leaves one side's shares as they were confirmed, which can be over 100% with versions that are down.
// In a mix of both sides', the earlier words give way.
func (c *Controls) takeShares(shares map[string]float64, older, newer Controls) {
	for _, side := range []Controls{newer, older} {
		c.Shares, c.Ranges, c.Models = side.Shares, side.Ranges, side.Models
		if maps.Equal(shares, side.Shares) {
			return
		}
	}
	fitted, models := map[string]float64{}, union(older.Models, newer.Models)
	decided := maps.Clone(c.Decided)
	for version, share := range newer.Shares {
		if share == shares[version] {
			decided[version]++ // for a tie, as between words with no date
		}
	}
	for _, version := range newestFirst(shares, decided) {
		fitted = fit(union(fitted, map[string]float64{version: shares[version]}), fitted, models)
	}
	c.SetShares(fitted, models) // as a change to the older side's ranges
}

func newestFirst[V any](settings map[string]V, decided map[string]int64) []string {
	return slices.SortedFunc(maps.Keys(settings), func(a, b string) int { return cmp.Or(cmp.Compare(decided[b], decided[a]), cmp.Compare(a, b)) })
}

func union[V any](first, second map[string]V) map[string]V {
	both := map[string]V{}
	maps.Copy(both, first)
	maps.Copy(both, second)
	return both
}
