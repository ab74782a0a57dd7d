package holder

import (
	"time"

	"fernhollow.example/baton/internal/wire"
)

// MaxExposed is the most of a stream's state that a loss may leave to be computed again, in the engine's time.
// A stream that has more gets a second copy, if a peer has a disk for it.
const MaxExposed = 2500 * time.Millisecond

// uncopiedBytes returns Stats.UncopiedBytes and Stats.SecondUncopiedBytes.
func (h *Holder) uncopiedBytes() (first, second int64) {
	for _, b := range h.bindings {
		if b.role != wire.Current || b.owner == nil || b.isBatch() || b.refills != nil {
			continue
		}
		best, next := b.longestCopies()
		first += int64(max(b.computed()-best, 0)) * int64(h.copyBytes)
		if time.Duration(b.computed())*h.costs.Bulk > MaxExposed {
			second += int64(max(b.computed()-next, 0)) * int64(h.copyBytes)
		}
	}
	return first, second
}

// longestCopies returns how many positions have been sent to the copy that has most, and to the one after it.
func (b *binding) longestCopies() (best, next int) {
	for _, f := range b.feeds {
		if f.copying {
			best, next = max(best, f.Next()), max(next, min(best, f.Next()))
		}
	}
	return best, next
}
