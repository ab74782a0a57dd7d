package health

import (
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

func TestTimeoutGrowsWithTheShareOfTroubledMachines(t *testing.T) {
	for name, test := range map[string]struct {
		troubled int // the holder's own machine is the first
		want     time.Duration
	}{
		"its machine alone": {1, 120 * time.Millisecond},
		"one more":          {2, 122 * time.Millisecond},
		"a third":           {4, 165 * time.Millisecond},
		"half of the rest":  {7, 480 * time.Millisecond},
		"all":               {machineCount, 2338 * time.Millisecond},
	} {
		d, holders := newFleet()
		d.strainMachines(test.troubled)
		if got := d.stretch(holders[0], 120*time.Millisecond).Round(time.Millisecond); got != test.want {
			t.Errorf("%s: the timeout is %v, want %v", name, got, test.want)
		}
	}
}

// silentLink has been awaited since a time, and is still connecting, which doubles its timeout.
type silentLink struct {
	quietLink
	since clock.Time
}

func (l silentLink) Silence(now clock.Time) time.Duration { return now - l.since }
func (silentLink) Session() *link.Session                 { return new(link.Session) }

func TestLaterTroubleDoesNotExcuseASilentMachine(t *testing.T) {
	const start = time.Hour
	d, holders := newFleet()
	d.links = new(link.Table)
	first, neighbour := holders[0], holders[1]
	d.strainMachines(1)
	q := &inquiry{suspect: first, openedAt: start, strain: d.strainBeside(first), questions: []*link.Question{{Finding: link.Unreached}}}
	for _, h := range holders[:2] {
		h.Link, h.suspect, h.unanswered, h.inquiry = silentLink{since: start}, true, d.config.Permit, q
	}
	if d.lacks(first, start+100*time.Millisecond) == forNothing {
		t.Fatal("it lost its work within a permit")
	}
	d.strainMachines(machineCount)
	if later := start + 250*time.Millisecond; d.lacks(first, later) != forNothing || d.lacks(neighbour, later) != forNothing {
		t.Error("the machine kept its work, though the others had answered while it was silent")
	}
	d.Heard(holders[2], new(wire.Report), start+time.Second)
	if d.judgeSilence(neighbour, start+time.Second); neighbour.Revoke {
		t.Error("a finding about one process still counted against another once their machine had answered")
	}
}

func TestPermitGrowsWithTheHoldersOnACore(t *testing.T) {
	for cores, want := range map[int]time.Duration{0: 120 * time.Millisecond, 8: 120 * time.Millisecond, 1: 384 * time.Millisecond} {
		d, holders := newFleet()
		for _, h := range holders {
			h.Host, h.Link, h.Report.Cores = "one", silentLink{}, cores
		}
		d.Set(holders)
		if got, _ := d.choosePermit(holders[0]); got != want {
			t.Errorf("with %d holders on %d cores, the permit is %v, want %v", len(holders), cores, got, want)
		}
	}
}

func TestHeartbeatsSlowDownWhenTheyAreManyOrLate(t *testing.T) {
	for name, test := range map[string]struct {
		watched, troubled int
		want              time.Duration
	}{
		"a few":             {watched: 100, want: 120 * time.Millisecond},
		"many":              {watched: 400, want: 400 * time.Millisecond},
		"a third were late": {troubled: 4, want: 120 * time.Millisecond},
		"all were late":     {troubled: machineCount, want: 1500 * time.Millisecond},
	} {
		d, holders := newFleet()
		holders[0].Link = silentLink{}
		d.strainMachines(test.troubled)
		d.watched = test.watched
		if got, _ := d.choosePermit(holders[0]); got != test.want {
			t.Errorf("%s: the permit is %v, want %v", name, got, test.want)
		}
	}
}
