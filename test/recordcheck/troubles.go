package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// This file has the faults of engines and disks.

// engineTroubles are in the order of recmodel's signals, from firstSignal on.
var engineTroubles = []string{"slowcall", "slowengine", "hang", "failcall", "crash", "slowcopy", "hangcopy", "failcopy", "spin"}

const firstSignal = 40

func (j *injection) troubleEngine(p *proc, verb string) {
	fatal := slices.Contains([]string{"hang", "spin", "hangcopy", "crash"}, verb)
	if fatal {
		j.expect(p)
		rec.add(func(r *Record) { r.Hits = append(r.Hits, Hit{Pid: p.pid, How: "crashed", From: now()}) })
	}
	earlier := p.failures()
	j.signal(p, syscall.Signal(firstSignal+slices.Index(engineTroubles, verb)))
	switch {
	case verb == "slowengine":
		time.Sleep(4 * time.Second)
	case !fatal:
		time.Sleep(1600 * time.Millisecond)
	case !await(5*time.Second, func() bool { return p.failures() > earlier }): // it is idle
		j.signal(p, syscall.SIGKILL)
		<-p.done
	case !await(30*time.Second, p.exited):
		rec.note("no-exit", "%s: pid %d still runs after 30 s", j.Kind, p.pid)
		j.signal(p, syscall.SIGKILL)
		<-p.done
	}
}

func (p *proc) failures() int {
	data, _ := os.ReadFile(file(fmt.Sprint("failures-", p.pid)))
	return strings.Count(string(data), "\n")
}

// storeFile returns the link in /proc to a stage's store, and the name that the file had.
func (p *proc) storeFile() (link, name string) {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.pid))
	for _, link := range links {
		if name, _ := os.Readlink(link); strings.HasPrefix(name, file("store")) {
			return link, strings.TrimSuffix(name, " (deleted)")
		}
	}
	return "", ""
}

// damageStore cuts a stage's file in half, or changes a byte in about every 64 KiB of it.
func damageStore(p *proc, truncate bool) {
	link, _ := p.storeFile()
	store, err := os.OpenFile(link, os.O_WRONLY, 0)
	if err != nil { // the process has ended
		return
	}
	defer store.Close()
	info, err := store.Stat()
	must(err)
	if truncate {
		must(store.Truncate(info.Size() / 2))
		return
	}
	for at := rand.Int64N(128 << 10); at < info.Size(); at += rand.Int64N(128 << 10) {
		_, err = store.WriteAt([]byte{0x5a}, at)
		must(err)
	}
}

// troubleDisk fails or delays the system calls that only a stage's store makes.
func (j *injection) troubleDisk(p *proc, verb string) {
	const calls = "pread64,pwrite64,fallocate,ftruncate,sync_file_range"
	injected := map[string]string{
		"fulldisk": "pwrite64:error=ENOSPC",
		"baddisk":  calls + ":error=EIO",
		"slowdisk": calls + ":delay_enter=100ms",
		"hungdisk": calls + ":delay_enter=100s",
	}[verb]
	_, name := p.storeFile()
	if name == "" {
		return
	}
	cmd := exec.Command("strace", "-f", "-A", "-o", file(fmt.Sprint("strace-", p.pid)), "-e", "signal=none", "-e", "trace="+calls, "-e", "inject="+injected, "-P", name, "-p", fmt.Sprint(p.pid))
	must(j.run(cmd))
	stop := time.AfterFunc(j.hold, func() { _ = cmd.Process.Kill() })
	if err := cmd.Wait(); stop.Stop() && err != nil && !p.exited() {
		must(fmt.Errorf("strace: %w", err))
	}
}
