package owner

import "testing"

func TestPositionsThatTheLastStageFoundStoredAreNotComputedUntilAllHaveThem(t *testing.T) {
	const prompt, stored = 1000, 960
	for name, c := range map[string]struct {
		first     slot
		delivered int
		want      Part
	}{
		"the first has yet to answer": {slot{}, stored, Part{}},
		"it has them too":             {slot{reused: stored, found: stored}, stored, Part{}},
		"it has computed some":        {slot{reused: 64, found: 64, advanced: 164}, stored, Part{64, 100}},
		"it has passed them":          {slot{reused: 64, found: 64, advanced: 164}, stored + 4, Part{64, 900}},
	} {
		g := Generation{id: 1, prompt: prompt, slots: []slot{c.first, {reused: stored, found: stored}}}
		g.history.Commit(prompt)
		if g.in.Cursor = c.delivered; g.Computed() != c.want {
			t.Errorf("if %s, got %+v", name, g.Computed())
		}
	}
}
