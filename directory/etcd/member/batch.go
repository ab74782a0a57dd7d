package member

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// maxBatch transactions, each with a record of the largest size, stay under etcd's limits for one request.
const maxBatch = 100

// batcher commits the claims or the changes of jury that have come together as one transaction. That costs one round
// of Raft, and each watcher one message. A call that comes alone does not wait. See journal/batching-claims.md.
//
// etcd tests all guards of a transaction before it applies any part. So a call waits for a later batch if an earlier
// call in this one writes a key that it tests or writes. Each call's outcome is then as if they had run in turn.
type batcher struct {
	// admit, which may be nil, holds a batch up. It returns what to call once that has been applied.
	admit func() (done func(), err error)

	mu      sync.Mutex
	waiting []*call // one for each call that gRPC has open
	running bool
}

// applyFunc runs a transaction.
type applyFunc func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)

type call struct {
	ctx     context.Context
	request *pb.TxnRequest
	// writes are the keys that either branch writes.
	writes []string
	answer func(*pb.TxnResponse, error)
}

// do runs a transaction in a batch, or alone if the keys that it tests and writes are not single ones.
// Any call's apply may serve the whole batch.
func (b *batcher) do(ctx context.Context, request *pb.TxnRequest, apply applyFunc) (reply *pb.TxnResponse, err error) {
	writes, plain := txn.Writes(request)
	if !plain {
		return apply(ctx, request)
	}
	type outcome struct {
		reply *pb.TxnResponse
		err   error
	}
	answered := make(chan outcome, 1)
	b.mu.Lock()
	b.waiting = append(b.waiting, &call{ctx, request, writes, func(reply *pb.TxnResponse, err error) { answered <- outcome{reply, err} }})
	if !b.running {
		b.running = true
		go b.run(apply)
	}
	b.mu.Unlock()
	got := <-answered // also once ctx has ended, since no call may outlast its handler and touch a closed store
	return got.reply, got.err
}

// run commits batches until no call waits.
func (b *batcher) run(apply applyFunc) {
	for {
		done, err := func() {}, error(nil)
		if b.admit != nil {
			done, err = b.admit()
		}
		batch := b.take()
		if err != nil {
			answerAll(batch, nil, err)
		} else {
			applied := make(chan struct{})
			go func() {
				defer close(applied)
				defer done()
				commitBatch(batch, apply)
			}()
			select {
			case <-applied:
			case <-time.After(relay.BatchInterval): // an election may have lost it, and must not cost the next ones too
			}
		}
		if b.stopIfIdle() {
			return
		}
	}
}

func (b *batcher) stopIfIdle() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running = len(b.waiting) > 0
	return !b.running
}

// take returns the next batch, and drops the calls whose clients have given up.
func (b *batcher) take() (batch []*call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	written := map[string]bool{}
	isWritten := func(key string) bool { return written[key] }
	testsWritten := func(guard *pb.Compare) bool { return written[string(guard.Key)] }
	b.waiting = slices.DeleteFunc(b.waiting, func(c *call) bool {
		if err := c.ctx.Err(); err != nil {
			c.answer(nil, err)
			return true
		}
		if len(batch) == maxBatch || slices.ContainsFunc(c.writes, isWritten) || slices.ContainsFunc(c.request.Compare, testsWritten) {
			return false
		}
		for _, key := range c.writes {
			written[key] = true
		}
		batch = append(batch, c)
		return true
	})
	return batch
}

// commitBatch goes on for as long as any of the batch's clients waits.
func commitBatch(batch []*call, apply applyFunc) {
	if len(batch) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(batch[0].ctx))
	defer cancel()
	var gone atomic.Int32
	parts := make([]txn.Op, len(batch))
	for i, c := range batch {
		parts[i] = txn.Nest(c.request)
		defer context.AfterFunc(c.ctx, func() {
			if int(gone.Add(1)) == len(batch) {
				cancel()
			}
		})()
	}
	reply, err := apply(ctx, txn.If().Then(parts...))
	answerAll(batch, reply, err)
}

func answerAll(batch []*call, whole *pb.TxnResponse, err error) {
	for i, c := range batch {
		if err != nil {
			c.answer(nil, err)
			continue
		}
		part := whole.Responses[i].GetResponseTxn()
		part.Header = whole.Header
		c.answer(part, nil)
	}
}
