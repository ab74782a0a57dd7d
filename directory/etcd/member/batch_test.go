package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

func claimOf(name string) *pb.TxnRequest { return txn.If(txn.Missing(name)).Then(txn.Put(name, nil)) }

// revisionsOf has calls wait behind a closed gate, and returns the revision at which each is then applied, or 0.
func revisionsOf(t *testing.T, requests []*pb.TxnRequest, givesUp int) []int64 {
	t.Helper()
	open := make(chan struct{})
	b := &batcher{admit: func() (func(), error) { <-open; return func() {}, nil }}
	revision := int64(0)
	apply := func(ctx context.Context, whole *pb.TxnRequest) (*pb.TxnResponse, error) {
		revision++
		reply := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: revision}}
		for range whole.Success {
			reply.Responses = append(reply.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: &pb.TxnResponse{}}})
		}
		return reply, ctx.Err()
	}
	revisions := make([]int64, len(requests))
	for i, request := range requests {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			reply, err := b.do(ctx, request, apply)
			if revisions[i] = reply.GetHeader().GetRevision(); errors.Is(err, context.Canceled) != (i == givesUp) {
				t.Errorf("call %d got %v", i, err)
			}
		}()
		if synctest.Wait(); i == givesUp {
			cancel()
		}
	}
	close(open)
	synctest.Wait()
	return revisions
}

func TestCallsShareARevisionUnlessTheyShareAKey(t *testing.T) {
	t.Parallel()
	freeAll := txn.If().Then(txn.DeleteAll("a"))
	for name, c := range map[string]struct {
		requests []*pb.TxnRequest
		givesUp  int
		want     []int64
	}{
		"other names":      {[]*pb.TxnRequest{claimOf("a"), claimOf("b")}, -1, []int64{1, 1}},
		"one name":         {[]*pb.TxnRequest{claimOf("a"), claimOf("a"), claimOf("b"), claimOf("a")}, -1, []int64{1, 2, 1, 3}},
		"a guard":          {[]*pb.TxnRequest{claimOf("a"), txn.If(txn.Missing("a")).Then(txn.Put("b", nil))}, -1, []int64{1, 2}},
		"a delete in Else": {[]*pb.TxnRequest{txn.Else(claimOf("a"), txn.Delete("b")), claimOf("b")}, -1, []int64{1, 2}},
		"a range":          {[]*pb.TxnRequest{claimOf("a"), freeAll}, -1, []int64{2, 1}},
		"a client leaves":  {[]*pb.TxnRequest{claimOf("a"), claimOf("a")}, 0, []int64{0, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := revisionsOf(t, c.requests, c.givesUp); !slices.Equal(got, c.want) {
				t.Errorf("%s: applied at %v, want %v", name, got, c.want)
			}
		})
	}
}

func TestACrowdOfClaimsTakesFewRevisions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var crowd []*pb.TxnRequest
		for i := range 2*maxBatch + 1 {
			crowd = append(crowd, claimOf(fmt.Sprint(i)))
		}
		if last := slices.Max(revisionsOf(t, crowd, -1)); last != 3 {
			t.Errorf("the claims took %d revisions", last)
		}
	})
}
