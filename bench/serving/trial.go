package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"referee/testbed"
	"syscall"
	"time"
)

// A trial is one scene, played once on a fresh cluster.
type trial struct {
	Scene, Setup int // indexes
	Cores        []int
	Dir          string
}

func (t trial) String() string { return scenes[t.Scene].name + " " + setups[t.Setup].name }

// A layout gives cores to the front ends, to the workers and the store, and to the client.
type layout struct{ front, back, client []int }

func (t trial) layout() layout {
	if !scenes[t.Scene].ramps() {
		return layout{t.Cores, t.Cores, t.Cores}
	}
	split := 1 + len(t.Cores)/2
	return layout{t.Cores[:1], t.Cores[1:split], t.Cores[split:]}
}

func (t trial) perform() (result, error) {
	found := result{Scene: t.Scene, Setup: t.Setup}
	if err := t.prepareNetwork(); err != nil {
		return found, err
	}
	scene := scenes[t.Scene]
	c := &cluster{setup: setups[t.Setup], dir: t.Dir, cores: t.layout(), ports: []string{"8000", "8001"}}
	if scene.ramps() {
		c.ports = c.ports[:1]
	}
	err := c.bringUp()
	if err != nil {
		return found, err
	}
	if scene.ramps() {
		found.Speed, err = ramp(c)
	} else {
		found.Tally, err = disturb(c, scene)
	}
	return found, err
}

// prepareNetwork brings loopback up, and keeps the peers' look-ups of names on it too.
func (t trial) prepareNetwork() error {
	if os.Getpid() != 1 {
		return errors.New("a trial runs only in namespaces of its own; unset " + trialVariable)
	}
	resolver := filepath.Join(t.Dir, "resolv.conf")
	if err := os.WriteFile(resolver, []byte("nameserver 127.0.0.1\n"), 0o600); err != nil {
		return err
	}
	if err := syscall.Mount(resolver, "/etc/resolv.conf", "", syscall.MS_BIND, ""); err != nil {
		return fmt.Errorf("mounting the trial's resolv.conf: %w", err)
	}
	_, err := testbed.Tool("", "ip", "link", "set", "lo", "up")
	return err
}

func disturb(c *cluster, s scene) (tally, error) {
	l := newLoad(c, faultTokens)
	l.grow(faultStreams)
	time.Sleep(2 * time.Second)
	l.beginTiming()
	if err := s.fault(c); err != nil {
		return tally{}, err
	}
	time.Sleep(s.after)
	return l.finish(), nil
}

// A speed is what a cluster delivered at one level of load.
type speed struct {
	Streams int
	Tokens  float64 // a second
	Busy    float64 // the share of its core that the front end used
}

// nextLevel takes large steps first, to save time.
func nextLevel(streams int) int {
	if streams < 1024 {
		return 2 * streams
	}
	return streams * 4 / 3
}

// ramp adds streams until they get under 70% of their tokens' rate, and returns the fastest level.
func ramp(c *cluster) (best speed, err error) {
	if err := c.pinFront(); err != nil {
		return best, err
	}
	l := newLoad(c, rampTokens)
	for streams := 128; streams <= 16384; streams = nextLevel(streams) {
		l.grow(streams)
		time.Sleep(time.Second)
		began, tokens, cpu := time.Now(), l.received.Load(), c.frontCPU()
		time.Sleep(2 * time.Second)
		took := time.Since(began).Seconds()
		level := speed{streams, float64(l.received.Load()-tokens) / took, (c.frontCPU() - cpu).Seconds() / took}
		if level.Tokens > best.Tokens {
			best = level
		}
		if level.Tokens < 0.7*float64(streams)/tokenDelay.Seconds() {
			break
		}
	}
	if l.abandon().Wrong > 0 {
		return best, errors.New("some streams had wrong tokens")
	}
	if best.Busy <= 0 {
		return best, errors.New("the front end did no work")
	}
	return best, nil
}
