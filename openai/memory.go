package openai

import (
	"unsafe"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/base/shares"
	"fernhollow.example/baton/model"
)

// This file charges a key for what its requests hold once their bodies are gone, until their replies are written.

const (
	// keptBudget bounds that, with as much again for resumes. The first keptAllowance bytes of each request are outside it.
	keptBudget    = 256 << 20
	keptAllowance = 32 << 10

	// A token's log-probabilities are kept as its note, and for an unstreamed reply as a score too.
	noteOverhead  = int(unsafe.Sizeof(""))
	scoreOverhead = int(unsafe.Sizeof(score{}))
	logprobBytes  = int(unsafe.Sizeof(model.Logprob{}))
)

var errKeepsTooMuch = overloaded("this API key's running requests and unread replies hold too much of the gateway's memory")

type tab = shares.Tab[*tally]

func (p *pool) open(a *account) tab { return p.Open(a.holder(), keptAllowance) }

// reserveMemory gives a completion room for all that it holds until its opening has been written.
func (s *Server) reserveMemory(c *completion, account *account) error {
	c.fixedBytes = len(c.Prompt)*model.TokenBytes + len(c.Sampling.Fields) + len(c.Format) + len(c.CacheSalt) + len(c.stops)*maxStopBytes
	c.bytesPerToken = model.TokenBytes
	need := c.fixedBytes + c.response.Size() + c.response.OpeningSize() + 2*len(c.Seen)*model.TokenBytes
	if c.logprobs {
		c.bytesPerToken += noteOverhead + (1+c.topLogprobs)*logprobBytes
		need = max(need, keptAllowance+1) // It will soon pass its allowance, so its key must have room.
	}
	if c.memory = s.kept.common.open(account); c.Tier == baton.Batch {
		c.memory.ReopenAsBatch()
	}
	if c.memory.Reserve(need) {
		return nil
	}
	if c.memory = s.kept.reserve.open(account); s.gateway.Continues(c.Request) && c.memory.Reserve(need) {
		return nil
	}
	return errKeepsTooMuch
}

// hold charges for what the completion has grown to, and for some bytes that wait to be written.
func (c *completion) hold(unwritten int) {
	c.memory.Hold(c.fixedBytes + c.count*c.bytesPerToken + c.response.Size() + unwritten)
}

// size is about the memory that a whole answer takes.
func (p *piece) size() int {
	size := cap(p.text)
	if p.more == nil {
		return size
	}
	for _, call := range p.more.calls {
		size += cap(call.arguments)
	}
	if scores := p.more.scores; len(scores) > 0 {
		size += len(scores) * (scoreOverhead + cap(scores[0].top)*logprobBytes)
	}
	return size + cap(p.more.reasoning)
}
