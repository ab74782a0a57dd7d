package openai

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

func TestKnownAClientThatLaggedHoldsADrainAfterItHasReadAll(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	answer, _ := c.reference("Hi", 100)
	c.tokenizer = wordy{c.tokenizer, answer}
	f := c.front()
	conn := f.dial(postOf(ask(everything + `,"max_tokens":100`)))
	defer conn.Close()
	await(t, "the generation to end unread", func() bool { return f.gateway.Stats().Completed == 1 })
	left := make(chan error, 1)
	f.gateway.Drain()
	go func() { left <- f.gateway.Wait() }()
	await(t, "the client to be found behind", func() (behind bool) {
		f.connections.replies.mu.Lock()
		defer f.connections.replies.mu.Unlock()
		for client := range f.connections.replies.conns {
			behind = client.behind.Load()
		}
		return behind
	})
	f.answer(conn).events()
	var verdict error
	select {
	case err := <-left:
		wantSame(t, err, nil)
	case <-time.After(3 * time.Second):
		verdict = errors.New("the drain goes on 3 s after its only client has read all")
	}
	known.Fails(t, "idle-client-holds-drain", verdict)
}
