package cluster

import (
	"strconv"

	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/tuning"
)

// memoryFlags gives a stage that is about to start its share of the machine's memory.
func (c *Cluster) memoryFlags(s *slot) []string {
	if !c.config.ShareMemory || s.role != roster.Stage {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return []string{"--memory=" + strconv.FormatInt(c.memoryShare(), 10)}
}

// shareMemory tells every stage its share, after the number of replicas has changed.
func (c *Cluster) shareMemory() {
	if !c.config.ShareMemory {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	share := c.memoryShare()
	for _, s := range c.slots {
		if s.role != roster.Stage {
			continue
		}
		for _, p := range s.running {
			p.sendMemory(share)
		}
	}
}

// memoryShare is called with c.mu held.
func (c *Cluster) memoryShare() int64 { return tuning.SharedMemory(c.replicas * c.config.Stages) }
