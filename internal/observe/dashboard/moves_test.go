package dashboard

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton"
)

func move(at time.Duration, from int, reason string) baton.Move {
	return baton.Move{
		At: time.Unix(0, 0).Add(at), Reason: reason,
		From: baton.Placement{Name: fmt.Sprint("from ", from)}, To: baton.Placement{Name: "to"},
	}
}

func TestAHostsDeathIsOneRowAndRebalancingDoesNotBuryIt(t *testing.T) {
	var moves Moves
	for i := range 6000 {
		moves.Add(move(time.Duration(i)*100*time.Microsecond, i%200, "it exited"))
	}
	for i := range 1000 {
		moves.Add(move(time.Duration(1+i)*5*time.Second, i, rebalancing))
	}
	waves := moves.recent()
	if len(waves) != 2 || !waves[0].Planned || waves[1].Planned || waves[1].Count != 6000 || len(waves[1].From) != maxNamed || len(waves[1].To) != 1 {
		t.Errorf("the waves are %+v", waves)
	}
}

func TestOnlyTheLatestWavesAreKept(t *testing.T) {
	var moves Moves
	for i := range 100 {
		moves.Add(move(time.Duration(i)*time.Minute, i, "it exited"))
	}
	if waves := moves.recent(); len(waves) != maxWaves || waves[0].From[0] != "from 99" {
		t.Errorf("the waves are %+v", waves)
	}
}
