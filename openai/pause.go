package openai

import (
	"sync/atomic"
	"time"
)

const (
	refusalPause, pauseMemory = 500 * time.Millisecond, 10 * time.Second
	// manyRefusals in one period can fill a network.
	manyRefusals = 10
)

// pause delays refusals while the network is full, and for pauseMemory after. Refused requests fill the
// network too, and this slows the clients that ask again at once.
type pause struct {
	applies  atomic.Bool
	refusals atomic.Int32 // in this period
	until    time.Time
}

// await comes before a refusal. It calls prepare before any wait.
func (p *pause) await(prepare func()) {
	p.refusals.Add(1)
	if p.applies.Load() {
		prepare()
		time.Sleep(refusalPause)
	}
}

// endPeriod is told whether the network towards clients is full. The way in, which requests fill, shows
// only in the queues of the links to stages.
func (p *pause) endPeriod(full bool, linkQueue func() time.Duration) {
	now, many := time.Now(), p.refusals.Swap(0) > manyRefusals
	// While there are many, the pause may be all that keeps the network from filling.
	if full || many && (p.applies.Load() || linkQueue() > 2*maxQueue) {
		p.until = now.Add(pauseMemory)
	}
	p.applies.Store(now.Before(p.until))
}
