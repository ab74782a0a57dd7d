package main

import (
	"fmt"
	"syscall"
	"time"
)

// What every system is given.
const (
	workers    = 4
	tokenDelay = 40 * time.Millisecond

	faultCores   = 3
	faultStreams = 64
	faultTokens  = 200

	rampCores  = 8
	rampTokens = 1000
)

// A scene is what happens to a cluster under load.
type scene struct {
	name string
	// fault is nil in the scene that raises the load until the cluster falls behind.
	fault func(*cluster) error
	// after is how long clients go on starting streams once fault has returned.
	after time.Duration
}

// The longest come first, so that trials side by side end together.
var scenes = []scene{
	{"kill-store", func(c *cluster) error { return c.signal(c.store, syscall.SIGKILL) }, 75 * time.Second},
	{"freeze-worker", func(c *cluster) error { return c.signal(c.worker, syscall.SIGSTOP) }, 8 * time.Second},
	{"drain-worker", drainWorker, 2 * time.Second},
	{"pause-store", pauseStore, 4 * time.Second},
	{"kill-worker", func(c *cluster) error { return c.signal(c.worker, syscall.SIGKILL) }, 4 * time.Second},
	{"kill-front", func(c *cluster) error { return c.signal(c.front[0], syscall.SIGKILL) }, 4 * time.Second},
	{"no-fault", func(*cluster) error { return nil }, 4 * time.Second},
	{name: "throughput"},
}

func (s scene) ramps() bool { return s.fault == nil }

func (s scene) cores() int {
	if s.ramps() {
		return rampCores
	}
	return faultCores
}

func pauseStore(c *cluster) error {
	if err := c.signal(c.store, syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(10 * time.Second)
	return c.signal(c.store, syscall.SIGCONT)
}

// drainWorker returns once the worker has exited.
func drainWorker(c *cluster) error {
	if err := c.drain(c); err != nil {
		return err
	}
	return c.await(func() error {
		if left := len(processes(c.worker)); left != workers-1 {
			return fmt.Errorf("the drain left %d of %d workers", left, workers)
		}
		return nil
	})
}
