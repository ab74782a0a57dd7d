package openai

import (
	"unsafe"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/base/shares"
	"fernhollow.example/baton/internal/sys/tuning"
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

// logprobsBudget likewise bounds the log-probabilities that running requests may come to keep, given the gateway's memory.
// With as much again for resumes, and the collector's room, they can take a third of it.
func logprobsBudget(memory uint64) int64 { return max(int64(memory/8), 512<<20) }

var (
	errKeepsTooMuch    = overloaded("this API key's running requests and unread replies hold too much of the gateway's memory")
	errTooManyLogprobs = overloaded("this API key's running requests and unread replies leave no room for so many log-probabilities; lower max_tokens")
)

type tab = shares.Tab[*tally]

func (p *pool) open(a *account) tab { return p.Open(a.holder(), keptAllowance) }

// payer is whose share of a pool some memory comes from.
type payer struct {
	pool   *pool
	holder shares.Holder[*tally]
	batch  bool
}

func (p payer) open(allowance int) tab {
	opened := p.pool.Open(p.holder, allowance)
	if p.batch {
		opened.ReopenAsBatch()
	}
	return opened
}

// holdings is the memory that a completion is charged for.
type holdings struct {
	memory     tab
	fixedBytes int
	parts      []*part
	// forecast has its log-probabilities at their most, since a burst must be refused while it is still small.
	// It is in a pool of its own, so that bytes which may never come refuse no other kind of request.
	forecast tab
}

// reserveMemory gives a completion room for its log-probabilities, and for all else that it holds until its opening has been written.
func (s *Server) reserveMemory(c *completion, account *account) error {
	err := s.reserveIn(c, account, s.kept.common, s.logprobs.common)
	if err != nil && s.gateway.Continues(c.Request) {
		return s.reserveIn(c, account, s.kept.reserve, s.logprobs.reserve)
	}
	return err
}

func (s *Server) reserveIn(c *completion, account *account, kept, logprobs *pool) error {
	by := payer{kept, account.holder(), c.Tier == baton.Batch && kept == s.kept.common}
	c.memory, c.forecast = by.open(keptAllowance), payer{logprobs, by.holder, by.batch}.open(0)
	if !c.forecast.Reserve(c.mostLogprobBytes(&s.spec)) {
		return errTooManyLogprobs
	}
	parts, fit := s.prefixes.take(c.Prompt, by)
	ownPrompt := len(c.Prompt)*model.TokenBytes - len(parts)*(partBytes-partOverhead)
	c.parts, c.fixedBytes = parts, ownPrompt+len(c.Sampling.Fields)+len(c.Format)+len(c.CacheSalt)+len(c.stops)*maxStopBytes
	if !fit || !c.memory.Reserve(c.fixedBytes+c.response.Size()+c.response.OpeningSize()+2*len(c.Seen)*model.TokenBytes) {
		s.freeMemory(c)
		return errKeepsTooMuch
	}
	return nil
}

func (c *completion) mostLogprobBytes(spec *model.Spec) int {
	if !c.logprobs {
		return 0
	}
	each := noteOverhead + (1+c.topLogprobs)*logprobBytes
	if spec.Inexact { // its generation keeps the notes too, for a rebuilt stage
		each *= 2
	}
	if !c.stream {
		each += scoreOverhead + c.topLogprobs*logprobBytes
	}
	return min((c.MaxTokens-len(c.Seen))*each, int(logprobsBudget(tuning.Memory())/3)) // so that any size gets in
}

// chargeRelay has a completion that runs in another cell pay for its own copy of the prompt.
func (s *Server) chargeRelay(c *completion) {
	if len(c.parts) > 0 && c.generation.IsRelayed() {
		s.prefixes.give(c.parts)
		c.fixedBytes, c.parts = c.fixedBytes+len(c.parts)*(partBytes-partOverhead), nil
		c.hold(c.response.OpeningSize())
	}
}

func (s *Server) freeMemory(c *completion) {
	s.prefixes.give(c.parts)
	c.parts = nil
	c.memory.Close()
	c.forecast.Close()
}

// hold charges for what the completion has grown to, and for some bytes that wait to be written.
func (c *completion) hold(unwritten int) {
	c.memory.Hold(c.fixedBytes + c.count*model.TokenBytes + c.response.Size() + unwritten)
}

// size is about the memory that a whole answer takes, beside its log-probabilities.
func (p *piece) size() int {
	size := cap(p.text)
	if p.more == nil {
		return size
	}
	for _, call := range p.more.calls {
		size += cap(call.arguments)
	}
	return size + cap(p.more.reasoning)
}
