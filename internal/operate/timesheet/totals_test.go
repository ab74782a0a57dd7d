package timesheet

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/sys/cputime"
)

const ms = time.Millisecond

func anyone(string) bool { return true }

func TestTimeGoesToItsUses(t *testing.T) {
	far := Totals{Busy: 20 * ms, Traffic: node.Traffic{Sessions: []link.Traffic{{Trips: 1, Messages: 2, Quickest: 20 * ms}}}}
	far.Gaps.Add(40*ms, 2)
	for name, test := range map[string]struct {
		totals Totals // after 100 ms
		want   string // model, baton, core, network, disk, idle
	}{
		"an engine that computes here": {Totals{Busy: 60 * ms, Ran: 70 * ms, SampleTook: ms, SampleRan: ms}, "60 10 0 0 0 30"},
		"an engine on a device":        {Totals{Busy: 60 * ms, Ran: 10 * ms, SampleTook: ms}, "60 10 0 0 0 30"},
		"a starved stage":              {Totals{Busy: 80 * ms, Ran: 25 * ms, Starved: 75 * ms, SampleTook: 4 * ms, SampleRan: ms}, "20 5 75 0 0 0"},
		"a starved engine of 8 threads": {
			Totals{Busy: 80 * ms, Ran: 5 * ms, SampleTook: ms, Engine: cputime.Usage{Ran: 160 * ms, Queued: 480 * ms}}, "20 5 60 0 0 15",
		},
		"a starved engine beside a starved stage": {
			Totals{Busy: 80 * ms, Ran: 5 * ms, Starved: 50 * ms, SampleTook: 20 * ms, SampleRan: ms, Engine: cputime.Usage{Ran: 16 * ms, Queued: 40 * ms}}, "16 1 74 0 0 9",
		},
		"a slow disk":             {Totals{Busy: 20 * ms, Reading: 100 * ms}, "20 0 0 0 80 0"},
		"a far source":            {far, "20 0 0 20 0 60"},
		"estimates that overlap":  {Totals{Busy: 90 * ms, Ran: 30 * ms, Starved: 30 * ms, SampleTook: ms}, "90 10 0 0 0 0"},
		"a busy gateway":          {Totals{Threads: 4, Ran: 320 * ms, Stalled: 60 * ms}, "0 80 0 0 0 20"},
		"a gateway beside hogs":   {Totals{Threads: 2, Ran: 20 * ms, Starved: 100 * ms}, "0 10 50 0 0 40"},
		"a gateway under a quota": {Totals{Threads: 2, Ran: 20 * ms, Stalled: 70 * ms}, "0 10 60 0 0 30"},
	} {
		test.totals.At, test.totals.IsSource = 100*ms, anyone
		var percents []int64
		for _, spent := range test.totals.since(&Totals{}).Spent {
			percents = append(percents, spent.Round(ms).Milliseconds())
		}
		if got := fmt.Sprint(percents); got != "["+test.want+"]" {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

func TestARoundTripHasOnlyTheNetworksPart(t *testing.T) {
	for name, test := range map[string]struct {
		link.Traffic
		want time.Duration
	}{
		"a long path": {link.Traffic{Quickest: 80 * ms, TripTime: 81 * ms, StandingTime: 80 * ms}, 80 * ms},
		"a reader that is often busy, so that its kernel acknowledges late": {link.Traffic{Quickest: ms, TripTime: 40 * ms, StandingTime: ms, QueueWait: 20 * ms}, ms},
		"a reader that is always behind":                                    {link.Traffic{Quickest: ms, TripTime: 40 * ms, StandingTime: 30 * ms}, ms},
		"a full queue":                                                      {link.Traffic{Quickest: ms, TripTime: 40 * ms, StandingTime: 31 * ms, QueueWait: 35 * ms}, 31 * ms},
		"lost packets":                                                      {link.Traffic{Quickest: ms, TripTime: 40 * ms, StandingTime: ms, Gaps: 3}, 40 * ms},
	} {
		test.Trips = 1
		if links := linksSince([]link.Traffic{test.Traffic}, nil); len(links) != 1 || links[0].RoundTrip != test.want {
			t.Errorf("%s: got %v, want %v", name, links, test.want)
		}
	}
}

func TestASheetIsOfTheLastSecondsAndOfBoundedSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var m Meter
		began, reads := time.Now(), 0
		m.Start(ctx, func() *Totals {
			reads++
			age := time.Since(began)
			totals := &Totals{At: age, IsSource: anyone, Busy: min(age, 30*time.Second)}
			for i := range 2000 {
				totals.Traffic.Sessions = append(totals.Traffic.Sessions, link.Traffic{Session: uint64(i), Trips: int64(age), Quickest: time.Duration(i)})
			}
			return totals
		})
		time.Sleep(62 * time.Second)
		var sheet Sheet
		encoded := m.Sheet()
		if err := json.Unmarshal(encoded, &sheet); err != nil {
			t.Fatal(err)
		}
		if sheet.Span != 7*time.Second || sheet.Spent.Share(Idle) != 1 || sheet.Life.Spent[Model] != 30*time.Second || reads != 14 {
			t.Errorf("after %d reads, %v went to %v, and the whole life to %v", reads, sheet.Span, sheet.Spent, sheet.Life.Spent)
		}
		if len(encoded) > 4096 || sheet.Links[0].RoundTrip != 1999 {
			t.Errorf("it has %d bytes, and its slowest link is %v", len(encoded), sheet.Links[0])
		}
	})
}
