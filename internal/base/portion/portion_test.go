package portion

import (
	"maps"
	"slices"
	"testing"
)

func TestAVersionLosesPointsOnlyIfItsShareFalls(t *testing.T) {
	var before map[string]Portion
	for _, percents := range []map[string]float64{
		{"c": 20}, {"b": 10, "c": 20}, {"b": 20, "c": 20}, {"b": 25, "c": 10}, {"a": 65, "b": 5, "c": 30}, {"a": 50, "b": 0, "c": 50},
	} {
		after := Deal(percents, before)
		total := 0
		for version, percent := range percents {
			had, has := before[version], after[version]
			if total += has.size(); has.size() != int(percent)*points/100 {
				t.Errorf("with %v, %s has %v", percents, version, has)
			}
			if version == "a" && had == nil {
				had = outside(slices.Collect(maps.Values(before))...)
			}
			if both := points - outside(had, has).size(); both != max(had.size(), has.size()) {
				t.Errorf("with %v, %s went from %v to %v", percents, version, had, has)
			}
		}
		if free := outside(slices.Collect(maps.Values(after))...).size(); free != points-total {
			t.Errorf("%v overlap", after)
		}
		before = after
	}
}
