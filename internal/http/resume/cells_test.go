package resume

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"fernhollow.example/baton/internal/base/ticket"
)

// inCells returns a gateway in each of some cells. Each is busier than the one before, so they are asked in that order.
func inCells(cells ...string) (gateways []*fake) {
	for i, cell := range cells {
		f := newFake()
		f.beat.Cell, f.beat.Live = cell, 100*i
		gateways = append(gateways, f)
	}
	return gateways
}

// wantNamed checks the cell that each post to each gateway has named.
func wantNamed(t *testing.T, gateways []*fake, want ...[]string) {
	t.Helper()
	for i, f := range gateways {
		f.with(func() {
			if !slices.Equal(f.cells, want[i]) {
				t.Errorf("the posts to gateway %d named %q, want %q", i, f.cells, want[i])
			}
		})
	}
}

func TestATryThatGotNoAnswerIsRetriedInItsCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := inCells("a", "b", "b", "a")
		gateways[0].refuse(http.StatusBadGateway, "")
		wantWhole(t, open(t, newPool(t, direct(gateways...))), 0)
		wantNamed(t, gateways, []string{"a"}, nil, nil, []string{"a"})
	})
}

func TestARetryNamesNoCellOnceATryMayHaveStartedInAnother(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(gateways []*fake)
		want  [][]string
	}{
		"its cell has no gateway left": {
			func(gateways []*fake) { gateways[3].refuse(http.StatusBadGateway, "") },
			[][]string{{"a"}, {""}, nil, {"a"}},
		},
		"the first gateway borrows": {
			func(gateways []*fake) { gateways[0].beat.Borrows = true },
			[][]string{{""}, {""}, nil, nil},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateways := inCells("a", "b", "b", "a")
				gateways[0].refuse(http.StatusBadGateway, "")
				c.spoil(gateways)
				wantWhole(t, open(t, newPool(t, direct(gateways...))), 0)
				wantNamed(t, gateways, c.want...)
			})
		})
	}
}

func TestACallersOwnRetryNamesNoCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := inCells("a", "a")
		header := http.Header{ticket.Header: {ticket.New()}, ticket.CellHeader: {"a"}}
		s, err := newPool(t, direct(gateways...)).Open(t.Context(), Generation{Path: "/v1/completions", Header: header, Body: []byte(`{"model":"fake"}`)})
		if err != nil {
			t.Fatal(err)
		}
		wantWhole(t, s, 0)
		wantNamed(t, gateways, []string{""}, nil)
	})
}

func TestARequestGoesOnceToTheCellThatAGatewayNames(t *testing.T) {
	for to, want := range map[string][][]string{"b": {{"a"}, nil, {""}, nil}, "unknown": {{"a", ""}, nil, nil, nil}} {
		t.Run(to, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateways := inCells("a", "a", "b", "b")
				gateways[0].sendsTo, gateways[2].sendsTo = to, "a"
				wantWhole(t, open(t, newPool(t, direct(gateways...))), 0)
				wantNamed(t, gateways, want...)
			})
		})
	}
}

func TestAResumeGoesToItsCellThoughThatIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := inCells("a", "b", "b", "a")
		gateways[3].beat.Ready = false
		s := open(t, newPool(t, direct(gateways...)))
		gateways[0].kill()
		wantWhole(t, s, 1)
		wantNamed(t, gateways, []string{"a"}, nil, nil, []string{""})
	})
}
