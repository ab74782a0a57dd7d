package relay

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/tenure"
)

const (
	// BatchInterval is the time between two batches that are not full. Each costs a round of Raft
	// and a disk flush on every member, which is most of what a small directory does.
	BatchInterval = 80 * time.Millisecond
	// maxBatch renewals of the largest size stay under etcd's limit for a request.
	maxBatch = 1024
	// maxCommits batches may be under way at once.
	maxCommits = 4
	// maxQueued bounds the renewals that wait for a batch. Beyond it, connections are not read.
	maxQueued = 16 * maxBatch
	// commitTimeout is how long after its arrival a renewal is given up, so that its holder sends
	// a fresher one. Until then its answer can still keep a lease from lapsing.
	commitTimeout = directory.DefaultLease - tenure.MaxInterval
	// idleTimeout drops the connection of a holder that has gone silent or to another member.
	idleTimeout = time.Minute
)

// Commit applies a transaction, or fails when ctx ends. revival changes whenever the members resume from their disks.
type Commit func(ctx context.Context, request *pb.TxnRequest) (_ *pb.TxnResponse, revival uint64, err error)

// Server is a member's relay.
type Server struct {
	commit Commit
	queue  chan waiting
}

// waiting is a renewal whose holder waits for the reply.
type waiting struct {
	Renewal
	conn    *holder
	arrived time.Time
}

// holder is a connection. All its answers are of one revival, so only a new one can bring an old disk's.
type holder struct {
	net.Conn
	mu       sync.Mutex
	answered bool
	revival  uint64
}

func (h *holder) mayAnswerIn(revival uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.answered {
		h.answered, h.revival = true, revival
	}
	return h.revival == revival
}

// NewServer returns a relay that does nothing until Run.
func NewServer(commit Commit) *Server {
	return &Server{commit: commit, queue: make(chan waiting, maxQueued)}
}

// Serve reads one holder's renewals until it hangs up, sends nonsense, or ctx ends.
func (s *Server) Serve(ctx context.Context, conn net.Conn) {
	hangUp := func() { _ = conn.Close() } // the holder tries elsewhere
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	reader := bufio.NewReaderSize(conn, headerBytes+maxBodyBytes)
	greeting := make([]byte, len(Greeting))
	if _, err := io.ReadFull(reader, greeting); err != nil || string(greeting) != Greeting {
		return
	}
	from := &holder{Conn: conn}
	for conn.SetReadDeadline(time.Now().Add(idleTimeout)) == nil {
		renewal, err := readRenewal(reader)
		if err != nil {
			return
		}
		select {
		case s.queue <- waiting{renewal, from, time.Now()}:
		case <-ctx.Done():
			return
		}
	}
}

// Run commits batches until ctx ends. A batch does not wait for the one before it: on a member that lacks CPU, a
// renewal would then take two slow commits, and a lease lasts for only two renewals.
func (s *Server) Run(ctx context.Context) {
	var committing sync.WaitGroup
	defer committing.Wait()
	for places := make(chan struct{}, maxCommits); ; {
		var batch []waiting
		select {
		case <-ctx.Done():
			return
		case first := <-s.queue:
			batch = append(batch, first)
		}
		if len(s.queue) < maxBatch {
			time.Sleep(UntilNext(BatchInterval, 0))
		}
		places <- struct{}{}
		for len(batch) < maxBatch && len(s.queue) > 0 {
			batch = append(batch, <-s.queue)
		}
		committing.Go(func() {
			s.settle(ctx, batch)
			<-places
		})
	}
}

// UntilNext returns the time until the wall clock is at an offset after a multiple of an interval.
// Writers that go by it share rounds of Raft, as far as their clocks agree. No lease depends on that.
func UntilNext(interval, offset time.Duration) time.Duration {
	return interval - (time.Duration(time.Now().UnixNano())-offset)%interval
}

// settle commits a batch and answers it.
func (s *Server) settle(ctx context.Context, batch []waiting) {
	ctx, cancel := context.WithDeadline(ctx, batch[len(batch)-1].arrived.Add(commitTimeout))
	defer cancel()
	renewals := make([]txn.Op, len(batch))
	for i, one := range batch {
		renewals[i] = txn.Nest(one.Txn())
	}
	outcome, revival, err := s.commit(ctx, txn.If().Then(renewals...))
	deadline := time.Now().Add(commitTimeout)
	for i, one := range batch {
		if err == nil && !one.conn.mayAnswerIn(revival) {
			_ = one.conn.Close()
			continue
		}
		reply := [replyBytes]byte{failed}
		if err == nil {
			reply[0] = gone
			if outcome.Responses[i].GetResponseTxn().GetSucceeded() {
				reply[0] = held
			}
			binary.BigEndian.PutUint64(reply[1:], uint64(outcome.Header.Revision))
		}
		// A write blocks only if the holder has left thousands of replies unread.
		_ = one.conn.SetWriteDeadline(deadline)
		if _, err := one.conn.Write(reply[:]); err != nil {
			_ = one.conn.Close()
			deadline = time.Now().Add(commitTimeout)
		}
	}
}
