package call_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/call"
	"fernhollow.example/baton/transport"
	inprocess "fernhollow.example/baton/transport/memory"
)

// stepsOfAMove are in order. The state is the spare's from the first of committedSteps.
var (
	stepsOfAMove = []string{
		"old snapshots", "old has claimed the notice", "old releases the name", "old has released the name",
		"old has claimed the giver", "spare has claimed the name", "spare looks up the giver",
		"spare receives the state", "spare restores",
	}
	committedSteps = []string{"old releases the notice", "old has released the notice", "old releases the giver"}
)

func TestAFaultAtEachStepOfAMove(t *testing.T) {
	faults := map[string]func(*party){
		"stop": func(p *party) { p.stop() }, "pause": (*party).pause, "kill": (*party).kill, "unplug": (*party).unplug,
	}
	var cases sync.WaitGroup // they mostly wait for leases, so all run at once
	for i, step := range append(stepsOfAMove, committedSteps...) {
		for kind, fault := range faults {
			for _, victim := range []string{"old", "spare"} {
				// Only the crash of the side that has the state may lose it.
				committed := i >= len(stepsOfAMove)
				mayLose := victim == "old" && !committed || victim == "spare" && committed && kind != "stop"
				cases.Go(func() {
					t.Run(fmt.Sprintf("%s %s as %s", kind, victim, step), func(t *testing.T) {
						moveWithFault(newCluster(t), step, victim, fault, mayLose, kind == "kill" || kind == "unplug")
					})
				})
			}
		}
	}
	cases.Wait()
}

func (c *cluster) parties(report func(step string), names ...string) map[string]*party {
	shared := &unreaped{Directory: c.config.Directory}
	c.config.Directory, c.config.Transport = shared, inprocess.New()
	parties := map[string]*party{}
	for _, name := range names {
		p := &party{unreaped: shared, Transport: c.config.Transport, cluster: c}
		p.ctx, p.stop = context.WithCancel(c.ctx)
		p.padding, p.report = 8<<10, func(step string) { report(name + " " + step) }
		parties[name] = p
	}
	return parties
}

// await fails the test if it runs out of time first.
func (c *cluster) await(what string, done <-chan struct{}) {
	c.Helper()
	select {
	case <-done:
	case <-c.ctx.Done():
	}
	if c.ctx.Err() != nil {
		c.Fatalf("still waiting for %s", what)
	}
}

func moveWithFault(c *cluster, step, victim string, fault func(*party), mayLose, fatal bool) {
	var parties map[string]*party
	struck := make(chan struct{})
	strike := sync.OnceFunc(func() { fault(parties[victim]); close(struck) })
	parties = c.parties(func(reached string) {
		if reached == step {
			strike()
		}
	}, "old", "spare", "last")
	old, err := parties["old"].serve()
	c.must(err)
	c.expect(c.client("a"), "first", "1")

	moved := make(chan struct{})
	go func() {
		defer close(moved)
		if old.Move(parties["old"].ctx) != nil && old.Endpoint().Err() == nil {
			_ = old.Move(c.ctx) // the calls below judge it
		}
	}()
	go func() {
		if spare, err := parties["spare"].serve(); err == nil && parties["spare"].ctx.Err() != nil {
			_ = spare.Move(c.ctx)
		}
	}()
	c.await("the step", struck)
	go parties["last"].serve() //nolint:errcheck // it may never be needed
	if victim != "old" || !fatal {
		c.await("Move", moved)
	}
	client := c.client("b")
	got, err := client.Call(c.ctx, "counter", "second", nil)
	if err != nil || string(got) != "2" && !mayLose {
		c.Fatalf("the call after the move got %q and %v", got, err)
	}
	if string(got) == "2" {
		c.expect(client, "first", "1")
	}
}

func TestAMoveWhoseContextEndsInSnapshotGoesOn(t *testing.T) {
	t.Parallel()
	for _, step := range stepsOfAMove[:2] {
		c := newCluster(t)
		var old *party
		old = c.parties(func(reached string) {
			if reached == step {
				old.stop()
			}
		}, "old")["old"]
		server, err := old.serve()
		c.must(err)
		if err := server.Move(old.ctx); err == nil || server.Endpoint().Err() != nil {
			t.Fatalf("stopped as %s, the move got %v and the server %v", step, err, server.Endpoint().Err())
		}
		c.expect(c.client("a"), "first", "1")
	}
}

func TestServeFailsIfTheNameIsLostInRestore(t *testing.T) {
	t.Parallel()
	var only *party
	only = newCluster(t).parties(func(step string) {
		if step == "only restores" {
			only.pause()
		}
	}, "only")["only"]
	if _, err := only.serve(); err == nil {
		t.Error("Serve returned a server that has no name")
	}
}

func TestTheLongestNamesMove(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, length := range []int{235, 247, 248, 256} {
		name, next := strings.Repeat("n", length), &counter{}
		old, err := call.Serve(c.ctx, name, c.config, &counter{})
		c.must(err)
		served := make(chan struct{})
		go func() {
			defer close(served)
			if server, err := call.Serve(c.ctx, name, c.config, next); err == nil {
				server.Endpoint().Release(c.ctx)
			}
		}()
		c.must(old.Move(c.ctx))
		if <-served; string(next.restored) != "0" {
			t.Errorf("with a name of %d bytes, the spare got %q", length, next.restored)
		}
	}
}

// The caller hears nothing until two moves are over, and other replies have filled the first and last ledgers.
func TestAReplyIsKeptUntilItsCallerHasIt(t *testing.T) {
	c := newCluster(t)
	c.config.Transport = inprocess.New()
	deaf := &deafTransport{Transport: c.config.Transport}
	large := func(call.Request) ([]byte, error) { return make([]byte, call.MaxBody), nil }
	service, entered, release := holding()
	hold := service.before
	service.before = func(r call.Request) ([]byte, error) {
		if r.ID == "held" {
			return hold(r)
		}
		return large(r)
	}
	server, other, behind := c.serve(service), c.client("other"), *c
	behind.config.Transport = deaf
	held := c.startHeld(behind.client("deaf"))
	<-entered
	deaf.Lock()
	close(release)
	for holder, others := range []int{65, 0, 65} {
		if holder > 0 {
			next := c.spare(&counter{before: large})
			c.must(server.Move(c.ctx))
			server = next()
		}
		for i := range others {
			_, err := other.Call(c.ctx, "counter", fmt.Sprint(holder, "/", i), nil)
			c.must(err)
		}
	}
	deaf.Unlock()
	if got, err := held(); err != nil || string(got) != "1" {
		t.Errorf("the call got %d bytes and %v", len(got), err)
	}
}

// deafTransport receives nothing on the connections that it dials while it is locked.
type deafTransport struct {
	transport.Transport
	sync.RWMutex
}

func (d *deafTransport) Dial(ctx context.Context, address string) (transport.Conn, error) {
	conn, err := d.Transport.Dial(ctx, address)
	return deafConn{conn, d.RLocker()}, err
}

type deafConn struct {
	transport.Conn
	hearing sync.Locker
}

func (c deafConn) Receive() ([]byte, error) {
	frame, err := c.Conn.Receive()
	c.hearing.Lock()
	defer c.hearing.Unlock()
	return frame, err
}

// Each whole copy of a large state can stop a process for longer than its lease.
func TestAMoveCopiesALargeStateLittle(t *testing.T) {
	const size = 64 << 20
	c := newCluster(t)
	service := &counter{}
	server, next := c.serve(&fixedState{state: append(bytes.Repeat([]byte(" "), size), '7')}), c.spare(service)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.must(server.Move(c.ctx))
	next()
	runtime.ReadMemStats(&after)
	copies := float64(after.TotalAlloc-before.TotalAlloc) / size
	if copies > 6 || len(service.restored) != size+1 {
		t.Errorf("the move allocated the state %.1f times, and %d bytes arrived", copies, len(service.restored))
	}
	c.expect(c.client("a"), "first", "8")
}

type fixedState struct {
	counter
	state []byte
}

func (s *fixedState) Snapshot() ([]byte, error) { return s.state, nil }

func TestASpareThatLosesTheDirectoryInRestoreLeavesTheStateOnOffer(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var parties map[string]*party
	var cut atomic.Bool
	lapsed := make(chan struct{})
	lapse := sync.OnceFunc(func() {
		time.Sleep(time.Second) // its lease and its links outlast the cut by a while
		parties["spare"].unplug()
		close(lapsed)
	})
	parties = c.parties(func(step string) {
		if step == "spare restores" {
			cut.Store(true)
		} else if cut.Load() && strings.HasPrefix(step, "spare looks up") {
			lapse()
		}
	}, "old", "spare", "last")
	old, err := parties["old"].serve()
	c.must(err)
	c.expect(c.client("a"), "first", "1")
	go old.Move(c.ctx)          //nolint:errcheck // the call below judges it
	go parties["spare"].serve() //nolint:errcheck // it never returns
	c.await("the cut", lapsed)
	_, err = parties["last"].serve()
	c.must(err)
	c.expect(c.client("b"), "second", "2")
}
