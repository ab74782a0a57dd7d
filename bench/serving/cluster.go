package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"referee/testbed"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// A setup is one system with one choice of settings.
type setup struct {
	name  string
	start func(*cluster) error
	// drain asks for one worker to leave gracefully.
	drain func(*cluster) error
	// expected returns the text of a prompt's first n tokens. It is nil if the engine's tokens are random.
	expected func(prompt string, n int) string
	// These are parts of the processes' command lines. All of front counts as the front end, and its first is killed.
	worker, store string
	front         []string
}

var setups = []setup{baton(false), baton(true), dynamo(false), dynamo(true), ray(false), ray(true)}

func setupName(system string, tuned bool) string {
	if tuned {
		return system + "-tuned"
	}
	return system
}

// A cluster is a setup's running processes. They end with this process, which is the first in their namespace.
type cluster struct {
	setup
	dir   string
	cores layout
	ports []string // where clients connect
	err   error    // from starting processes
}

// launch starts a process whose output goes to NAME.log. The next await reports any failure.
func (c *cluster) launch(name string, cores []int, env []string, line ...string) {
	log, err := os.Create(filepath.Join(c.dir, name+".log"))
	if err == nil {
		defer log.Close()
		cmd := testbed.Tied(context.Background(), append([]string{"taskset", "-c", testbed.CoreList(cores)}, line...)...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), log, log
		err = cmd.Start()
	}
	c.err = errors.Join(c.err, err)
}

// await tries check until it passes, for up to 90 s.
func (c *cluster) await(check func() error) error {
	if c.err != nil {
		return c.err
	}
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if err := check(); err == nil || time.Since(began) > 90*time.Second {
			return err
		}
	}
}

// bringUp returns once each front end has served a few streams.
func (c *cluster) bringUp() error {
	if err := c.start(c); err != nil {
		return err
	}
	for _, url := range slices.Repeat(c.urls(), workers) {
		err := c.await(func() error {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			return complete(ctx, url, "Hello", 2, func(string) {})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) urls() (urls []string) {
	for _, port := range c.ports {
		urls = append(urls, "http://127.0.0.1:"+port)
	}
	return urls
}

// processes returns the descendants whose command line has one of the parts, oldest first.
func processes(parts ...string) (pids []int) {
	for pid := range testbed.Family(os.Getpid()) {
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		line = bytes.ReplaceAll(line, []byte{0}, []byte{' '})
		if slices.ContainsFunc(parts, func(part string) bool { return bytes.Contains(line, []byte(part)) }) {
			pids = append(pids, pid)
		}
	}
	slices.Sort(pids)
	return pids
}

func (c *cluster) signal(part string, sig syscall.Signal) error {
	pids := processes(part)
	if len(pids) == 0 {
		return fmt.Errorf("%s has no process %q", c.name, part)
	}
	return syscall.Kill(pids[0], sig)
}

// pinFront confines a front end that the system started by itself.
func (c *cluster) pinFront() error {
	for _, pid := range processes(c.front...) {
		if _, err := testbed.Tool("", "taskset", "-apc", testbed.CoreList(c.cores.front), strconv.Itoa(pid)); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) frontCPU() (used time.Duration) {
	for _, pid := range processes(c.front...) {
		stat, _ := testbed.ReadStat(pid)
		used += stat.CPU
	}
	return used
}

func terminateWorker(c *cluster) error { return c.signal(c.worker, syscall.SIGTERM) }
