package cursor

import (
	"time"

	"fernhollow.example/baton/internal/wire"
)

// A cursor has its tier in the bits of its count of cached tokens from tierShift up. Older cursors have zeroes there.
const tierShift = 30

func (r Receipt) packCached() uint32 { return uint32(r.Cached) | uint32(r.Tier)<<tierShift }

func unpackCached(word uint32) (cached int, tier wire.Tier) {
	return int(word % (1 << tierShift)), max(wire.Tier(int32(word)>>tierShift), wire.Batch)
}

// window is Window for a cursor's tier. A stream gets no newer cursor while it waits.
func (r Receipt) window() time.Duration {
	if r.Tier == wire.Batch {
		return Window + wire.BatchPatience
	}
	return Window
}
