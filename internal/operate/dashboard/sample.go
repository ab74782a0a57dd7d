package dashboard

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/roster"
)

// This file samples the gateway once a second, so that a page that opens after an incident still shows it.

const (
	// timelineSeconds is how far back the chart of waits goes.
	timelineSeconds = 120
	// A beat that is later than shortestPause shows that the whole process stood still.
	beatInterval  = 100 * time.Millisecond
	shortestPause = 500 * time.Millisecond
	wakingTime    = time.Second
	// watchInterval is how exactly a failure is dated if it moves no stream.
	watchInterval = 200 * time.Millisecond
)

// second sums up one second, which ends At. Waits are in seconds, and 0 if there were none.
type second struct {
	At     int64  `json:"at"`
	Tokens uint64 `json:"tokens"`
	// Waits counts the waits between tokens, of which Mean is the mean.
	Waits        uint64  `json:"waits"`
	Mean         float64 `json:"mean"`
	Longest      float64 `json:"longest"`
	LongestFirst float64 `json:"longestFirst"`
	Failed       uint64  `json:"failed"`
	Refused      uint64  `json:"refused"`
}

// condition is how a gateway is doing.
type condition struct {
	// Name is the gateway's present one, which in an outage may not be the one that it is listed under.
	Name string `json:"name,omitempty"`
	// Trouble is what makes it refuse requests, if anything, and Reason says more.
	Trouble  chronicle.Kind `json:"trouble,omitempty"`
	Reason   string         `json:"reason,omitempty"`
	Draining bool           `json:"draining,omitempty"`
	// Unknown is for a gateway that answers but keeps no figures, as one built from the Go API.
	Unknown bool     `json:"-"`
	Exposed int      `json:"exposed"`
	Seconds []second `json:"seconds"`
}

type sampler struct {
	// Of the last sample, and touched only by the goroutine that samples.
	at       time.Time
	waits    metrics.TierWaits
	stats    baton.GatewayStats
	wasReady bool

	mu        sync.Mutex
	condition condition
	beatAt    time.Time // when the process was last seen to run
	wokeAt    time.Time // from its last pause
}

// condition is that of the last sample, unless an outage has ended since.
func (d *Dashboard) condition() condition {
	d.sampler.mu.Lock()
	c := d.sampler.condition
	d.sampler.mu.Unlock()
	if c.Trouble == chronicle.NoLease || c.Trouble == chronicle.Outage {
		stats := d.config.Gateway.Stats()
		present := conditionOf(d.config.Gateway.Ready(), stats, stats)
		c.Trouble, c.Reason = present.Trouble, present.Reason
	}
	return c
}

// keepSampling samples on the second, so that the samples of all gateways line up.
func (d *Dashboard) keepSampling(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(time.Now().Truncate(time.Second).Add(time.Second))):
			d.sample(time.Now())
		}
	}
}

func (d *Dashboard) sample(now time.Time) {
	gateway, last := d.config.Gateway, &d.sampler
	if last.at.IsZero() {
		last.at = now
	}
	stats := gateway.Stats() // first, so that the hooks have told of each failure that it counts
	var waits metrics.TierWaits
	gateway.BetweenHooks(func() { waits = d.config.Waits.TakePromised() })
	interval := chronicle.Interval{
		From: last.at, To: now, Failed: stats.Failed - last.stats.Failed, Refused: refusals(stats) - refusals(last.stats),
		// A stall must show while it lasts, and not only once its token has come.
		LongestWait: max(waits.Between.Longest, gateway.LongestWait()),
	}
	between := waits.Between.Count - last.waits.Between.Count
	latest := second{
		At: now.Unix() * 1000, Tokens: waits.First.Count - last.waits.First.Count + between, Waits: between,
		Mean:    (waits.Between.Seconds() - last.waits.Between.Seconds()) / float64(max(between, 1)),
		Longest: interval.LongestWait.Seconds(), LongestFirst: waits.First.Longest.Seconds(),
		Failed: interval.Failed, Refused: interval.Refused,
	}

	c := conditionOf(gateway.Ready(), stats, last.stats)
	// A gateway that starts before the stages is no incident, as long as nobody has asked it for anything.
	starting := c.Trouble == chronicle.Outage && stats.Accepted+refusals(stats) == 0 && !last.wasReady
	if c.Trouble != "" && !starting {
		d.recorder.Condition(c.Trouble, c.Reason, now, now)
	}
	if stats.RefusedDraining > last.stats.RefusedDraining && !d.hasOpenPeer() {
		d.recorder.Condition(chronicle.Outage, "every gateway is cordoned or draining", now, now)
	}
	if ridesOutOutage(stats) && ridesOutOutage(last.stats) { // one look may have met an election
		d.recorder.Condition(chronicle.NoDirectory, "", now.Add(-stats.Node.OnJuryFor), now)
	}
	c.Name = gateway.Name()
	holders := gateway.Holders()
	d.recorder.SetDivided(stats.Cells > 1)
	d.recorder.SetNoDirectory(ridesOutOutage(stats))
	d.recorder.Watch(holders, now) // so that it knows of each return that is noted
	d.recorder.Returns(func() []string { return servingStages(holders) }, now)
	d.beat() // or a freeze that has just ended would not be charged with its wait
	d.recorder.Charge(gateway.Name(), interval)
	last.at, last.waits, last.stats, last.wasReady = now, waits, stats, last.wasReady || c.Trouble == ""

	last.mu.Lock()
	defer last.mu.Unlock()
	c.Seconds = last.condition.Seconds // it is only appended to, so copies of the condition stay valid
	c.Seconds = append(c.Seconds[max(len(c.Seconds)+1-timelineSeconds, 0):], latest)
	last.condition = c
}

func ridesOutOutage(stats baton.GatewayStats) bool {
	return stats.Node.OnJuryFor > 0 && stats.Node.LeaseLeft > 0
}

func servingStages(holders []baton.HolderView) (names []string) {
	for _, holder := range holders {
		if holder.State == "serving" || holder.State == "slow" {
			names = append(names, holder.Name)
		}
	}
	return names
}

func refusals(stats baton.GatewayStats) uint64 {
	return stats.RefusedNoStage + stats.RefusedOverloaded + stats.RefusedDraining
}

// hasOpenPeer reports whether another gateway of the model takes new requests.
func (d *Dashboard) hasOpenPeer() bool {
	gateway, controls := d.config.Gateway, d.controls()
	own := gateway.Name()
	return slices.ContainsFunc(gateway.View(), func(other directory.Record) bool {
		if !strings.HasPrefix(other.Name, roster.GatewayPrefix) {
			return false
		}
		info, _ := roster.Decode(other)
		isOpen := !info.Draining && !controls.Cordoned(info.Host, info.Zone)
		return info.Role == roster.Gateway && other.Name != own && info.ModelName == gateway.Spec().Name && isOpen
	})
}

// conditionOf takes the gateway's answer to a small request, and its figures now and a second ago.
func conditionOf(refusal error, stats, before baton.GatewayStats) condition {
	c := condition{Exposed: stats.Exposed, Draining: errors.Is(refusal, baton.ErrDraining)}
	switch {
	case c.Draining:
	case stats.Node.LeaseLeft <= 0:
		c.Trouble = chronicle.NoLease
	case errors.Is(refusal, baton.ErrOverloaded):
		c.Trouble, c.Reason = chronicle.Overload, refusal.Error()
	case refusal != nil:
		c.Trouble, c.Reason = chronicle.Outage, refusal.Error()
	case stats.RefusedOverloaded > before.RefusedOverloaded:
		c.Trouble = chronicle.Overload
	}
	return c
}

func (d *Dashboard) watchForPauses(ctx context.Context) {
	repeat(ctx, beatInterval, func() {
		d.beat()
		d.recorder.Publish(d.config.Gateway.Name(), time.Now()) // so that it is saved, should this gateway be the next to fail
	})
}

// beat notices that the gateway was frozen. To it, that looks as if every stage had gone silent.
// It returns when the gateway last woke.
func (d *Dashboard) beat() (wokeAt time.Time) {
	s := &d.sampler
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !s.beatAt.IsZero() && now.Sub(s.beatAt) > beatInterval+shortestPause {
		d.recorder.Condition(chronicle.Pause, "", s.beatAt, now)
		s.wokeAt = now
	}
	s.beatAt = now
	return s.wokeAt
}

func (d *Dashboard) watchStages(ctx context.Context) {
	repeat(ctx, watchInterval, func() { d.recorder.Watch(d.config.Gateway.Holders(), time.Now()) })
}
