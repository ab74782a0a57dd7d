package roster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/directory"
)

func TestOpinionsFitARecordAndCountWhatDoesNot(t *testing.T) {
	for _, c := range []struct {
		count  int
		reason func(i int) string
		allFit bool
	}{
		{1000, func(int) string { return "it refuses connections" }, true},
		{1000, func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 500)) }, true},
		{10000, func(i int) string { return fmt.Sprint(i, strings.Repeat("<", 500)) }, false},
	} {
		var opinions []Opinion
		for i := range c.count {
			opinions = append(opinions, Opinion{Replica: i / 4, Stage: i % 4, Epoch: uint64(i), State: "unreachable", Reason: c.reason(i)})
		}
		meta := Info{Role: Gateway, Opinions: PackOpinions(opinions, 4)}.Encode()
		info, _ := Decode(directory.Record{Meta: meta})
		got := info.Opinions.Unpack(4)
		if len(meta) > 4096 || len(got)+info.Opinions.Omitted != c.count || c.allFit != (len(got) == c.count) {
			t.Errorf("of %d opinions, %d take %d bytes and %d are omitted", c.count, len(got), len(meta), info.Opinions.Omitted)
		}
	}
}

func TestOpinionsComeBackAsTheyWere(t *testing.T) {
	want := []Opinion{{0, 0, 7, "broken", "a"}, {999_999_999, 2, 7, "broken", "a"}, {5, 1, 9, "unreachable", "b"}}
	if got := PackOpinions(want, 3).Unpack(3); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
