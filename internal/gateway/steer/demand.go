package steer

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file measures what clients ask for, for an autoscaler.

const (
	demandMemory = 10 * time.Second
	// leastDemand is what is left of one request after three times demandMemory.
	leastDemand = 0.05
)

// demand is sums that fade with demandMemory.
type demand struct {
	time                    float64 // in seconds
	offered, taken, prompts float64 // requests, requests and positions
	live, others            float64 // generations times seconds
	// length and output are those of a typical generation at its end.
	length, output float64
	unread         uint64
	ends           int
	age            time.Duration
	refusals       *[maxRemembered]countedRefusal
}

// countedRefusal keeps a request's retries from counting as new demand, until that has nearly faded.
type countedRefusal struct {
	request uint64
	until   time.Duration // by demand.age
}

func (d *demand) observe(live, others int, elapsed time.Duration) {
	elapsed = min(elapsed, demandMemory)
	left := math.Exp(-float64(elapsed) / float64(demandMemory))
	d.time, d.live = d.time*left+elapsed.Seconds(), d.live*left+float64(live)*elapsed.Seconds()
	d.age, d.others = d.age+elapsed, d.others*left+float64(others)*elapsed.Seconds()
	d.offered, d.taken, d.prompts = d.offered*left, d.taken*left, d.prompts*left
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

// offer counts a request, unless it was refused a moment ago. It returns the request's place in the table.
func (d *demand) offer(request wire.Key, prompt int) *countedRefusal {
	if d.refusals == nil {
		d.refusals = new([maxRemembered]countedRefusal)
	}
	seen := &d.refusals[request[0]%maxRemembered]
	if seen.request != request[1] || d.age >= seen.until {
		*seen = countedRefusal{request[1], d.age + 2*demandMemory}
		d.offered, d.prompts = d.offered+1, d.prompts+float64(prompt)
	}
	return seen
}

func (d *demand) refused(request wire.Key, prompt int) { d.offer(request, prompt) }

func (d *demand) accepted(request wire.Key, prompt int) {
	*d.offer(request, prompt) = countedRefusal{}
	d.taken++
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
	return placement.Demand{
		Requests: d.offered / d.time, Prompts: d.prompts / d.time, Length: d.length, Output: d.output, Live: d.live / d.time, Others: d.others / d.time,
	}
}

func (s *Gateway) observeDemand(now clock.Time) {
	a, live, others := &s.admission, s.admission.live, s.fleet.Others()
	if !s.links.Leased(now) || s.health.LacksStage() { // they pile up, which is no sign of more demand
		live, others = 0, 0
	}
	a.demand.observe(live, others, now-a.observedAt)
	if s.config.RefusedUnread != nil {
		a.demand.refusedUnread(s.config.RefusedUnread())
	}
}

func (s *Gateway) replicasNeeded() float64 {
	d := &s.admission.demand
	if d.time == 0 || d.offered < leastDemand && s.admission.live == 0 {
		return 0
	}
	return s.fleet.ReplicasFor(d.lately())
}
