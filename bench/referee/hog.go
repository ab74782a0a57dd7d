package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"referee/testbed"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// hogVariable turns the referee into a noisy neighbour. It holds the share of a core to take.
const hogVariable = "REFEREE_HOG"

// squeeze runs a hog on each core of the machines for a while. Its priority gets it its share, however many others want the core.
func squeeze(ctx context.Context, machines []*machine, share float64, lasts time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	var failures error
	for _, m := range machines {
		for _, core := range m.Cores {
			cmd := testbed.Tied(ctx, "nice", "-n", "-40", "taskset", "-c", strconv.Itoa(core), fmt.Sprintf("/proc/%d/exe", os.Getpid()))
			cmd.Env = append(os.Environ(), fmt.Sprintf("%s=%g", hogVariable, share))
			wg.Go(func() {
				if out, err := cmd.CombinedOutput(); ctx.Err() == nil || len(out) > 0 {
					mu.Lock()
					defer mu.Unlock()
					failures = errors.Join(failures, fmt.Errorf("the hog on core %d ended with %v: %s", core, cmd.ProcessState, out), err)
				}
			})
		}
	}
	wg.Wait()
	return failures
}

// beHog never returns in a process that squeeze started. It spins for its share of every 20 ms.
func beHog() {
	share, err := strconv.ParseFloat(os.Getenv(hogVariable), 64)
	if err != nil {
		return
	}
	const period = 20 * time.Millisecond
	for start, due := time.Now(), period; ; due += period {
		for ownCPU() < time.Duration(share*float64(due)) { //nolint:revive // spinning is the point
		}
		time.Sleep(due - time.Since(start))
	}
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
