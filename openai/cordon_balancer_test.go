package openai

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/control"
)

func TestACordonIsNotConfirmedWhileAPassedCheckHolds(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	c.node.Host = "leaves"
	f, place := c.front(), control.Place{Host: "leaves"}
	var checkedAt time.Time
	await(t, "a check to pass", func() bool {
		checkedAt = time.Now()
		return f.probe("/ready")() == nil
	})
	question := control.Question{Place: place, Controls: control.Controls{Serial: 1, Cordons: []control.Place{place}}}
	await(t, "the host to have no work", func() bool {
		census, err := control.AskAll(t.Context(), c.node.Directory, c.node.Transport, question)
		return err == nil && census.Done()
	})
	if took := time.Since(checkedAt); took < readyHolds {
		t.Errorf("the cordon was confirmed %v after a check passed", took)
	}
}
