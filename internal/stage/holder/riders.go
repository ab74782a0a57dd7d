package holder

import "fernhollow.example/baton/internal/wire"

// This file lets an heir make its new copy beside its prompt's calls, though those are all watched.
//
// What the heir has imported has been exported before, so that is not what ends engines. Such an export, a rider,
// runs only while its own generation is in the call, and so a crash puts the blame on nobody else. A generation
// that is suspected of more than being there when a holder died has no riders.

// runsWatchedSteps reports whether the side job may have nothing but a rider.
func (h *Holder) runsWatchedSteps() bool { return h.job.phase == jobRunning && h.job.watched }

// Repeats reports whether an export's next positions have been exported before. Those of a shared prefix may not have.
func (e Export) Repeats() bool {
	return e.feed != nil && e.feed.Next() < e.from.loadTo && e.from.base == nil && !e.from.isolation.Transfers
}

func (h *Holder) nextRider() (rider Export, found bool) {
	if !h.runsWatchedSteps() || h.job.level != wire.Announced {
		return rider, false
	}
	for _, b := range h.job.bindings {
		for _, f := range b.feeds {
			rider = Export{b, f}
			if b.announced && f.copying && rider.Repeats() && !f.exporting && !b.stateless &&
				min(h.copyable(b, f), f.Credit) > f.Next() && h.takesExports(f.Link) {
				return rider, true
			}
		}
	}
	return rider, false
}

// HasRider reports whether AddRider would add one.
func (h *Holder) HasRider() bool {
	_, found := h.nextRider()
	return found
}

// AddRider is a verb. It adds up to some positions of a rider to the side job.
func (h *Holder) AddRider(most int) int {
	e, found := h.nextRider()
	if !found || !h.side.open || !h.side.Empty() {
		return 0
	}
	h.startCopy(e.from, e.feed, min(h.exportSize(most), e.from.loadTo-e.feed.Next()))
	h.side.rides, h.side.open = true, false
	return h.side.transferred
}
