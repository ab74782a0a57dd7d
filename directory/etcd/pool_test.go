package etcd

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/connectivity"

	"fernhollow.example/baton/directory/internal/conformance"
)

// Each call gives up all its tries but one. gRPC before 1.85 could count one of those as ended twice.
func TestAConnectionGoesIdleAfterATryWasGivenUp(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	member, err := newEndpoint(0, silent.Addr().String(), func() *tls.Config { return nil })
	if err != nil {
		t.Fatal(err)
	}
	defer member.conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for range 2 { // the second has been given up before it begins
		if _, err := pb.NewKVClient(member.conn).Txn(ctx, &pb.TxnRequest{}); err == nil {
			t.Fatal("a member that does not serve has answered")
		}
	}
	conformance.Eventually(t, "the connection is idle", func() bool { return member.conn.GetState() == connectivity.Idle })
}
