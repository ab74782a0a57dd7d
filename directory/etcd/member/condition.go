package member

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	// reportInterval is the least time between two complaints that the member does not serve.
	reportInterval = 5 * time.Second
	// listsInterval is the same for lists of peers that differ.
	listsInterval = time.Minute
)

// condition is why the member does not serve, for its log, its clients and its readiness probe.
type condition struct {
	mu       sync.Mutex
	cause    error     // nil while it serves
	reported time.Time // when the cause arose or was last logged
	logged   bool

	listsReported time.Time // only the supervisor uses it
}

func (c *condition) problem() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cause
}

// note sets the cause, and logs nothing.
func (c *condition) note(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cause, c.reported, c.logged = cause, time.Now(), false
}

// report sets the cause, and logs it once the member has been out of service for a while.
func (c *condition) report(log *slog.Logger, cause error) {
	c.mu.Lock()
	if c.cause == nil {
		c.reported = time.Now()
	}
	due, over := cause != nil && time.Since(c.reported) > reportInterval, cause == nil && c.logged
	if due || over {
		c.reported, c.logged = time.Now(), due
	}
	c.cause = cause
	c.mu.Unlock()

	if due {
		log.Warn("the directory member is not serving", "cause", cause)
	} else if over {
		log.Info("the directory member is serving again")
	}
}

// compareLists warns while the voters are not those in this member's list, or another's list differs.
func (c *condition) compareLists(log *slog.Logger, self standing, others []standing) {
	unlisted := slices.DeleteFunc(self.Voters.names(), func(name string) bool { return !self.leavesOut(name) })
	if len(unlisted) == 0 && !slices.ContainsFunc(others, self.listDiffers) || time.Since(c.listsReported) < listsInterval {
		return
	}
	c.listsReported = time.Now()
	log.Warn("the members have different lists of peers; a member that any list leaves out loses its place when it stops",
		"here", self.Listed, "voters", self.Voters.names())
}

// Ready returns nil while the member takes clients and knows the leader, and otherwise the reason.
func (m *Member) Ready() error {
	if err := m.condition.problem(); err != nil {
		return err
	}
	if !m.standing().Serving {
		return errors.New("it knows no leader")
	}
	return nil
}

// Stats are a member's present figures.
type Stats struct {
	Name             string
	Serving, Leading bool
	// Voters is the size of the directory, as this member last saw it.
	Voters int
	// StoreBytes is the size of the database, and DiskFreeBytes the room beside it.
	StoreBytes, DiskFreeBytes int64
	// Flush is how long the disk took for the last flush that the member timed.
	Flush time.Duration
}

// Stats returns the present figures.
func (m *Member) Stats() Stats {
	self := m.standing()
	stats := Stats{
		Name: self.Name, Serving: m.Ready() == nil, Leading: self.Leading, Voters: len(self.Voters), Flush: self.Flushes[1],
	}
	stats.DiskFreeBytes, _ = m.disk.free() // zero, if the disk is gone
	if server := m.server.Load(); server != nil {
		stats.StoreBytes = server.etcd.Backend().Size()
	}
	return stats
}
