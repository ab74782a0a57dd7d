package control

import (
	"maps"
	"reflect"
	"testing"
)

func TestJoinedSharesStayWithinAWholeAndTheNewerWin(t *testing.T) {
	models := map[string]string{"a": "m", "b": "m", "x": "another"}
	older, newer := Controls{Serial: 7}, Controls{}
	older.SetShares(map[string]float64{"a": 100, "x": 100}, models)
	newer.SetShares(map[string]float64{"b": 70}, models)
	newer.succeed()
	joined := newer.over(older)
	if !maps.Equal(joined.Shares, map[string]float64{"a": 30, "b": 70, "x": 100}) || joined.Ranges["b"].String() != "[[300000,1000000]]" {
		t.Errorf("got %+v", joined)
	}
}

func TestAVersionThatIsDownKeepsItsRangesUnlessTheyAreNeeded(t *testing.T) {
	var before Controls
	before.SetShares(map[string]float64{"b": 30, "c": 30}, map[string]string{"b": "m", "c": "m"})
	after, err := decode(before.encode())
	must(t, err)
	if after.SetShares(before.Shares, map[string]string{"b": "m"}); !reflect.DeepEqual(after.Ranges, before.Ranges) {
		t.Errorf("%v became %v", before.Ranges, after.Ranges)
	}
	after.SetShares(map[string]float64{"b": 100, "c": 30}, map[string]string{"b": "m"})
	if after.Ranges["b"].String() != "[[0,1000000]]" || len(after.Ranges["c"]) > 0 {
		t.Errorf("got %v", after.Ranges)
	}
}
