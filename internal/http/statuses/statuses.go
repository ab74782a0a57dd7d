// Package statuses counts a server's answers by their HTTP status.
package statuses

import (
	"maps"
	"sync"
)

// Counts is safe for concurrent use.
type Counts struct {
	mu       sync.Mutex
	byStatus map[int]uint64
}

// New starts some statuses at zero, so that the first of each shows as a rise.
func New(usual ...int) *Counts {
	c := &Counts{byStatus: map[int]uint64{}}
	for _, status := range usual {
		c.byStatus[status] = 0
	}
	return c
}

// Add counts one answer.
func (c *Counts) Add(status int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byStatus[status]++
}

// Read returns a copy of the counts.
func (c *Counts) Read() map[int]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.byStatus)
}
