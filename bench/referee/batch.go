package main

import "fmt"

// reportBatch prints what became of the batch work, and how much each tier computed before the first fault.
func (r *record) reportBatch() {
	if len(r.batch) == 0 {
		return
	}
	from, to := r.w.steadyFrom(), r.w.Duration.duration()
	for _, f := range r.faults {
		to = min(to, f.at)
	}
	rate := func(requests []*request) float64 {
		positions := 0
		for _, req := range requests {
			for i, at := range req.arrivals {
				switch {
				case at < from || at > to:
				case i == 0:
					positions += len(req.prompt)
				default:
					positions++
				}
			}
		}
		return float64(positions) / (to - from).Seconds()
	}
	outcomes := map[outcome]int{}
	for _, req := range r.batch {
		outcomes[req.outcome]++
	}
	fmt.Printf("batch requests %v; positions a second before any fault: %.0f of batch work, %.0f of the rest\n", outcomes, rate(r.batch), rate(r.requests))
}
