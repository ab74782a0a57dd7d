package sim

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

type outcome uint8

const (
	completed  outcome = iota
	cancelled          // the caller hung up on purpose
	unfinished         // it hung up because the run was over
	refused
	failed
	outcomes
)

// caller is one request of a workload. It behaves as the referee's do, where a [client] tries to be awkward.
type caller struct {
	replay  *replay
	attempt *attempt      // nil between two
	oracle  oracle        // has had the prompt and the tokens seen
	tokenAt time.Duration // of the last one, since traffic started
	story   []string      // what has happened to it since
	request owner.Request

	number   int
	random   *rand.Rand
	cancelAt int // tokens; -1 for never
	sentAt   time.Duration
	accepted bool
	gateway  int
	others   []int // gateways still to try
	tries    int   // since the last token
	outcome  outcome
	ended    func(*caller)
}

func (r *replay) newCaller(prompt []model.Token, tokens int, random *rand.Rand, ended func(*caller)) *caller {
	r.calls++
	seed := random.Uint32()
	c := &caller{replay: r, number: r.calls, random: random, cancelAt: -1, sentAt: r.elapsed(), oracle: r.newOracle(prompt, seed), ended: ended}
	c.request = owner.Request{
		Prompt: prompt, Seen: make([]model.Token, 0, tokens), MaxTokens: tokens,
		Sampling: model.Sampling{Seed: uint64(seed)}, Tag: wire.Tag{uint64(c.number) + 1}, Resumable: true,
	}
	r.running[c.number], r.requested[seed] = c, true
	return c
}

func (c *caller) connect() {
	r := c.replay
	f := r.fronts[c.gateway]
	p := f.process
	knownLost := r.hasProxies() && p.dead && r.now-p.diedAt > proxyLossTime
	if p.dead && !p.silent || p.lease == nil || knownLost { // nothing listens
		c.tryAnother()
		return
	}
	if c.request.Earlier.Generation == 0 { // with no cursor, it begins another completion
		c.request.Tag[0] += 1 << 32
	}
	if c.accepted {
		c.tell("it resumed at %s, as request %d", p.name, c.number)
	}
	c.attempt = &attempt{caller: c, front: f}
	f.accept(c.attempt)
	if p.dead || p.paused {
		r.watchSilence(p)
	}
}

func (c *caller) tryAnother() {
	r := c.replay
	c.hangUp()
	gateways := len(r.fronts)
	switch {
	case !c.accepted && c.tries >= gateways:
		c.end(refused, r.elapsed(), errors.New("no gateway answers"))
		return
	case len(c.request.Seen) == c.request.MaxTokens: // only the ending was lost
		c.end(completed, r.elapsed(), nil)
		return
	}
	if len(c.others) == 0 {
		c.others = slices.DeleteFunc(c.random.Perm(gateways), func(i int) bool { return i == c.gateway && gateways > 1 })
		if r.hasProxies() {
			r.sortAsProxy(c.others, r.fronts[c.gateway].process)
		}
	}
	c.gateway, c.others = c.others[0], c.others[1:]
	r.after(time.Duration(min(c.tries, 10))*20*time.Millisecond+r.latency, c.connect)
	c.tries++
}

// answered takes a gateway's answer to the request: nil, or a refusal.
func (c *caller) answered(refusal error) {
	switch {
	case refusal == nil && c.cancelAt == 0:
		c.accepted = true
		c.end(cancelled, c.replay.elapsed(), nil)
	case refusal == nil:
		c.accepted = true
	case c.accepted:
		c.tryAnother()
	default:
		c.end(refused, c.replay.elapsed(), refusal)
	}
}

// take checks and counts a token that arrives at a time.
func (c *caller) take(token model.Token, where *owner.Whereabouts, at time.Duration) {
	r, request := c.replay, &c.request
	if token != c.oracle.next || len(request.Seen) == request.MaxTokens {
		r.problem("token %d of request %d is not that of a run with no faults", len(request.Seen), c.number)
	}
	c.oracle.feed(token)
	r.noteToken(c, at)
	request.Seen, request.Earlier, request.Resumed = append(request.Seen, token), *where, true
	c.tokenAt, c.tries, c.others, c.story = at, 0, nil, nil
	switch seen := len(request.Seen); {
	case seen == c.cancelAt:
		c.end(cancelled, at, nil)
	case at > r.file.Duration.duration() && seen < request.MaxTokens:
		c.end(unfinished, at, nil)
	}
}

// finish takes the ending of a stream.
func (c *caller) finish(err error, at time.Duration) {
	c.attempt = nil
	switch seen := len(c.request.Seen); {
	case errors.Is(err, owner.ErrCutOff), errors.Is(err, owner.ErrHandedOff):
		c.tryAnother()
	case err != nil:
		c.end(failed, at, err)
	default:
		if seen != c.request.MaxTokens {
			c.replay.problem("request %d completed with %d of %d tokens", c.number, seen, c.request.MaxTokens)
		}
		c.end(completed, at, nil)
	}
}

func (c *caller) hangUp() {
	if a := c.attempt; a != nil {
		c.attempt = nil
		a.front.process.turnIn(turns.Crowd, a.cancel)
	}
}

func (c *caller) end(o outcome, at time.Duration, cause error) {
	c.hangUp()
	c.outcome = o
	delete(c.replay.running, c.number)
	c.replay.noteEnding(c, at, cause)
	c.ended(c)
}

// gatewayLost sends a dead process's callers elsewhere, once they can know.
func (r *replay) gatewayLost(p *process) {
	if p.silent {
		r.watchSilence(p)
	} else {
		r.leave(p, clock.Never)
	}
}

// watchSilence makes the callers that a process has now give up, if it stays silent.
func (r *replay) watchSilence(p *process) {
	since := r.now
	r.after(r.patienceWith(p), func() {
		if p.dead || p.paused {
			r.leave(p, since)
		}
	})
}

// leave moves on the callers that had come to a process by some time.
func (r *replay) leave(p *process, cameBy clock.Time) {
	if p.owner == nil {
		return
	}
	for _, number := range slices.Sorted(maps.Keys(r.running)) {
		c := r.running[number]
		if a := c.attempt; a != nil && a.front.process == p && a.openedAt <= cameBy {
			c.tryAnother()
		}
	}
}
