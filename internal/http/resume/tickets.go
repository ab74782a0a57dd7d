package resume

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/ticket"
)

// A ticket counts only if its date is near some gateway's wall clock. Ours may be wrong, so tickets go by
// the time that the pulses tell.

// ticketFor returns the caller's ticket if gateways would count it, and otherwise a new one.
func (w *watch) ticketFor(given string) (text string, isNew bool) {
	clocks := w.gatewayClocks()
	near := func(date time.Time) func(time.Time) bool {
		return func(shows time.Time) bool { return shows.Sub(date).Abs() <= ticket.Lifetime }
	}
	if date, ok := ticket.Date(given); ok && slices.ContainsFunc(clocks, near(date)) {
		return given, false
	}
	now := time.Now()
	closest := slices.MinFunc(clocks, func(a, b time.Time) int { return cmp.Compare(a.Sub(now).Abs(), b.Sub(now).Abs()) })
	return ticket.NewAt(closest), true
}

// gatewayClocks returns what they show now, or what ours does if no gateway has said.
func (w *watch) gatewayClocks() (clocks []time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, g := range w.gateways {
		if !g.toldAt.IsZero() {
			clocks = append(clocks, g.told.Add(time.Since(g.toldAt)))
		}
	}
	if len(clocks) == 0 {
		return []time.Time{time.Now()}
	}
	return clocks
}
