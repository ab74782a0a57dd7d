package jury

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file lets a lease run again that has lapsed while the directory was away, as all do when the network stalls.
// Most of a jury vouches only if the name has not been freed, so that is as safe as extending a running lease.

// paused reports whether the process has missed its turn to ask by far.
func (c *Court) paused(now clock.Time) bool { return now-c.askAt > c.tenure.length/2 }

func (c *Court) notePause(now clock.Time) {
	if c.paused(now) {
		c.wokeAt = now
	}
}

// mayAsk keeps a stage fenced that has paused past its lease. A gateway goes on, since it may have no peer.
func (c *Court) mayAsk(now clock.Time) bool {
	fenced := c.config.Juror.ID == 0 && c.wokeAt >= c.tenure.Until()
	return now < c.tenure.Until() || !fenced && c.tenure.mayResume(now)
}

// vouchesAfterLapse leaves a lapsed holder to the directory if there is any sign of that, since a voucher would keep
// the name from a successor. A juror that has just woken has had no time to hear from it.
func (c *Court) vouchesAfterLapse(holder link.Peer, now clock.Time) bool {
	if e := c.docket.entries[holder.Name]; e == nil || e.Epoch != holder.Epoch || e.absentAt != 0 {
		return false
	}
	return c.DirectoryIsLate(now) && !c.paused(now) && now-c.wokeAt >= c.askEvery()
}
