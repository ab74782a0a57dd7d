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

func TestAMiddleStagesLateAnswerDoesNotMakeAStoredPrefixComputed(t *testing.T) {
	has := slot{reused: 960, found: 960}
	g := Generation{id: 1, prompt: 1000, slots: []slot{has, {}, has}}
	g.history.Commit(g.prompt)
	g.in.Cursor = 990
	g.computed = g.Computed()
	g.slots[1] = has
	if got := g.Computed(); got != (Part{960, 30}) {
		t.Errorf("30 positions were computed after 960, and the bill has %+v", got)
	}
}

// The first holder was lost before it had answered.
func TestWhatAnHeirLacksOfAPrefixIsComputed(t *testing.T) {
	heir := slot{current: &Binding{copied: Copied{reused: 64, found: 64}}}
	g := Generation{id: 1, prompt: 1000, slots: []slot{heir, {reused: 960, found: 960}}}
	g.history.Commit(g.prompt)
	g.in.Cursor = 990
	if got := g.Computed(); got != (Part{64, 926}) {
		t.Errorf("926 positions were computed after 64, and the bill has %+v", got)
	}
}
