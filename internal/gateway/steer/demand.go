package steer

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file measures what clients ask for, for an autoscaler.
//
// A gateway cannot tell a retry from a new client, and one client that retries at once is refused a thousand times a
// second. So refused and queued requests count for at most as much as is served.
// Clients that obey Retry-After reach that bound too,
// since they are told to come back at the pace of service. See journal/need-of-each-stage.md.

const (
	demandMemory = 10 * time.Second
	// leastDemand is what is left of one request after three times demandMemory.
	leastDemand = 0.05
)

// demand is sums that fade with demandMemory.
type demand struct {
	time                    float64 // in seconds
	offered, taken, prompts float64 // requests, requests and positions
	live, others, queued    float64 // generations times seconds
	// length and output are those of a typical generation at its end.
	length, output float64
	unread         uint64
	ends           int
}

func (d *demand) observe(live, others, queued int, serving bool, elapsed time.Duration) {
	elapsed = min(elapsed, demandMemory)
	left := math.Exp(-float64(elapsed) / float64(demandMemory))
	d.time, d.offered, d.prompts = d.time*left+elapsed.Seconds(), d.offered*left, d.prompts*left
	d.live, d.others, d.queued = d.live*left, d.others*left, d.queued*left+float64(queued)*elapsed.Seconds()
	if serving { // in an outage generations pile up and none is accepted, and neither says anything of demand
		d.live, d.others = d.live+float64(live)*elapsed.Seconds(), d.others+float64(others)*elapsed.Seconds()
		d.taken *= left
	}
}

// expect stands in for ended, until some generation has.
func (d *demand) expect(length, output int) {
	if d.ends == 0 {
		d.length += (float64(length) - d.length) / (d.offered + 1)
		d.output += (float64(output) - d.output) / (d.offered + 1)
	}
}

func (d *demand) ended(length, output int) {
	d.ends = min(d.ends+1, 256)
	d.length += (float64(length) - d.length) / float64(d.ends)
	d.output += (float64(output) - d.output) / float64(d.ends)
}

func (d *demand) refused(prompt int) { d.offered, d.prompts = d.offered+1, d.prompts+float64(prompt) }

func (d *demand) accepted(prompt int) {
	d.offered, d.taken, d.prompts = d.offered+1, d.taken+1, d.prompts+float64(prompt)
}

// withdraw takes back a typical request, which another gateway counts.
func (d *demand) withdraw() {
	if d.offered > 0 {
		left := max(1-1/d.offered, 0)
		d.offered, d.prompts = d.offered*left, d.prompts*left
	}
}

// spacing is the recent time between two accepted requests.
func (d *demand) spacing() time.Duration {
	return time.Duration(d.time / (d.taken + 1) * float64(time.Second))
}

// refusedUnread takes the total of the requests that never reached the gateway. The new ones count as typical.
func (d *demand) refusedUnread(total uint64) {
	added := float64(total - d.unread)
	if d.offered > 0 {
		d.prompts += added * (d.prompts / d.offered)
	}
	d.offered, d.unread = d.offered+added, total
}

func (d *demand) lately() placement.Demand {
	live := d.live / d.time
	served := max(d.taken, live, 1)
	refused, queued := max(d.offered-d.taken, 0)/served, d.queued/d.time/max(live, 1)
	unmet := min(refused+queued, 1) // as a share of what is served
	requests := min(d.offered, d.taken) + unmet*served
	lately := placement.Demand{Requests: requests / d.time, Live: live * (1 + unmet), Length: d.length, Output: d.output}
	if d.offered > 0 {
		lately.Prompts = lately.Requests * d.prompts / d.offered
	}
	if d.live > 0 {
		lately.Share = d.live / (d.live + d.others)
	}
	return lately
}

func (s *Gateway) observeDemand(now clock.Time) {
	a, queued := &s.admission, 0
	if s.config.Queued != nil {
		queued = s.config.Queued()
	}
	a.demand.observe(a.live, s.fleet.Others(), queued, s.links.Leased(now) && !s.health.LacksStage(), now-a.observedAt)
	if s.config.RefusedUnread != nil {
		a.demand.refusedUnread(s.config.RefusedUnread())
	}
}

// Needs returns this gateway's part of what each stage needs.
func (s *Gateway) Needs() []placement.StageNeed {
	d := &s.admission.demand
	if d.time == 0 || d.offered < leastDemand && s.admission.live == 0 {
		return make([]placement.StageNeed, s.config.Spec.Stages)
	}
	return s.fleet.NeedsFor(d.lately())
}

func (s *Gateway) replicasNeeded() (most float64) {
	for _, need := range s.Needs() {
		most = max(most, need.Needed)
	}
	return most
}
