package openai

import (
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/internal/sys/rawio"
)

func TestAWrittenReplyIsWorkUntilItIsSeenToBeSent(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	var work atomic.Int32
	replies := &f.connections.replies
	replies.mu.Lock()
	replies.begin = func() func() {
		work.Add(1)
		return func() { work.Add(-1) }
	}
	replies.mu.Unlock()
	f.answer(f.dial(postOf(ask(`"prompt":"hi","max_tokens":2,"stream":true`)))).events()
	wantSame(t, work.Load(), 1)
	await(t, "a look to find it sent", func() bool { return replies.noteSlowReaders() == 1 && work.Load() == 0 })
}

func TestAClientIsNotBehindWhileItMayCatchUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	answer, _ := c.reference("Hi", 100)
	c.tokenizer = wordy{c.tokenizer, answer}
	release := c.holdAt(99)
	f := c.front()
	conn := f.dial(postOf(ask(everything + `,"max_tokens":100`)))
	replies := &f.connections.replies
	var client *connection
	await(t, "bytes to wait", func() (waiting bool) {
		replies.mu.Lock()
		defer replies.mu.Unlock()
		for client = range replies.conns {
			_ = client.socket.Control(func(fd uintptr) { waiting = rawio.Unsent(fd) > 0 })
		}
		return waiting
	})
	replies.noteSlowReaders()
	early := client.behind.Load()
	release()
	wantSame(t, early, false)
	await(t, "it to be behind at the end", func() bool { return replies.noteSlowReaders() == 1 && client.behind.Load() })
	_ = conn.Close()
}
