// Package blocks is an append-only array of equal-sized records, kept in pooled blocks.
//
// Records never move, so appending costs the same at any length, and a record can be read while
// another goroutine fills the space after it.
package blocks

import (
	"math/bits"
	"sync"

	"fernhollow.example/baton/internal/base/prefetch"
)

const (
	maxRecordsPerBlock = 128
	maxBlockBytes      = 256 << 10
	maxPrefetchBytes   = 128
)

// Pool makes arrays of one record size, and reuses their blocks.
type Pool struct {
	recordBytes int
	shift       int // a block has 1<<shift records
	free        sync.Pool
}

// NewPool returns a pool for records of the given size.
func NewPool(recordBytes int) *Pool {
	records := min(max(maxBlockBytes/max(recordBytes, 1), 1), maxRecordsPerBlock)
	p := &Pool{recordBytes: recordBytes, shift: bits.Len(uint(records)) - 1}
	p.free.New = func() any {
		block := make([]byte, recordBytes<<p.shift)
		return &block
	}
	return p
}

// NewArray returns an empty array.
func (p *Pool) NewArray() Array { return Array{pool: p} }

// Array is a sequence of records. It is not safe for concurrent use.
type Array struct {
	pool      *Pool
	blocks    []*[]byte
	last      []byte // the last block, so that the newest records are one load away
	length    int
	forgotten int // blocks
}

// Len returns the number of records.
func (a *Array) Len() int { return a.length }

// Space returns room for between 1 and want more records, with arbitrary contents.
// They count once Commit is called.
func (a *Array) Space(want int) (room []byte, count int) {
	p := a.pool
	offset := a.length & (1<<p.shift - 1)
	count = min(want, 1<<p.shift-offset)
	if a.length>>p.shift == len(a.blocks) {
		block, _ := p.free.Get().(*[]byte)
		a.blocks, a.last = append(a.blocks, block), *block
	}
	return a.last[offset*p.recordBytes : (offset+count)*p.recordBytes], count
}

// Prefetch fetches the start of the next Space.
func (a *Array) Prefetch() {
	p := a.pool
	if start := a.length & (1<<p.shift - 1) * p.recordBytes; start > 0 {
		prefetch.Bytes(a.last[start : start+min(p.recordBytes, maxPrefetchBytes)])
	}
}

// Commit adds the first count records of the last Space. With -1, it turns the last record back into space.
func (a *Array) Commit(count int) { a.length += count }

// Append adds count records, copied from src.
func (a *Array) Append(src []byte, count int) {
	for count > 0 {
		room, n := a.Space(count)
		src, count = src[copy(room, src):], count-n
		a.Commit(n)
	}
}

// Run returns between 1 and want records that lie together, starting at from.
func (a *Array) Run(from, want int) (records []byte, count int) {
	p := a.pool
	offset := from & (1<<p.shift - 1)
	count = min(want, 1<<p.shift-offset, a.length-from)
	block := a.last
	if index := from >> p.shift; index != len(a.blocks)-1 {
		block = *a.blocks[index]
	}
	return block[offset*p.recordBytes : (offset+count)*p.recordBytes], count
}

// At returns one record.
func (a *Array) At(index int) []byte {
	record, _ := a.Run(index, 1)
	return record
}

// CopyTo copies count records, starting at from, into dst.
func (a *Array) CopyTo(dst []byte, from, count int) {
	for count > 0 {
		records, n := a.Run(from, count)
		dst, from, count = dst[copy(dst, records):], from+n, count-n
	}
}

// Forget gives back the blocks that hold only records below index, which must not be read again.
func (a *Array) Forget(index int) {
	for ; a.forgotten < index>>a.pool.shift; a.forgotten++ {
		a.pool.free.Put(a.blocks[a.forgotten])
		a.blocks[a.forgotten] = nil
	}
}

// Free empties the array and gives its blocks back to the pool.
func (a *Array) Free() {
	a.Forget(len(a.blocks) << a.pool.shift)
	a.blocks, a.last, a.length, a.forgotten = a.blocks[:0], nil, 0, 0
}
