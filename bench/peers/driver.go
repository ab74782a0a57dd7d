package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	leastWarmUp, mostWarmUp = time.Second, 20 * time.Second
	// stopLimit is how long every stream gets to show one more token, once the window has closed.
	stopLimit = 30 * time.Second
)

// A run is one peer under one load.
type run struct {
	Peer     string `json:"peer"`
	Streams  int    `json:"streams"`
	Bytes    int    `json:"bytes"`
	Replicas int    `json:"replicas"`
	// Delay is the idle time that each stage adds to a token. With none, streams go as fast as they can.
	Delay time.Duration `json:"delay_ns"`
}

// figures are what a run measured. The percentiles are of the time between one stream's tokens.
type figures struct {
	run
	P50       float64 `json:"p50_us"`
	P99       float64 `json:"p99_us"`
	Steps     float64 `json:"steps_per_s"`
	CPU       float64 `json:"cpu_us_per_step"`
	DriverCPU float64 `json:"driver_cpu_us_per_step"`
}

func (f figures) String() string {
	return fmt.Sprintf("peer=%s streams=%d bytes=%d replicas=%d delay=%v p50_us=%.1f p99_us=%.1f steps_per_s=%.0f cpu_us_per_step=%.3f (driver %.3f) tokens=ok",
		f.Peer, f.Streams, f.Bytes, f.Replicas, f.Delay, f.P50, f.P99, f.Steps, f.CPU, f.DriverCPU)
}

// The phases of a run.
const (
	warming = iota
	measuring
	stopping
)

// A stream is a closed loop: one generation after another.
type stream struct {
	tokens atomic.Int64
	sum    uint64
	_      [48]byte // one cache line each
}

// driver is the process at both ends of the pipeline.
type driver struct {
	run
	children []*child
	cleanUp  func()

	streams []stream
	phase   atomic.Int32
	live    sync.WaitGroup
	last    time.Time       // stream 0's latest token
	gaps    []time.Duration // and the times between its tokens
}

// measure does the run, and checks every token. If profiles names a folder, it gets CPU profiles.
func (r run) measure(window time.Duration, profiles string) figures {
	d := &driver{run: r, streams: make([]stream, r.Streams), last: time.Now(), cleanUp: func() {}}
	d.live.Add(r.Streams)
	peers[r.Peer].drive(d)
	d.warmUp()

	if profiles != "" {
		check(os.MkdirAll(profiles, 0o750))
		d.startProfiles(profiles)
	}
	d.phase.Store(measuring)
	before := d.sample()
	time.Sleep(window)
	after := d.sample()
	d.phase.Store(stopping)
	hang := time.AfterFunc(stopLimit, func() { log.Fatalf("%s: a stream hangs", r.Peer) })
	d.live.Wait()
	hang.Stop()
	d.stopChildren()
	d.cleanUp()

	if len(d.gaps) == 0 {
		log.Fatalf("%s: a stream got no token in %v", r.Peer, window)
	}
	if !d.verify() {
		log.Fatalf("%s: tokens differ from the in-process computation", r.Peer)
	}
	slices.Sort(d.gaps)
	steps := float64((after.tokens - before.tokens) * stages)
	micros := func(t time.Duration) float64 { return t.Seconds() * 1e6 }
	return figures{
		run: r,
		P50: micros(d.gaps[len(d.gaps)/2]), P99: micros(d.gaps[len(d.gaps)*99/100]),
		Steps:     steps / after.at.Sub(before.at).Seconds(),
		CPU:       micros(after.cpu-before.cpu) / steps,
		DriverCPU: micros(after.driverCPU-before.driverCPU) / steps,
	}
}

// warmUp lasts until the streams are past their first generation, which pays for growing each heap.
// Paced ones grow theirs during the ramp.
func (d *driver) warmUp() {
	if d.Delay > 0 {
		time.Sleep(d.ramp() + leastWarmUp)
		return
	}
	giveUp := time.Now().Add(mostWarmUp)
	time.Sleep(leastWarmUp)
	for d.sample().tokens < int64(d.Streams)*generationTokens && time.Now().Before(giveUp) {
		time.Sleep(100 * time.Millisecond)
	}
}

// record takes a stream's next token. It returns how many the stream has had, and whether to go on.
func (d *driver) record(index int, token uint32) (tokens int64, more bool) {
	s, phase := &d.streams[index], d.phase.Load()
	s.sum = fold(s.sum, token)
	tokens = s.tokens.Add(1)
	if index == 0 {
		now := time.Now()
		if phase == measuring {
			d.gaps = append(d.gaps, now.Sub(d.last))
		}
		d.last = now
	}
	if phase == stopping {
		d.live.Done()
	}
	return tokens, phase != stopping
}

type sample struct {
	at             time.Time
	tokens         int64
	cpu, driverCPU time.Duration
}

func (d *driver) sample() sample {
	s := sample{at: time.Now(), driverCPU: cpuTime(os.Getpid())}
	for i := range d.streams {
		s.tokens += d.streams[i].tokens.Load()
	}
	s.cpu = s.driverCPU
	for _, c := range d.children {
		s.cpu += cpuTime(c.cmd.Process.Pid)
	}
	return s
}

// verify recomputes every token of every generation.
func (d *driver) verify() bool {
	var (
		wrong atomic.Bool
		wg    sync.WaitGroup
	)
	for i := range d.streams {
		wg.Go(func() {
			if s := &d.streams[i]; s.sum != expected(i, s.tokens.Load()) {
				wrong.Store(true)
			}
		})
	}
	wg.Wait()
	return !wrong.Load()
}
