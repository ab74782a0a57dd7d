package member

import (
	"context"
	"net"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd/internal/dial"
)

func TestRaftReachesAMemberWhoseNameNoLongerResolves(t *testing.T) {
	const name = "member.test:2380"
	var lookUp func(context.Context) (net.Conn, error)
	dialer := &raftDialer{reached: map[string]string{}, connect: func(ctx context.Context, address string) (net.Conn, error) {
		if address == name {
			return lookUp(ctx)
		}
		return dial.Member(ctx, address)
	}}
	through := func(server func(context.Context, string, string) (net.Conn, error)) func(context.Context) (net.Conn, error) {
		return func(ctx context.Context) (net.Conn, error) {
			return (&net.Dialer{Timeout: 20 * time.Millisecond, Resolver: &net.Resolver{PreferGo: true, Dial: server}}).DialContext(ctx, "tcp", name)
		}
	}
	down := through(func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })
	silent := through(func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})

	for range 2 { // the member moves, and keeps its name
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		want := listener.Addr().String()
		working := func(ctx context.Context) (net.Conn, error) { return dial.Member(ctx, want) }
		for i, service := range []func(context.Context) (net.Conn, error){working, down, silent} {
			lookUp = service
			conn, err := dialer.dial(t.Context(), "tcp", name)
			if err != nil {
				t.Fatalf("name service %d: %v", i, err)
			}
			if got := conn.RemoteAddr().String(); got != want {
				t.Errorf("name service %d: reached %s, not %s", i, got, want)
			}
			conn.Close()
		}
	}
}
