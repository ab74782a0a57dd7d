package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// stopUnheard has a server end a stream at a stop string, which it finds only after the token has gone round again.
// The client has missed all but the first token. It returns how many there were by then.
func stopUnheard(s *script, stops bool) (c *client, tokens int) {
	request := owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: 60, Resumable: true, Stops: stops}
	request.Sampling.Seed = 1
	c = s.send(0, request)
	s.awaitTokens(c, 1)
	unheard := c.stream.generation
	c.stream = nil
	s.await("the stop string", func() bool { return unheard.Length() == len(request.Prompt)+8 })
	s.runFor(5 * time.Millisecond)
	tokens = unheard.Length() - len(request.Prompt)
	s.gateway().turn(func(now clock.Time) { s.gateway().owner.Cancel(unheard, nil, now) })
	s.runFor(time.Second)
	return c, tokens
}

func TestAResumeOfAStoppedStreamRebuildsNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(*script){
		"in peace": func(*script) {},
		"after drains": func(s *script) {
			for _, p := range slices.Clone(s.processes) {
				if s.count(record.Stepped, p) > 0 {
					p.drain()
				}
			}
			s.runFor(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			c, tokens := stopUnheard(s, true)
			meanwhile(s)
			c.connect()
			s.awaitTokens(c, 1)
			c.request.MaxTokens, c.want = tokens, c.want[:tokens] // its server needs no more
			s.runFor(time.Second)
			s.expect(c.done && c.err == nil && slices.Equal(c.request.Seen, c.want), "it has %d of %d tokens, and %v", len(c.request.Seen), tokens, c.err)
			for _, p := range s.processes {
				s.expect(s.count(record.Rebuilt, p) == 0, "%v began a rebuild, though the stream needed no new token", p)
			}
		})
	}
}

func TestAResumeGoesPastAnEndThatItsReaderMayNotRepeat(t *testing.T) {
	s := newScript(t)
	c, _ := stopUnheard(s, false)
	c.connect()
	s.expectEachStepOnce(c)
}
