package roster

import (
	"testing"
)

func TestAReplacementMustRepeatTheFirstAnswer(t *testing.T) {
	for _, c := range []struct {
		holder, newcomer string
		refused          bool
	}{{"a1", "a1", false}, {"a1", "b1", true}, {"a1", "0", true}, {"0", "a1", false}, {"0", "0", false}, {"a1", "", false}} {
		if got := (Info{Sample: c.holder}).Contradicts(Info{Sample: c.newcomer}); got != c.refused {
			t.Errorf("with the samples %q and %q, refused is %v", c.holder, c.newcomer, got)
		}
	}
}
