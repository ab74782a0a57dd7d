package holder

import (
	"slices"
	"testing"
	"time"
)

func TestTheChoiceOfVictims(t *testing.T) {
	at := func(born time.Duration, bytes int64, use use) occupant {
		return occupant{seniority: seniority{born: born}, bytes: bytes, use: use}
	}
	// The shortfall was born at 5, and lacks 10 bytes.
	for name, c := range map[string]struct {
		waited    time.Duration
		occupants []occupant
		want      []time.Duration
	}{
		"the youngest":                        {0, []occupant{at(7, 10, served), at(6, 10, served)}, []time.Duration{7}},
		"none that is not needed":             {0, []occupant{at(6, 10, served), at(7, 4, served)}, []time.Duration{6}},
		"none if all are too few":             {0, []occupant{at(6, 4, served), at(7, 4, served)}, nil},
		"one that leaves anyway":              {0, []occupant{at(1, 10, leaving), at(7, 10, served)}, []time.Duration{1}},
		"not one that is starting":            {time.Minute, []occupant{at(7, 10, starting)}, nil},
		"a younger one that is held":          {0, []occupant{at(7, 10, held)}, []time.Duration{7}},
		"no older one that is held":           {time.Minute, []occupant{at(1, 10, held)}, nil},
		"no older one at first":               {0, []occupant{at(1, 10, served)}, nil},
		"an older one in the end":             {2 * patience, []occupant{at(1, 10, served)}, []time.Duration{1}},
		"no older one that has waited longer": {2 * patience, []occupant{{seniority: seniority{born: 1}, bytes: 10, use: served, idle: 3 * patience}}, nil},
		"not the oldest of several":           {2 * patience, []occupant{at(1, 10, served), at(2, 10, starting)}, nil},
	} {
		var got []time.Duration
		for _, victim := range chooseVictims(shortfall{seniority: seniority{born: 5}, bytes: 10, waited: c.waited}, c.occupants) {
			got = append(got, victim.born)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
