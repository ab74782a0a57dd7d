package endpoint_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint"
	"fernhollow.example/baton/transport"
	inprocess "fernhollow.example/baton/transport/memory"
)

// path is a transport whose connections can be cut for a while.
type path struct {
	transport.Transport
	mu    sync.Mutex
	down  bool
	conns []transport.Conn
}

func (p *path) Dial(ctx context.Context, address string) (transport.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.down {
		return nil, errors.New("no route")
	}
	conn, err := p.Transport.Dial(ctx, address)
	if err == nil {
		p.conns = append(p.conns, conn)
	}
	return conn, err
}

func (p *path) setDown(down bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		_ = conn.Close()
	}
	p.down, p.conns = down, nil
}

func TestALinkOutlastsALongCut(t *testing.T) {
	t.Parallel()
	dir, via := memory.New(time.Hour), &path{Transport: inprocess.New()}
	dialed, accepted := connect(t, claimOver(t, via, dir, "a"), claimOver(t, via, dir, "b"))
	pass := func(cut time.Duration) {
		t.Helper()
		via.setDown(true)
		must(t, dialed.Send(t.Context(), []byte("hello")))
		time.Sleep(cut)
		via.setDown(false)
		if got, err := accepted.Receive(t.Context()); string(got) != "hello" {
			t.Fatalf("after a cut of %v: got %q, %v", cut, got, err)
		}
	}
	pass(0)
	pass(11 * time.Second) // a stage would have given its peer up after 10
}

func TestOwnReleaseDoesNotCallThePeerFenced(t *testing.T) {
	t.Parallel()
	dir := memory.New(time.Hour)
	self := claim(t, dir, "a")
	dialed, _ := connect(t, self, claim(t, dir, "b"))
	ended := make(chan error)
	go func() {
		_, err := dialed.Receive(t.Context())
		ended <- err
	}()
	time.Sleep(50 * time.Millisecond) // so that it most likely waits; the answer is the same if not
	self.Release(t.Context())
	if err := <-ended; !errors.Is(err, endpoint.ErrClosed) {
		t.Errorf("got %v, want ErrClosed", err)
	}
}

// ailing is a directory whose first lookups fail.
type ailing struct {
	directory.Directory
	lookups atomic.Int64
}

func (d *ailing) Lookup(ctx context.Context, name string) (directory.Record, error) {
	if d.lookups.Add(1) <= 3 {
		return directory.Record{}, errors.New("no quorum")
	}
	return d.Directory.Lookup(ctx, name)
}

func TestDialWaitsOutAnOutageOfTheDirectory(t *testing.T) {
	t.Parallel()
	dir := memory.New(time.Hour)
	connect(t, claim(t, &ailing{Directory: dir}, "a"), claim(t, dir, "b"))
}
