package sim

import (
	"time"

	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/model"
)

// writeBatch is the most tokens that a front writes in one task.
const writeBatch = 64

// front is a gateway's HTTP server. Its threads read requests and write tokens beside the owner's.
type front struct {
	process        *process
	reader, writer *thread
	outbox         fifo.Queue[news] // lost if the gateway dies
	writing        bool
	onWrite        func()
}

// news is a token with its cursor or, if it has none, an attempt's ending.
type news struct {
	attempt *attempt
	token   model.Token
	where   *owner.Whereabouts
}

func newFront(gateway *process) *front {
	f := &front{process: gateway, reader: gateway.newThread(), writer: gateway.newThread()}
	f.onWrite = f.write
	return f
}

func (f *front) accept(a *attempt) {
	w, request := f.process.world, &a.caller.request
	a.openedAt = w.now
	f.reader.add(func() {
		f.reader.owed += w.costs.request + w.costs.promptToken*time.Duration(len(request.Prompt)+len(request.Seen))
		f.reader.next = func() { f.process.takeRequest(a.generate) }
	})
}

func (f *front) post(n news) {
	f.outbox.Push(n)
	f.wakeWriter()
}

func (f *front) wakeWriter() {
	if !f.writing && f.outbox.Len() > 0 {
		f.writing = true
		f.writer.add(f.onWrite)
	}
}

func (f *front) write() {
	for range min(f.outbox.Len(), writeBatch) {
		n := f.outbox.Pop()
		c := n.attempt.caller
		if c.attempt != n.attempt {
			continue
		}
		f.writer.owed += c.replay.costs.token
		at := c.replay.elapsed() + f.writer.owed
		if n.where == nil {
			c.finish(n.attempt.err, at)
		} else {
			c.take(n.token, n.where, at)
		}
	}
	f.writing = false
	f.wakeWriter()
}
