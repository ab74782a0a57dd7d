package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
)

// pausable is a process's network. Once it is paused, its port still takes connections, and nothing is said on any.
type pausable struct {
	transport.Transport
	paused *atomic.Bool
}

type pausableListener struct {
	transport.Listener
	paused *atomic.Bool
}

type pausableConn struct {
	transport.Conn
	paused *atomic.Bool
}

func (p pausable) Dial(ctx context.Context, address string) (transport.Conn, error) {
	conn, err := p.Transport.Dial(ctx, address)
	return pausableConn{conn, p.paused}, err
}

func (p pausable) Listen(address string) (transport.Listener, error) {
	listener, err := p.Transport.Listen(address)
	return pausableListener{listener, p.paused}, err
}

func (p pausableListener) Accept() (transport.Conn, error) {
	conn, err := p.Listener.Accept()
	for err == nil && p.paused.Load() {
		defer conn.Close() // when the listener is closed
		conn, err = p.Listener.Accept()
	}
	return pausableConn{conn, p.paused}, err
}

func (p pausableConn) Send(parts ...[]byte) error {
	if p.paused.Load() {
		return nil
	}
	return p.Conn.Send(parts...)
}

// awaitJury waits until a name's heartbeat lists two jurors. With none, a lease that runs out leaves no mark.
func (f fleet) awaitJury(name string) {
	f.t.Helper()
	conn, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	must(f.t, err)
	defer conn.Close()
	beat := etcd.DefaultPrefix + "beats/" + name
	eventually(f.t, name+" has a jury", func() bool {
		reply, err := pb.NewKVClient(conn).Range(f.t.Context(), &pb.RangeRequest{Key: []byte(beat + "#"), RangeEnd: []byte(beat + "$")})
		return err == nil && len(reply.GetKvs()) == 1 && bytes.ContainsRune(reply.GetKvs()[0].GetValue(), ',')
	})
}

func TestKnownACordonMissesAPausedHostOnceTheOtherGatewaysHaveRestarted(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	witness := f.startGateway(f.on("b"))
	node, client, paused := f.on("a"), f.client(), new(atomic.Bool)
	node.Directory, node.Transport = client, pausable{tcp.New(tcp.Config{}), paused}
	name := f.startGateway(node).Name()
	f.awaitJury(name)

	paused.Store(true)
	must(t, client.Close()) // which abandons its lease
	names := f.client()
	eventually(t, "its name is free", func() bool {
		_, err := names.Lookup(t.Context(), name)
		reserved, readErr := names.Lapsed(t.Context())
		return errors.Is(err, directory.ErrNotFound) && readErr == nil && len(reserved) == 0
	})
	census, err := control.AskAll(t.Context(), names, tcp.New(tcp.Config{}), control.Question{Place: control.Place{Host: "a"}})
	if must(t, err); len(census.Expected) != 1 {
		t.Fatalf("with no restart, a cordon would wait for %v", census.Expected)
	}

	witness.Drain()
	must(t, witness.Wait())
	f.startGateway(f.on("b"))
	var verdict error
	if code, said, _ := runLine(t, "cordon --host a --force --directory "+f.address); code == 0 {
		verdict = fmt.Errorf("the command exits 0, and says %q", said)
	}
	known.Fails(t, "cordon-forgets-paused-host", verdict)
}
