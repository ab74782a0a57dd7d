package openai

import (
	"errors"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
)

func TestKnownEachCursorOfAFinishedAnswerBuysARun(t *testing.T) {
	t.Parallel()
	const members = everything + `,"ignore_eos":true`
	ends := make(chan metered, 1)
	f := newCluster(t).start(1).front(withMeter(ends))
	events := f.post(ask(members)).events()
	bills := map[string]bool{(<-ends).ID: true}
	for i := range 10 {
		seen, cursor := summarize(t, events[:i+1]...).tokens, cursorLine.FindStringSubmatch(events[i])[1]
		f.post(askf(members+`,"seen_token_ids":%v`, seen), cursorHeader, cursor).body()
		bills[(<-ends).ID] = true
	}
	var verdict error
	if len(bills) == 1 {
		verdict = errors.New("eleven runs to the end have one bill")
	}
	known.Fails(t, "successive-cursors-run-for-free", verdict)
}
