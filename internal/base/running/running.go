// Package running finds, among the prompts that are running, the one that shares most with a new prompt.
//
// A prompt has one entry, under its first chunk that no other had when it came. So traffic that shares
// nothing pays for one entry a request, however long the prompts are.
package running

import "fernhollow.example/baton/internal/wire"

// Prompts is an index of values by the keys of their prompts. The zero value is empty.
type Prompts[T comparable] struct{ byKey map[wire.Key]entry[T] }

type entry[T any] struct {
	value T
	keys  []wire.Key
}

// Add indexes a value, unless others cover all its keys. It keeps the slice, and returns the key for Remove.
func (p *Prompts[T]) Add(value T, keys []wire.Key) wire.Key {
	_, covered := p.Longest(keys, func(T) int { return len(keys) })
	if covered == len(keys) {
		return wire.Key{}
	}
	if p.byKey == nil {
		p.byKey = map[wire.Key]entry[T]{}
	}
	p.byKey[keys[covered]] = entry[T]{value, keys}
	return keys[covered]
}

// Remove takes a value out, if it is in.
func (p *Prompts[T]) Remove(value T, key wire.Key) {
	if p.byKey[key].value == value {
		delete(p.byKey, key)
	}
}

// Longest returns the value that has the most of some keys, and how many. has says how many chunks of its
// own prompt a value has so far.
func (p *Prompts[T]) Longest(keys []wire.Key, has func(T) int) (best T, chunks int) {
	for shared := 0; shared < len(keys); {
		e, found := p.byKey[keys[shared]]
		shared++
		if !found {
			continue
		}
		for shared < min(len(keys), len(e.keys)) && e.keys[shared] == keys[shared] {
			shared++
		}
		if usable := min(shared, has(e.value)); usable > chunks {
			best, chunks = e.value, usable
		}
	}
	return best, chunks
}
