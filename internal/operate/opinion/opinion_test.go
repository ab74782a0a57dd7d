package opinion

import (
	"strings"
	"testing"

	"fernhollow.example/baton/internal/gateway/steer"
)

func TestOnlyWhatLastsBecomesAnOpinion(t *testing.T) {
	states := map[rune]string{'.': "serving", 'd': "draining", '?': "suspect", 'u': "unreachable", 'b': "broken", 'g': "gone"}
	for looks, want := range map[string]string{
		"????.????.?.":  "............",
		"??uuuu.u.....": "....uuuuuuuu.",
		".b.b.....":     ".bbbbbbb.",
		"dddddd":        "......",
		"uuuuuggggg":    "....uuuuug",
	} {
		var settler Settler
		var got strings.Builder
		for _, look := range looks {
			opinions, _ := settler.Look([]steer.HolderView{{Name: "m/r0/s0", State: states[look]}})
			if len(opinions) == 0 {
				got.WriteByte('.')
			} else {
				got.WriteByte(opinions[0].State[0])
			}
		}
		if got.String() != want {
			t.Errorf("after %s the opinions are %s, want %s", looks, &got, want)
		}
	}
}

func TestANewProcessStartsWithACleanRecord(t *testing.T) {
	var settler Settler
	if _, settled := settler.Look([]steer.HolderView{{Name: "m/r0/s0", Epoch: 1, State: "broken"}}); settled {
		t.Error("one look has settled the opinions")
	}
	if opinions, _ := settler.Look([]steer.HolderView{{Name: "m/r0/s0", Epoch: 2, State: "serving"}}); len(opinions) > 0 {
		t.Errorf("the successor inherits %v", opinions)
	}
}
