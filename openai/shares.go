package openai

import "sync"

// lending is how many times what is free the keys may hold between them. So one key alone can have
// eight ninths of a pool, and a ninth stays free for keys that hold less than their share.
const lending = 8

// pool shares out something that cannot be taken back, such as connections or memory.
//
// It has one rule: a key may hold its weight's part of lending times what is free. A key that floods
// meets that bound while there is still room. As others take the room the bound falls, so the
// flooder gets nothing back until holdings are in proportion to weights.
type pool struct {
	mu             sync.Mutex
	capacity, used int64
	holdings       map[*tally]holding
	weights        float64 // of the keys that hold something
}

type holding struct {
	amount int64
	weight float64
}

func newPool(capacity int64) *pool { return &pool{capacity: capacity, holdings: map[*tally]holding{}} }

func (p *pool) take(a *account, amount int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	held, free := p.holdings[a.tally], p.capacity-p.used
	weights := p.weights - held.weight + a.weight
	withinShare := a.alone || float64(held.amount) <= lending*float64(free-amount)*a.weight/weights
	if amount > free || !withinShare {
		return false
	}
	p.holdings[a.tally], p.weights = holding{held.amount + amount, a.weight}, weights
	p.used += amount
	return true
}

func (p *pool) give(a *account, amount int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.holdings[a.tally]
	held.amount -= amount
	p.used -= amount
	if held.amount > 0 {
		p.holdings[a.tally] = held
		return
	}
	delete(p.holdings, a.tally)
	p.weights -= held.weight
	if len(p.holdings) == 0 {
		p.weights = 0 // or rounding errors would add up
	}
}

func (p *pool) resize(capacity int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.capacity = capacity
}

func (p *pool) usage() (used, capacity int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used, p.capacity
}

// resource is a pool for all requests, and a reserve for resumes. Whether a cursor is good shows
// only once the body has come, so a false claim can cost no more than its key's part of the reserve.
type resource struct{ common, reserve *pool }

// claim is what one request holds of a resource.
type claim struct {
	resource
	account         *account
	resume          bool
	taken, reserved int64
}

func (c *claim) grow(amount int64) bool {
	switch {
	case c.common.take(c.account, amount):
		c.taken += amount
	case c.resume && c.reserve.take(c.account, amount):
		c.reserved += amount
	default:
		return false
	}
	return true
}

func (c *claim) release() {
	if c.taken > 0 {
		c.common.give(c.account, c.taken)
	}
	if c.reserved > 0 {
		c.reserve.give(c.account, c.reserved)
	}
}
