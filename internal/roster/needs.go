package roster

import (
	"encoding/json"
	"math"
	"slices"

	"fernhollow.example/baton/directory"
)

// needTolerance is how far a need may drift before its note is written again, as a share.
const needTolerance = 0.05

// Need is one gateway's part of what a stage needs. See baton.StageNeed.
type Need struct {
	Needed float32 `json:"n"`
	Load   float32 `json:"l"`
}

// note is what a gateway keeps beside its record.
type note struct {
	*Opinions
	Needs []Need `json:"needs,omitempty"`
}

// EncodeNote returns a gateway's note. It leaves the needs out if there is no room for both.
func EncodeNote(opinions *Opinions, needs []Need) []byte {
	text, err := json.Marshal(note{opinions, needs})
	if err != nil || len(text) > directory.MaxNoteBytes {
		return opinions.Encode()
	}
	return text
}

// NeedsOf returns those in a gateway's note, by stage, or nil.
func NeedsOf(text []byte) []Need {
	var n note
	_ = json.Unmarshal(text, &n) // a gateway may have no note yet
	return n.Needs
}

// AboutEqual reports whether it would tell an operator little to replace some needs by others.
func AboutEqual(a, b []Need) bool {
	near := func(x, y float32) bool { return math.Abs(float64(x-y)) <= needTolerance*float64(max(x, y)) }
	return slices.EqualFunc(a, b, func(a, b Need) bool { return near(a.Needed, b.Needed) && near(a.Load, b.Load) })
}
