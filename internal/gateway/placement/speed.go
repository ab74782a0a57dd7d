package placement

import (
	"cmp"
	"time"
)

// This file compares the engines of a stage, so that each gets work in proportion to its speed.

const (
	// speedMemory evens out the noise in a holder's costs, which follow its last few calls.
	speedMemory = 5 * time.Second
	// Speeds within a factor of sameSpeed of the mean count as equal to it.
	sameSpeed = 1.2
)

// learnSpeeds compares the times that some peers would take for their average call.
func learnSpeeds(peers []*Holder, elapsed time.Duration) {
	positions := 0
	for _, h := range peers {
		positions += max(h.Report.RecentPositions, 1)
	}
	rate := func(h *Holder) float64 {
		return 1 / float64(max(h.Report.Call+h.Report.Position*time.Duration(positions/len(peers)), 1))
	}
	mean := 0.0
	for _, h := range peers {
		mean += rate(h) / float64(len(peers))
	}
	weight := float64(elapsed) / float64(elapsed+speedMemory)
	for _, h := range peers {
		h.Speed = (1-weight)*cmp.Or(h.Speed, 1) + weight*rate(h)/mean
	}
}

// speed is how many generations a holder should run for each one at an average peer.
func speed(h *Holder) float64 {
	if h.Speed == 0 || max(h.Speed, 1/h.Speed) < sameSpeed {
		return 1
	}
	return h.Speed
}
