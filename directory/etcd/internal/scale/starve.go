package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"fernhollow.example/baton/directory/etcd/internal/testbed"
)

// starve moves all members onto one core, beside some busy processes, and freezes them for a moment.
// A directory that can carry its holders on that core must also be able to get them back.
func starve(ctx context.Context, members testbed.Cluster, holders shards, opts options) error {
	core, err := lastCore()
	if err != nil {
		return err
	}
	for _, member := range members {
		if err := exec.CommandContext(ctx, "taskset", "-apc", core, fmt.Sprint(member.PID())).Run(); err != nil {
			return fmt.Errorf("taskset: %w", err)
		}
	}
	for range opts.Hogs {
		hog := exec.CommandContext(ctx, "taskset", "-c", core, "sh", "-c", "while kill -0 $PPID; do :; done")
		if err := hog.Start(); err != nil {
			return err
		}
		defer func() { _, _ = hog.Process.Kill(), hog.Wait() }() // it reports the signal
	}
	if err := printWaiting(ctx, "starved", holders, func() int { return 0 }, opts.Steady); err != nil {
		return err
	}
	members.Signal(syscall.SIGSTOP)
	err = pause(ctx, downTime)
	members.Signal(syscall.SIGCONT)
	config, configErr := members.Config()
	if err := errors.Join(err, configErr); err != nil {
		return err
	}
	var joined atomic.Int64
	for i := range opts.Newcomers {
		go func() {
			if _, err := join(ctx, config, fmt.Sprint("newcomer/", i)); err == nil {
				joined.Add(1)
			}
		}()
	}
	absent := func() int { return opts.Newcomers - int(joined.Load()) }
	return printWaiting(ctx, fmt.Sprint("after a freeze of ", downTime), holders, absent, opts.Recovery)
}

func lastCore() (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	status, err := self.NewStatus()
	if err != nil {
		return "", err
	}
	return fmt.Sprint(status.CpusAllowedList[len(status.CpusAllowedList)-1]), nil
}

func printWaiting(ctx context.Context, when string, holders shards, absent func() int, period time.Duration) error {
	var counts []int
	for range period / time.Second {
		if err := pause(ctx, time.Second); err != nil {
			return err
		}
		now, err := holders.verdict()
		if err != nil {
			return err
		}
		counts = append(counts, now.Lost+now.Waiting+absent())
	}
	fmt.Printf("holders with no lease, each second, %s: %v\n", when, counts)
	return nil
}
