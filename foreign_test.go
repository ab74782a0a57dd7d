package baton_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton"
)

// A gateway lists a stage that it has borrowed for 30 s more, but never that stage's successor.
func TestAMoveDoesNotWaitForAGatewayThatOnceBorrowedTheStage(t *testing.T) {
	c, gateways, _ := newCells(t)
	own := gateways[0].Holders()[0]
	c.stages[own.Replica][own.Stage].Close()
	eventually(t, 10*time.Second, "it borrows", func() bool { return len(gateways[0].Holders()) > 4 })
	c.startStage(baton.StageConfig{Replica: own.Replica, Stage: own.Stage})
	var lent baton.HolderView
	eventually(t, 10*time.Second, "it has its own again", func() bool {
		holders := gateways[0].Holders()
		i := slices.IndexFunc(holders, func(h baton.HolderView) bool { return h.Foreign && h.State == "serving" })
		lent = holders[max(i, 0)]
		return i >= 0
	})
	time.Sleep(time.Second) // for its verdicts
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	successor, err := baton.StartStage(ctx, baton.StageConfig{Node: c.node, Model: c.model, Replica: lent.Replica, Stage: lent.Stage, Replace: true})
	must(t, err)
	successor.Close()
}
