package steer

import (
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/roster"
)

// A stage answers only to names that it has taken, and asks gateways about its present one.
func TestAHolderGoesByANameThatItStillHas(t *testing.T) {
	public := roster.StageName("m", 0, 0)
	incoming, guest := roster.Incoming(public), jury.GuestName(public, 1, 1)
	for _, test := range []struct {
		claimed    []string
		gone, want string
	}{
		{[]string{guest, incoming}, incoming, guest},
		{[]string{incoming, guest}, incoming, guest},
		{[]string{public, guest}, public, guest},
		{[]string{incoming, public}, incoming, public},
		{[]string{guest, incoming, public}, public, incoming},
		{[]string{guest, public, incoming}, guest, public},
	} {
		f := newHealthyFleet(0, cells.Size{})
		change, records := f.stage(0, 0), map[string]directory.Record{}
		for _, name := range test.claimed {
			change.Name = name
			change.Epoch.Number++
			records[name] = change.Record
			f.Apply([]directory.Change{change}, f.now)
		}
		f.Apply([]directory.Change{{Record: records[test.gone], Gone: true}}, f.now)
		want := link.PeerOf(records[test.want])
		if name, dialed := f.Holders()[0].Name, f.Peers()[0].Address; name != want.Name || dialed != want {
			t.Errorf("with %q less %q, it is shown as %q and dialed as %v, not %v", test.claimed, test.gone, name, dialed, want)
		}
	}
}

// So it is after a restart of everything, when a gateway starts from its saved view.
func TestAGatewayWhoseViewHasOnlyDeadStagesDoesNotBorrowTheWholeFleet(t *testing.T) {
	f := newHealthyFleet(2000, cells.DefaultSize)
	f.Start(f.links) // it has heard from nobody
	for range 300 {
		f.now += 100 * time.Millisecond
		f.Tick(f.now)
	}
	if listed := f.Listed(); listed > 3*200 {
		t.Errorf("it lists %d stages", listed)
	}
}
