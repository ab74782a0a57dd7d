package control

import (
	"maps"
	"slices"
	"time"
)

// A directory that has lost the controls may take a change before any gateway has put them back.
// That value has the higher serial, but must not replace what its author never saw.

// maxEarlier is how many serials a value remembers, and so how many changes may come before a fork is noticed.
const maxEarlier = 64

// succeed gives the controls a new serial, as the successors of themselves and of some others.
func (c *Controls) succeed(others ...int64) {
	earlier := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Earlier, others, []int64{c.Serial}))))
	c.Earlier, c.Serial = earlier[max(len(earlier)-maxEarlier, 0):], max(c.Serial+1, time.Now().UnixMilli())
}

// beganAfter reports whether the controls stem from an empty directory, whose first change came after some others' last.
func (c Controls) beganAfter(others Controls) bool {
	serials := append(slices.Clip(c.Earlier), c.Serial)
	return len(serials) > 1 && serials[0] == 0 && serials[1] > others.Serial
}

// over returns what is to replace older controls: these, with the older ones' settings if they were made without them.
func (c Controls) over(older Controls) Controls {
	if len(c.Earlier) == 0 || older.Serial < c.Earlier[0] || slices.Contains(c.Earlier, older.Serial) {
		return c
	}
	joined := c
	joined.Shares, joined.Ranges = older.Shares, older.Ranges // and the newer shares are a change to those
	models := union(older.Models, c.Models)
	joined.SetShares(fit(union(older.Shares, c.Shares), c.Shares, models), models)
	for _, place := range older.Cordons {
		if !slices.Contains(c.Cordons, place) {
			joined.Cordons = append(slices.Clip(joined.Cordons), place)
		}
	}
	if len(joined.Cordons) == len(c.Cordons) && len(joined.Shares) == len(c.Shares) {
		return c
	}
	joined.succeed(append(slices.Clip(older.Earlier), older.Serial)...)
	return joined
}

func union[V any](first, second map[string]V) map[string]V {
	both := map[string]V{}
	maps.Copy(both, first)
	maps.Copy(both, second)
	return both
}
