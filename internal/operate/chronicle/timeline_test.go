package chronicle

import (
	"encoding/json"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/roster"
)

func (g gateway) expectTimeline(t *testing.T, want Timeline) {
	t.Helper()
	incidents := g.Incidents()
	if len(incidents) != 1 || incidents[0].Timeline == nil {
		t.Fatalf("the incidents are %+v", incidents)
	}
	if got := *incidents[0].Timeline; got != want {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func after(start time.Time, milliseconds int) time.Time {
	return start.Add(time.Duration(milliseconds) * time.Millisecond)
}

func TestAFreezeIsTimedFromTheLastSignOfLifeAtEachGateway(t *testing.T) {
	first, second := newGateway(0), newGateway(1)
	// Each stream loses two stages. The second gateway's clock is ahead, and its streams are fewer and later.
	lose := func(g gateway, heard time.Time, fenced, streams int, tokenOf func(stream int) int) (last baton.Recovery) {
		for stream := range streams {
			move := baton.Move{
				From: baton.Placement{Name: "a"}, Reason: silent, At: after(heard, fenced+stream/10), FencedAt: after(heard, fenced),
				Silent: after(heard, fenced).Sub(heard), Suspected: after(heard, fenced/3).Sub(heard),
			}
			g.Recorder.Move(move)
			g.Recorder.Move(move)
			if last = (baton.Recovery{Moves: []baton.Move{move, move}, At: after(heard, tokenOf(stream))}); stream < streams-1 {
				g.Recovery(last)
			}
		}
		return last
	}
	first.Recovery(lose(first, at(0), 120, 80, func(stream int) int { return 201 + stream }))
	last := lose(second, at(0.7), 150, 20, func(stream int) int { return 1001 + stream })
	first.second(2, 0, 0)
	second.second(2, 0, 0)
	first.hears(second)
	if timeline := first.Incidents()[0].Timeline; !timeline.Waiting || timeline.Streams != 99 {
		t.Errorf("with a stream still waiting, it is %+v", timeline)
	}
	second.Recovery(last)
	second.second(3, 0, 0)
	first.hears(second)
	first.expectTimeline(t, Timeline{Noticed: 40, Fenced: 150, TakenOver: 151, Streams: 100, Half: 256, Most: 1010, All: 1020})
}

func TestAGatewaysLossIsTimedByItsStreamsResumes(t *testing.T) {
	g, lost := newGateway(0), claim("gateway/1", 4, false)
	lost.Meta = roster.Info{Role: roster.Gateway, Host: "rack-1", Series: 77}.Encode()
	g.sees(0, lost)
	resume := func(from uint32, arrived, token int) {
		g.Resumption(baton.Resumption{From: from, Arrived: after(origin, arrived), At: after(origin, token)})
	}
	resume(77, 1000, 1100) // a phone that had been away
	resume(77, 10_300, 10_400)
	resume(77, 10_310, 10_450)
	resume(78, 10_100, 11_000)
	g.sees(12, gone("gateway/1"))
	g.second(13, 0, 0)
	resume(77, 14_000, 14_200)
	g.second(15, 0, 0)
	g.expectTimeline(t, Timeline{TakenOver: 3700, Streams: 3, Half: 150, Most: 3900, All: 3900})
}

func TestAnIncidentThatAnEarlierReleaseSavedOpensWithNoTimeline(t *testing.T) {
	saved, _ := json.Marshal(map[string]any{"revision": 3, "events": []map[string]any{{
		"gateway": "gateway/0", "kind": "failover", "reason": exited, "began": origin.UnixMilli(), "ended": origin.UnixMilli(), "version": 2,
		"subjects": []map[string]any{{"name": "a", "host": "rack-1", "term": 1}}, "cost": map[string]any{"moves": 5, "longestWait": 0.25},
	}}})
	var excerpt Excerpt
	if err := json.Unmarshal(saved, &excerpt); err != nil {
		t.Fatal(err)
	}
	g := newGateway(1)
	g.Merge(excerpt, origin)
	g.expectIncidents(t, "Failover from a on rack-1: it exited {moves:5,longestWait:0.25}")
	if timeline := g.Incidents()[0].Timeline; timeline != nil {
		t.Errorf("it has the timeline %+v", timeline)
	}
}
