package steer

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// awaitedSiblings has a deadline for each choice that has been admitted with its request's first, and has yet to come.
// It counts against the gateway's own limits until then. It may go to another gateway, so it is awaited only briefly.
type awaitedSiblings []clock.Time

func (a *awaitedSiblings) add(count int, now clock.Time) {
	*a = append(*a, slices.Repeat([]clock.Time{now + wire.ClaimTime}, count)...)
}

func (a *awaitedSiblings) arrive() { *a = (*a)[min(len(*a), 1):] }

func (a *awaitedSiblings) count(now clock.Time) int {
	for len(*a) > 0 && (*a)[0] <= now {
		a.arrive()
	}
	return len(*a)
}
