package steer

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/wire"
)

// This file works out how many replicas the demand needs, for an autoscaler. It goes by what is asked
// and what that costs, and not by how busy holders are: an engine that batches is always busy.

const (
	demandMemory = 10 * time.Second
	// targetUse is how full the needed replicas would be. The rest is for bursts and for a lost machine.
	targetUse = 0.7
	// leastDemand is what is left of one request after three times demandMemory.
	leastDemand = 0.05
)

// demand is sums that fade with demandMemory.
type demand struct {
	time                    float64 // in seconds
	offered, taken, prompts float64 // requests, requests and positions
	live                    float64 // generations times seconds
	// length and output are those of a typical generation at its end.
	length, output float64
	ends           int
	refusals       *[maxRemembered]uint32 // keeps a retry from counting as new demand
}

func (d *demand) observe(live int, elapsed time.Duration) {
	elapsed = min(elapsed, demandMemory)
	left := math.Exp(-float64(elapsed) / float64(demandMemory))
	d.time, d.live = d.time*left+elapsed.Seconds(), d.live*left+float64(live)*elapsed.Seconds()
	d.offered, d.taken, d.prompts = d.offered*left, d.taken*left, d.prompts*left
}

func (d *demand) ended(length, output int) {
	d.ends = min(d.ends+1, 256)
	d.length += (float64(length) - d.length) / float64(d.ends)
	d.output += (float64(output) - d.output) / float64(d.ends)
}

// offer counts a request, unless it was refused a moment ago. It returns the request's place in the table.
func (d *demand) offer(request wire.Key, prompt int) *uint32 {
	if d.refusals == nil {
		d.refusals = new([maxRemembered]uint32)
	}
	seen := &d.refusals[request[0]%maxRemembered]
	if *seen != uint32(request[1])|1 {
		d.offered, d.prompts = d.offered+1, d.prompts+float64(prompt)
	}
	return seen
}

func (d *demand) refused(request wire.Key, prompt int) {
	*d.offer(request, prompt) = uint32(request[1]) | 1
}

func (d *demand) accepted(request wire.Key, prompt int) {
	*d.offer(request, prompt) = 0
	d.taken++
}

// spacing is the recent time between two accepted requests.
func (d *demand) spacing() time.Duration {
	return time.Duration(d.time / (d.taken + 1) * float64(time.Second))
}

// replicasNeeded goes by whichever is shortest at any stage: the engine's time, generations or memory.
func (s *Gateway) replicasNeeded() (needed float64) {
	d := &s.admission.demand
	if d.time == 0 {
		return 0
	}
	live := d.live / d.time * max((d.offered+1)/(d.taken+1), 1)
	for stage := range s.config.Spec.Stages {
		var time, generations, memory, holders float64
		for _, h := range s.fleet.Column(stage) {
			r := &h.Report
			if h.Verdict > health.Draining || r.Bulk == 0 {
				continue
			}
			// An engine has at most a core, and less where more of them share a machine than it has cores.
			sharers := 1.0
			if r.Cores > 0 && s.health.Machines() {
				sharers = max(float64(len(h.Neighbours()))/float64(r.Cores), 1)
			}
			holders++
			time += sharers * (d.prompts*r.Bulk.Seconds() + d.offered*d.output*r.Position.Seconds()) / d.time
			generations += live / float64(s.fleet.MaxLive(h))
			memory += live * float64(wire.Reservation(s.config.Spec, stage, int(d.length))) / float64(max(r.Memory, 1))
		}
		if holders == 0 && d.offered > leastDemand { // nothing tells the cost, so all gateways together ask for one replica
			needed = max(needed, 1/float64(s.fleet.Gateways()))
		}
		needed = max(needed, max(time, generations, memory)/max(holders, 1)/targetUse)
	}
	return needed
}
