package baton

import (
	"cmp"

	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/wire"
)

// Tier ranks a request. A greater one goes first, in admission and at every stage.
type Tier int8

const (
	// Batch work uses only what is idle. It is preempted when that is needed, and goes on later with
	// the same tokens. It fails with [ErrStalled] after ten minutes without progress.
	Batch = Tier(wire.Batch)
	// Standard is the zero value.
	Standard = Tier(wire.Standard)
	// Priority work is refused last, and its prompts pass the others.
	Priority = Tier(wire.Priority)
)

var tierNames = map[Tier]string{Batch: "batch", Standard: "standard", Priority: "priority"}

// String returns "batch", "standard" or "priority".
func (t Tier) String() string { return cmp.Or(tierNames[t], "unknown") }

func (t Tier) unlessStandard() string {
	if t == Standard {
		return ""
	}
	return t.String()
}

// Valid reports whether t is one of the three tiers.
func (t Tier) Valid() bool { return Batch <= t && t <= Priority }

// Tier returns the tier that the generation runs at.
func (s *Stream) Tier() Tier { return s.tier }

// tierOf lets no resume raise its cursor's tier, since load would not refuse it.
func tierOf(r *Request, brought cursor.Receipt) Tier {
	if r.Cursor == "" {
		return r.Tier
	}
	return min(r.Tier, Tier(brought.Tier))
}
