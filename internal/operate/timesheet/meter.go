package timesheet

import (
	"context"
	"encoding/json"
	"sync"
	"time"
)

// period is how often a process reads its totals while nobody asks. A sheet goes back to the reading before the last.
const period = 5 * time.Second

// Meter makes a process's sheets. It is safe for concurrent use.
type Meter struct {
	read func() *Totals

	mu           sync.Mutex
	older, newer *Totals
	life         Life
}

// Start runs the meter until ctx ends. It makes one call of read at a time.
func (m *Meter) Start(ctx context.Context, read func() *Totals) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.read, m.newer = read, read()
	m.older = m.newer
	go func() {
		for ticks := time.Tick(period); ; {
			select {
			case <-ticks:
				m.turnPage()
			case <-ctx.Done():
				return
			}
		}
	}()
}

func (m *Meter) turnPage() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.older, m.newer = m.newer, m.read()
	sheet := m.newer.since(m.older)
	m.life.Spent.Add(sheet.Spent)
	for _, link := range sheet.Links {
		m.life.Bytes += link.Bytes
	}
}

// Sheet returns the present sheet, in JSON. It is empty before Start.
func (m *Meter) Sheet() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.read == nil {
		return []byte("{}")
	}
	now := m.read()
	sheet := now.since(m.older)
	sheet.Links, sheet.Life = sample(sheet.Links), m.life
	sheet.Life.EngineCPU, sheet.Life.EngineMemory = now.Engine.Ran, now.Engine.Resident
	encoded, _ := json.Marshal(sheet) // plain fields cannot fail
	return encoded
}
