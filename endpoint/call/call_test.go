package call_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint"
	"fernhollow.example/baton/endpoint/call"
	inprocess "fernhollow.example/baton/transport/memory"
)

// counter counts its calls. It knows nothing of ids, so one that ran twice would show.
type counter struct {
	count    atomic.Int64
	restored []byte
	padding  int                                // added to the snapshot
	before   func(call.Request) ([]byte, error) // if it returns either, that is the reply
	refusal  error                              // of Restore and Snapshot
}

func (c *counter) Restore(state []byte) error {
	c.restored = state
	count, _ := strconv.ParseInt(string(bytes.TrimSpace(state)), 10, 64)
	c.count.Store(count)
	return c.refusal
}

func (c *counter) Handle(_ context.Context, r call.Request) ([]byte, error) {
	if c.before != nil {
		if reply, err := c.before(r); reply != nil || err != nil {
			return reply, err
		}
	}
	return fmt.Append(nil, c.count.Add(1)), nil
}

func (c *counter) Snapshot() ([]byte, error) {
	return fmt.Append(bytes.Repeat([]byte(" "), c.padding), c.count.Load()), c.refusal
}

type cluster struct {
	testing.TB
	ctx    context.Context
	config endpoint.Config
}

func newCluster(t testing.TB) *cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return &cluster{t, ctx, endpoint.Config{Directory: memory.New(0), Logger: slog.New(slog.DiscardHandler)}}
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// spare starts a server, and returns a function that waits for it to have the name.
func (c *cluster) spare(service call.Service) func() *call.Server {
	config := c.config
	start := sync.OnceValues(func() (*call.Server, error) { return call.Serve(c.ctx, "counter", config, service) })
	go start() //nolint:errcheck // the function below gets the error
	return func() *call.Server {
		c.Helper()
		server, err := start()
		c.must(err)
		c.Cleanup(server.Endpoint().Close)
		return server
	}
}

func (c *cluster) serve(service call.Service) *call.Server { return c.spare(service)() }

func (c *cluster) client(name string) *call.Client {
	c.Helper()
	config := c.config
	config.Listen = ""
	self, err := endpoint.Claim(c.ctx, name, config)
	c.must(err)
	c.Cleanup(self.Close)
	return call.NewClient(self)
}

func (c *cluster) expect(client *call.Client, id, want string) {
	c.Helper()
	if got, err := client.Call(c.ctx, "counter", id, nil); err != nil || string(got) != want {
		c.Fatalf("call %s got %q and %v, want %q", id, got, err, want)
	}
}

// startHeld makes the call "held", and returns a function that waits for its end.
func (c *cluster) startHeld(client *call.Client) func() ([]byte, error) {
	result := sync.OnceValues(func() ([]byte, error) { return client.Call(c.ctx, "counter", "held", nil) })
	go result() //nolint:errcheck // the caller gets the error
	return result
}

// holding returns a counter whose calls with the id "held" report to entered, and wait for release.
func holding() (c *counter, entered, release chan struct{}) {
	entered, release = make(chan struct{}, 8), make(chan struct{})
	return &counter{before: func(r call.Request) ([]byte, error) {
		if r.ID == "held" {
			entered <- struct{}{}
			<-release
		}
		return nil, nil
	}}, entered, release
}

func TestMovesUnderLoadRunEachCallOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	service := &counter{}
	server := c.serve(service)
	var callers sync.WaitGroup
	var counts sync.Map
	var calls atomic.Int64
	var stop atomic.Bool
	clients := []*call.Client{c.client("a"), c.client("b"), c.client("c")}
	for i := range 18 {
		callers.Go(func() {
			for !stop.Load() {
				id := fmt.Sprint(calls.Add(1))
				count, err := clients[i%3].Call(c.ctx, "counter", id, nil)
				if other, seen := counts.LoadOrStore(string(count), id); err != nil || seen {
					t.Errorf("call %s got %q and %v; call %v has that count", id, count, err, other)
					return
				}
			}
		})
	}
	for range 12 {
		service = &counter{padding: 3 << 20}
		next := c.spare(service)
		for enough := calls.Load() + 200; calls.Load() < enough && !t.Failed(); {
			time.Sleep(time.Millisecond)
		}
		c.must(server.Move(c.ctx))
		server = next()
	}
	stop.Store(true)
	callers.Wait()
	if got := service.count.Load(); got != calls.Load() {
		t.Errorf("the count is %d after %d calls", got, calls.Load())
	}
}

func TestARetryGetsTheFirstReply(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.config.Transport, c.config.Listen = inprocess.New(), "127.0.0.1:7000"
	service, entered, release := holding()
	server, client := c.serve(service), c.client("a")

	impatient, cancel := context.WithCancel(c.ctx)
	go func() { <-entered; cancel() }()
	if _, err := client.Call(impatient, "counter", "held", nil); !errors.Is(err, call.ErrUnknown) || !errors.Is(err, context.Canceled) {
		t.Fatalf("a caller that gave up got %v", err)
	}
	retry := c.startHeld(client)
	c.expect(client, "other", "1")
	close(release)
	if got, err := retry(); err != nil || string(got) != "2" || len(entered) > 0 {
		t.Fatalf("the retry got %q and %v, and ran %d times", got, err, len(entered))
	}

	c.config.Listen = "127.0.0.1:7001" // a move needs no port but the server's own
	next := c.spare(&counter{})
	c.must(server.Move(c.ctx))
	next()
	c.expect(c.client("b"), "held", "2")
	if _, err := client.Call(c.ctx, "counter", "held", []byte("another body")); !errors.Is(err, call.ErrReusedID) {
		t.Errorf("a reused id got %v", err)
	}
	c.expect(client, "new", "3")
}

func TestAfterACrashTheOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	service, entered, release := holding()
	defer close(release)
	server, client := c.serve(service), c.client("a")
	seen := make(chan call.Request, 8)
	next := c.spare(&counter{before: func(r call.Request) ([]byte, error) { seen <- r; return nil, nil }})
	lost := c.startHeld(client)
	<-entered
	server.Endpoint().Close()
	if _, err := lost(); !errors.Is(err, call.ErrUnknown) || len(seen) > 0 {
		t.Fatalf("the call got %v, and the next holder ran %d", err, len(seen))
	}
	c.expect(client, "held", "1")
	if r := <-seen; r.ID != "held" || r.From != "a" || r.Epoch != next().Endpoint().Epoch() {
		t.Errorf("the next holder saw %+v", r)
	}
}

// freezable stops renewing a lease without telling its holder, as a pause does.
type freezable struct {
	directory.Directory
	first directory.Lease
}

type unawareLease struct{ directory.Lease }

func (unawareLease) Lost() <-chan struct{} { return nil }

func (d *freezable) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	lease, err := d.Directory.Claim(ctx, record)
	if d.first == nil {
		d.first = lease
	}
	return unawareLease{lease}, err
}

func TestAReplacedHolderGivesNoReplyAndNoState(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	client, frozen := c.client("a"), &freezable{Directory: c.config.Directory}
	c.config.Directory = frozen
	service, entered, release := holding()
	zombie := c.serve(service)
	late := c.startHeld(client)
	<-entered
	frozen.first.Abandon()
	c.serve(&counter{})
	close(release)
	if got, err := late(); !errors.Is(err, call.ErrUnknown) {
		t.Errorf("the call got %q and %v", got, err)
	}
	if err := zombie.Move(c.ctx); !errors.Is(err, directory.ErrLost) {
		t.Errorf("the replaced holder's move got %v", err)
	}
}

func TestAFailedMoveLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	service, entered, release := holding()
	server, client := c.serve(service), c.client("a")
	slow := c.startHeld(client)
	<-entered
	brief, cancel := context.WithTimeout(c.ctx, 50*time.Millisecond)
	defer cancel()
	if err := server.Move(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a move during a long call got %v", err)
	}
	close(release)
	_, err := slow()
	c.must(err)

	broken := errors.New("broken")
	service.refusal = broken
	if err := server.Move(c.ctx); !errors.Is(err, broken) {
		t.Fatalf("a move with no snapshot got %v", err)
	}
	c.expect(client, "second", "2")

	service.refusal = nil
	moved := make(chan error)
	go func() { moved <- server.Move(c.ctx) }()
	if _, err := call.Serve(c.ctx, "counter", c.config, &counter{refusal: broken}); !errors.Is(err, broken) {
		t.Fatalf("a successor that cannot restore the state got %v", err)
	}
	c.serve(&counter{})
	c.must(<-moved)
	c.expect(client, "third", "3")
}

func TestAStateIsHandedOverOnlyOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	first, second, third := &counter{}, &counter{}, &counter{}
	server := c.serve(first)
	next := c.spare(second)
	c.must(server.Move(c.ctx))
	next().Endpoint().Release(c.ctx)
	c.serve(third)
	if first.restored != nil || string(second.restored) != "0" || third.restored != nil {
		t.Errorf("the holders got %q, %q and %q", first.restored, second.restored, third.restored)
	}
}

func TestErrorsSayWhetherTheCallRan(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.serve(&counter{before: func(r call.Request) ([]byte, error) {
		if r.ID == "fail" {
			return nil, errors.New("no such account")
		}
		return bytes.Repeat(r.Body, len(r.ID)), nil
	}})
	client, largest := c.client("a"), make([]byte, call.MaxBody)
	if got, err := client.Call(c.ctx, "counter", "1", largest); err != nil || len(got) != len(largest) {
		t.Errorf("the largest body got %d bytes and %v", len(got), err)
	}
	for _, bad := range []struct {
		name, id, says string
		body           []byte
		ran            bool
	}{
		{"counter", "", "an id must have", nil, false},
		{"counter", strings.Repeat("x", call.MaxID+1), "an id must have", nil, false},
		{"counter", "2", "a body of", make([]byte, call.MaxBody+1), false},
		{"counter", "fail", "no such account", nil, true},
		{"counter", "22", "a reply of", largest, true},
		{"nobody", "3", "no process holds the name", nil, false},
	} {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		_, err := client.Call(ctx, bad.name, bad.id, bad.body)
		cancel()
		_, ran := errors.AsType[call.ServiceError](err)
		if !strings.Contains(fmt.Sprint(err), bad.says) || ran != bad.ran || errors.Is(err, call.ErrUnknown) {
			t.Errorf("got %#v, want %q", err, bad.says)
		}
	}
}

func BenchmarkCall(b *testing.B) {
	for _, shape := range []struct{ callers, bytes int }{{1, 64}, {64, 64}, {1, call.MaxBody}, {8, call.MaxBody}} {
		b.Run(fmt.Sprintf("callers=%d/bytes=%d", shape.callers, shape.bytes), func(b *testing.B) {
			c := newCluster(b)
			c.serve(&counter{})
			client, body := c.client("a"), make([]byte, shape.bytes)
			var callers sync.WaitGroup
			var calls atomic.Int64
			b.ResetTimer()
			for range shape.callers {
				callers.Go(func() {
					for id := calls.Add(1); id <= int64(b.N); id = calls.Add(1) {
						if _, err := client.Call(c.ctx, "counter", fmt.Sprint(id), body); err != nil {
							b.Error(err)
						}
					}
				})
			}
			callers.Wait()
		})
	}
}
