package openai

import (
	"hash/maphash"
	"sync"

	"fernhollow.example/baton/model"
)

// This file charges a key once for what its long prompts begin with, since the gateway keeps one copy.

const (
	partTokens = 1024
	partBytes  = partTokens * model.TokenBytes
	// ownTokens come before the first part. They are within a request's allowance.
	ownTokens = keptAllowance/model.TokenBytes - partTokens
	// partOverhead is what each request keeps to find and name the tokens of a part.
	partOverhead = partBytes / 32
)

// prefixes has the parts of the running prompts.
type prefixes struct {
	seed maphash.Seed

	mu    sync.Mutex
	parts map[partName]*part
}

// partName has a hash of the prompt up to the part's end.
type partName struct {
	payer payer
	sum   uint64
}

type part struct {
	name   partName
	users  int
	memory tab
}

// take returns the parts of a prompt, or false if its payer has no room for the new ones.
func (p *prefixes) take(prompt []model.Token, by payer) (parts []*part, ok bool) {
	if len(prompt) <= ownTokens+partTokens {
		return nil, true
	}
	name := partName{payer: by}
	for from := 0; from+partTokens < len(prompt); from += partTokens {
		name.sum = maphash.Comparable(p.seed, [2]uint64{name.sum, maphash.Comparable(p.seed, [partTokens]model.Token(prompt[from:]))})
		if from < ownTokens {
			continue
		}
		next := p.use(name)
		if next == nil {
			p.give(parts)
			return nil, false
		}
		parts = append(parts, next)
	}
	return parts, true
}

func (p *prefixes) use(name partName) *part {
	p.mu.Lock()
	defer p.mu.Unlock()
	found := p.parts[name]
	if found == nil {
		if found = (&part{name: name, memory: name.payer.open(0)}); !found.memory.Reserve(partBytes) {
			return nil
		}
		p.parts[name] = found
	}
	found.users++
	return found
}

func (p *prefixes) give(parts []*part) {
	for _, used := range parts {
		p.mu.Lock()
		if used.users--; used.users == 0 {
			used.memory.Close()
			delete(p.parts, used.name)
		}
		p.mu.Unlock()
	}
}
