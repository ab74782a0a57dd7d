package dashboard

import (
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton"
)

const (
	maxWaves = 50
	// maxNamed is how many of a wave's holders are remembered, on each side.
	maxNamed = 64
	// waveGap is the pause after which moves for the same reason start a new wave.
	waveGap = 2 * time.Second
	// Rebalancing trickles on for minutes. In short waves it would push the failures off the list.
	rebalancing    = "rebalancing"
	rebalancingGap = time.Minute
)

// wave is the moves that had one reason at one time, as when a stage or a whole host dies.
type wave struct {
	Began  int64  `json:"began"`
	Ended  int64  `json:"ended"`
	Reason string `json:"reason"`
	// Planned is for moves that no failure caused.
	Planned bool     `json:"planned"`
	Count   int      `json:"count"`
	From    []string `json:"from"`
	To      []string `json:"to"`
}

// Moves groups a gateway's latest moves. The zero value is ready for use.
type Moves struct {
	mu    sync.Mutex
	waves []wave // newest first
}

// Add is a gateway's OnMove hook.
func (m *Moves) Add(move baton.Move) {
	at, gap := move.At.UnixMilli(), waveGap
	if move.Reason == rebalancing {
		gap = rebalancingGap
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.IndexFunc(m.waves, func(w wave) bool { return w.Reason == move.Reason })
	if i < 0 || at-m.waves[i].Ended > gap.Milliseconds() {
		fresh := wave{Began: at, Reason: move.Reason, Planned: move.Reason == rebalancing || move.Reason == "it was draining"}
		i, m.waves = 0, slices.Insert(m.waves[:min(len(m.waves), maxWaves-1)], 0, fresh)
	}
	w := &m.waves[i]
	w.Ended, w.Count, w.From, w.To = at, w.Count+1, including(w.From, move.From.Name), including(w.To, move.To.Name)
}

// including only ever appends, so a copy of a wave stays valid.
func including(names []string, name string) []string {
	if len(names) == maxNamed || slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

func (m *Moves) recent() []wave {
	m.mu.Lock()
	defer m.mu.Unlock()
	return append([]wave{}, m.waves...)
}
