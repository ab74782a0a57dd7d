package openai

import "testing"

func TestResumesFromEachCursorAreBilledOnlyIfStagesComputeThemAgain(t *testing.T) {
	t.Parallel()
	const members = everything + `,"ignore_eos":true`
	ends, c := make(chan metered, 1), newCluster(t).start(1)
	f := c.front(withMeter(ends))
	for _, resultsAreGone := range []bool{false, true} {
		events := f.post(ask(members)).events()
		bills, seen := map[string]bool{(<-ends).ID: true}, summarize(t, events...).tokens
		for i := range 10 {
			if resultsAreGone {
				for _, stage := range c.stages {
					stage.Close()
				}
				await(t, "the stages' loss", func() bool { return f.gateway.Ready() != nil })
				c.start(1)
				await(t, "the new stages", func() bool { return f.gateway.Ready() == nil })
			}
			cursor := cursorLine.FindStringSubmatch(events[0])[1]
			events = f.post(askf(members+`,"seen_token_ids":%v`, seen[:i+1]), cursorHeader, cursor).events()
			bills[(<-ends).ID] = true
		}
		if (len(bills) > 1) != resultsAreGone {
			t.Errorf("eleven streams have %d bills; each was computed: %v", len(bills), resultsAreGone)
		}
	}
}
