package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// Chat describes conversations. Each turn's prompt is the last prompt, its answer and a new message.
type Chat struct {
	// Turns is the number of requests in a conversation. One that would outgrow the model ends sooner.
	Turns Lengths
	// Message is the tokens that each turn after the first adds.
	Message Lengths
	// System is the number of tokens with which every conversation begins alike.
	System int
	// Think is the mean time from an answer to the next turn.
	Think time.Duration
}

func (c *Chat) valid() bool {
	return c.Turns.valid() && c.Message.valid() && c.System >= 0 && c.System <= maxLength && c.Think >= 0
}

func (c *Chat) systemTokens() int {
	if c == nil {
		return 0
	}
	return c.System
}

// converse plays one client's arrival and any turns that follow it. It reports whether the cluster
// served the last request.
func (r *run) converse(ctx context.Context, random *rand.Rand, a Arrival) bool {
	r.open.Add(1)
	defer r.open.Add(-1)
	q := r.firstRequest(random, a)
	answer, served := r.send(ctx, q)
	if r.Chat == nil {
		return served
	}
	for turns := r.Chat.Turns.draw(random); served && turns > 1; turns-- {
		prompt := slices.Concat(q.prompt, answer, r.prompts.fresh(r.Chat.Message.draw(random)))
		output := r.Output.draw(random)
		if len(prompt)+output > r.spec.MaxPositions {
			break
		}
		think := min(random.ExpFloat64()*float64(r.Chat.Think), float64(r.Duration))
		at := time.Since(r.began) + time.Duration(think)
		if !r.await(ctx, at) {
			break
		}
		q = r.newRequest(random, at, prompt, output)
		answer, served = r.send(ctx, q)
	}
	return served
}

func (r *run) firstRequest(random *rand.Rand, a Arrival) request {
	if !r.Scripted {
		return r.newRequest(random, a.At, r.prompts.first(r.Chat.systemTokens(), a), a.Output)
	}
	prompt, answer := r.scripts.cut(random, a)
	q := r.newRequest(random, a.At, prompt, len(answer))
	q.answer = answer
	return q
}
