// Package shares divides something that cannot be taken back, such as connections or memory, among API keys.
package shares

import "sync"

// lending is how many times what is free the keys may hold between them. So one key can have
// eight ninths of a pool, and a ninth stays free for keys that hold less than their share.
const lending = 8

// Pool has one rule: a key may hold its weight's part of lending times what is free. A key that floods
// meets that bound while there is still room. As others take the room the bound falls, so the
// flooder gets nothing back until holdings are in proportion to weights.
//
// It is safe for concurrent use.
type Pool[K comparable] struct {
	mu             sync.Mutex
	capacity, used int64
	holdings       map[K]holding
	debts          map[debtor[K]]int64 // see [Tab.Hold]
	weights        float64             // of the keys that hold something
}

// Holder is a key that takes from a pool.
type Holder[K comparable] struct {
	Key    K
	Weight float64
	// Alone means that there is no other key to keep room for.
	Alone bool

	batch bool // see [Tab.ReopenAsBatch]
}

// debtor keeps what a key's batch work owes from refusing its other work.
type debtor[K comparable] struct {
	key   K
	batch bool
}

type holding struct {
	amount int64
	weight float64
}

// New returns a pool that is all free.
func New[K comparable](capacity int64) *Pool[K] {
	return &Pool[K]{capacity: capacity, holdings: map[K]holding{}, debts: map[debtor[K]]int64{}}
}

// Take reports whether the holder got the amount.
func (p *Pool[K]) Take(h Holder[K], amount int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	held, debt := p.holdings[h.Key], p.debts[debtor[K]{h.Key, false}]
	capacity := p.capacity
	if h.batch {
		capacity /= 2
		debt += p.debts[debtor[K]{h.Key, true}]
	}
	free := capacity - p.used - debt
	weights := p.weights - held.weight + h.Weight
	withinShare := h.Alone || float64(held.amount+debt) <= lending*float64(free-amount)*h.Weight/weights
	nearlyEmpty := lending*(p.used+debt+amount) <= free-amount // or a very light key would be refused with nobody to gain
	if amount > free || !withinShare && !nearlyEmpty {
		return false
	}
	p.holdings[h.Key], p.weights = holding{held.amount + amount, h.Weight}, weights
	p.used += amount
	return true
}

// Give returns what a key took.
func (p *Pool[K]) Give(key K, amount int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.holdings[key]
	held.amount -= amount
	p.used -= amount
	if held.amount > 0 {
		p.holdings[key] = held
		return
	}
	delete(p.holdings, key)
	p.weights -= held.weight
	if len(p.holdings) == 0 {
		p.weights = 0 // or rounding errors would add up
	}
}

// owe changes a key's debt, which counts as taken for that key, and as free for all others.
func (p *Pool[K]) owe(h Holder[K], change int64) {
	key := debtor[K]{h.Key, h.batch}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.debts[key] += change; p.debts[key] == 0 {
		delete(p.debts, key)
	}
}

// Held returns what a key has.
func (p *Pool[K]) Held(key K) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.holdings[key].amount
}

// Resize takes nothing back.
func (p *Pool[K]) Resize(capacity int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.capacity = capacity
}

// Usage returns what all keys have, and the most that they may.
func (p *Pool[K]) Usage() (used, capacity int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used, p.capacity
}
