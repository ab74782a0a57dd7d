package health

import "time"

// This file says how long the gateway can wait for a silent machine, and still give every stream its next token in time.

const (
	// promisedWait is the five seconds of the promise, less half a second for what no report shows.
	promisedWait = 4500 * time.Millisecond
	// takeoverCalls is what a token may need at each stage: the call that is running, one to catch up, and its own.
	takeoverCalls = 3
)

// timeToSpare is what the promise leaves once a machine's work has been taken over, going by the latest reports.
func (d *Detector) timeToSpare(m *domain) time.Duration {
	var ring, rebuild time.Duration
	for _, stage := range d.byStage {
		var call, exposed, loads time.Duration
		heirs := 0
		for _, h := range stage {
			call = max(call, h.Report.RecentTime, h.Report.Lag)
			if h.domain == m {
				exposed += h.Report.Exposed
			} else if h.Verdict <= Broken {
				heirs, loads = heirs+1, max(loads, h.Report.Loads)
			}
		}
		ring += takeoverCalls*call + d.config.StepDelay
		rebuild = max(rebuild, exposed/time.Duration(max(heirs, 1))+loads)
	}
	return promisedWait - ring - rebuild
}
