package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"referee/testbed"
	"sync"

	"golang.org/x/sys/unix"
)

// trialVariable holds the trial that this process was started to perform.
const trialVariable = "SERVING_TRIAL"

// runAll runs as many trials at once as can have cores of their own.
func runAll(trials []trial, keep bool) ([]result, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	if allowed.Count() < faultCores {
		return nil, fmt.Errorf("a trial needs %d cores, and there are %d", faultCores, allowed.Count())
	}
	free := make(chan int, allowed.Count())
	for core := 0; len(free) < cap(free); core++ {
		if allowed.IsSet(core) {
			free <- core
		}
	}

	var (
		running  sync.WaitGroup
		mu       sync.Mutex
		results  []result
		failures []error
	)
	for _, t := range trials {
		for range min(scenes[t.Scene].cores(), cap(free)) {
			t.Cores = append(t.Cores, <-free)
		}
		running.Go(func() {
			found, err := t.isolated(keep)
			for _, core := range t.Cores {
				free <- core
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", t, err))
				return
			}
			results = append(results, found)
			fmt.Fprintf(os.Stderr, "%s: %s\n", t, found.detail())
		})
	}
	running.Wait()
	return results, errors.Join(failures...)
}

// isolated performs the trial in new namespaces. Its network has only loopback, and the kernel ends all of its
// processes with it.
func (t trial) isolated(keep bool) (found result, err error) {
	self, err := os.Executable()
	if err != nil {
		return found, err
	}
	if t.Dir, err = os.MkdirTemp("", "serving"); err != nil {
		return found, err
	}
	order, err := json.Marshal(t)
	if err != nil {
		return found, err
	}
	cmd := testbed.Tied(context.Background(), "taskset", "-c", testbed.CoreList(t.layout().client),
		"unshare", "--net", "--pid", "--mount-proc", "--kill-child", self)
	// No cloud's credentials or proxy's address is passed on.
	cmd.Env = []string{trialVariable + "=" + string(order), "PATH=" + os.Getenv("PATH"), "HOME=" + t.Dir, "TMPDIR=" + t.Dir}
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return found, fmt.Errorf("%w; its logs are in %s", err, t.Dir)
	}
	if keep {
		fmt.Fprintf(os.Stderr, "%s: logs are in %s\n", t, t.Dir)
	} else {
		defer os.RemoveAll(t.Dir)
	}
	err = json.Unmarshal(out, &found)
	return found, err
}
