package blocks

import "unsafe"

// This file lets arrays that begin alike keep one copy.

// sharedBlock is a full block, which nobody changes.
type sharedBlock struct {
	start *byte
	users int
}

// NewSharedArray returns an array of some records. Its full blocks are shared with the pool's other such arrays,
// so all of those are for one goroutine at a time, and none may take a record back.
func (p *Pool) NewSharedArray(records []byte) Array {
	a, size := p.NewArray(), p.recordBytes<<p.shift
	for ; len(records) >= size; records = records[size:] {
		block := p.shared[string(records[:size])]
		if block.users++; block.start == nil {
			block.start = p.get()
			copy(p.bytes(block.start), records)
		}
		p.shared[p.contents(block.start)] = block
		a.blocks, a.last = append(a.blocks, block.start), p.bytes(block.start)
	}
	a.shared, a.length = len(a.blocks), len(a.blocks)<<p.shift
	a.Append(records, len(records)/p.recordBytes)
	return a
}

// contents is valid only while the block is shared.
func (p *Pool) contents(block *byte) string { return unsafe.String(block, p.recordBytes<<p.shift) }

// leave reports whether a shared block has lost its last user.
func (p *Pool) leave(start *byte) bool {
	contents := p.contents(start)
	block := p.shared[contents]
	if block.users--; block.users > 0 {
		p.shared[contents] = block
		return false
	}
	delete(p.shared, contents)
	return true
}
